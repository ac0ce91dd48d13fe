# The sign of a zero was ignored too often in C++, and too rarely in Python

**Symptom.** In C++, an exact sum of doubles with a false `has_exact_identity` returned −0.0 where the sequential program has 0.0. The manual names just that sum as an operator without the
property. In Python, a composition of integer-valued lines failed verification, because −(1 − 1) + −0.0 is −0.0 and 1 + (−1 + −0.0) is 0.0. The released version did not verify it.

**Cause.** The hasher equated both zeros whenever the type had `operator==`, and Python gave it no comparison.

**Fix.** `has_exact_identity` is a promise about bits, so with it the sign of a zero counts. Without it, and not in place, Python normalises zeros and NaNs in the fields that the dtype
declares. C cannot say where its numbers are, so it compares bytes. Running the step rank after rank after a difference would satisfy both cases, but needs a rollback of output.

**Later.** The sign now always counts; see [the remaining wrong results](../../decisions/remaining-wrong-results-of-calls.md).
