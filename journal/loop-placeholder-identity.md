# The step loop trusted an exact operator's identity

**Found by** the review of [copied identities](identity-elements.md). An independent model tester of the loop reproduced it.

**Symptom.** A costly maximum with the identity 0, and one input of −5: the loop succeeded with a carry of −5 instead of 0,
depending on the timing. 0.2.0 was right.

**Cause.** After 16 samples, the loop copied the other operand wherever an exact operator's operand was the identity.

**Fix.** Without `has_exact_identity`, the loop applies the operator to input·identity. If that is the input, associativity
extends it to every product that ends with the input, so each copy equals some parenthesisation. A lane needs the proof only
where the next rank's input is the identity.

**Test.** The test of a placeholder identity in `tests/process/collectives/identity_test.cpp` covers loops again.

**Cost.** Applications for each rank, step and element of `user_loop`, with 64 elements and 37 events, as measured when the
proof was first built:

| Rule | 32 ranks on each of 8 cores | 1 rank on each of 32 cores |
|---|---|---|
| Trust an exact operator's identity | 0.68 | 0.89 |
| Prove it between the ranks of a lane | 0.89 | 1.77 |
| Also prove it for each input of a rank that has its own core (kept) | 0.89 | 1.38 |

Operators with `has_exact_identity`, such as the affine ones, pay nothing.

**What went wrong.** This fix was finished once, and then reverted together with its test, because of those 30 to 55%. A rule in
the manual replaced it, which a program could break without any error. When the fix was restored, its two flags no longer fit
into the block header's cache line, until a bit field that had been added meanwhile moved beside them.
