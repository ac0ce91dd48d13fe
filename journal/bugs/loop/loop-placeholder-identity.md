# The step loop trusted an exact operator's identity

**Found by** the review of [copied identities](../../decisions/identity-elements.md). An independent model tester of the loop reproduced it.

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

## The repair of step 0
An independent tester of the fix lost the first host's directory of a maximum with the identity 0 and negative values. The resume stored 0 as the
states of step 0, and succeeded. A repair group that wraps around the last rank let its earlier members contribute the identity to that step. They now
contribute a block without elements, which the group's scan omits. That also lets an operator without an identity use such a group. It has no cost.
Test: `LostDisk.TheRepairOfTheFirstStepDoesNotCombineAPlaceholderIdentity`.

## Touched elements
A `SparseView` omits x·identity for each untouched element, so the manual demanded a neutral identity, and called the result unspecified otherwise.
The loop now checks x·identity = x for the initial carry, and for each input of a step whose `is_in_place` it checks, by default all. Every state ends
with one of those factors, so associativity extends the equation to it. A violation fails all ranks with `kInvalidArgument`.

| Option | Why not |
|---|---|
| Check only the initial carry | That suffices for a commutative operator, but not for one that returns its upper operand |
| Fall back to whole vectors | `apply` leaves an untouched element unchanged, so the check of `is_in_place` would fail there |
| Check each state after `apply` | A state has the elements of all ranks of its core, so the cost would be quadratic in their number |

It costs one application for each touched element of a checked step, and one for each run of equal elements of the initial carry in each epoch. Operators
with `has_exact_identity` pay nothing. Test: `SparseViews.AnIdentityThatIsNotNeutralFailsOnAllRanks`.

Built-in operators were exempt at first. A later independent model tester showed that the logical ones turn 5 into 1, so a sparse loop returned 5 where the sequential
program has 1. They are now checked like any other. Test: `SparseViews.AValueThatALogicalOperatorNormalisesFailsOnAllRanks`.
