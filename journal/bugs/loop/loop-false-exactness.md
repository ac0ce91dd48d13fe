# The step loop did not check a false `is_exact`

**Found by** the review of [misuse](../calls/api-misuse.md). An independent model tester of the loop reproduced it.

**Symptom.** A floating-point sum was declared exact, and four ranks added 1, 2, 10¹⁶ and −10¹⁶ in each step. The loop succeeded with a carry
that depended on the layout.

**Cause.** The sample of plain calls sees only the loop's block operator, which has no comparison. Only vectors above 1 MiB were sampled.

**Fix.** For the element types that calls check, the loop reads the processor's inexact flag after every application. Without rounding, every
parenthesisation has the value of real arithmetic. An application that rounds counts as an exception, so its step runs
[rank after rank](../../decisions/step-verdict.md). There each rank's state is compared with the previous rank's state·input, and the next carry with the one
from the total. The step thus equals the sequential chain, or fails on all ranks, and its output is not stored before that is known.

**Test.** `tests/process/loop/exactness_test.cpp`. Its first inputs were the tester's, and passed without the fix: with a carry of 740, all
groupings of them round to the same sum. Now one input absorbs the carry.

**Cost.** For such types, a read of the flag in each application, and the plans of an operator that can fail. An associative operator that
rounds internally runs each step rank after rank, in about ten calls, or with a call for each rank above 1 MiB. Its program should clear `is_exact`.
The affine map has no padding and no floating-point field, so the replay is not affected.

## A mistake in the fix
An independent tester of the fix ran an integer sum whose overflow check rounds, with `has_exact_identity`. Without any fault the loop failed with
`kMismatch`, or aborted at an assertion. All leaders must get the same exception from one product, but each decides by its own timings whether it copies
x or computes x·identity, and only the latter rounded. After a rounding, the check now repeats the applications without an identity operand, and only
those count. Ignoring `has_exact_identity` for such types would also have worked, but would slow down those that never round. The cost is one more
application in a step that rounds. Test: `LoopExactness.RoundingBesideAnExactIdentityIsIgnored`.

## Rejected, unbuilt
| Option | Why |
|---|---|
| Fail as soon as an application rounds | The greatest gap between timestamps rounds, and is associative |
| Treat every such operator as a rounding one | Any struct with padding would lose `is_in_place` and its sparse form |
| Continue from the first state that differs, instead of failing | Other lanes may have applied the step with states that had not rounded |
| A telescoping sum of hashes of all states | Equal values can have different bytes, such as 0.0 and −0.0, so correct programs would fail |

## What remains, and why
- **No check can prove associativity.** The operator is a black box, and may differ for a single triple of operands. A run can only be compared with the
  chain of its own inputs, which takes one more application for each rank, and a message to each rank's neighbour. A plain call that did so would exceed
  its bounds on rounds and applications, so calls keep their sample.
- The loop makes that comparison only after rounding. It does not find an integer operator that is not associative. C and Python operators have no
  equality with which to compare, and an interpreter's own arithmetic sets the flag.
- A rank may apply a step with a state that has not rounded, while the chain's has. That is found through the next carry, unless the carries
  happen to agree or the comparing leader's own total has rounded.
