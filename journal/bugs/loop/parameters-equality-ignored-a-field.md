# A wrong prediction was accepted if `operator==` ignored a field (J17)

**Found by** a model reviewer, among the cases that [verification](../../decisions/loop-verification.md) had called undecidable.

**Symptom.** A loop of three functions without uniform parameters, whose `operator==` compares a fee's tier but not its amount, returned 600 instead of 1500.

**Cause.** Only uniform parameters were also compared by their bytes.

**Fix.** All parameters whose type has value bytes are: plain structures, vectors of them, and strings. A difference is a misprediction, so the step is
scanned again. That covers the sign of a zero too.

**Cost.** One comparison of bytes after each successful `operator==`. An ignored field that changes in each step now defeats the speculation.

Other types remain a [limit](../../decisions/limits-of-opaque-programs.md).

**Test.** `ParameterEquality.AFieldThatTheirOperatorIgnoresIsCompared`.
