# Three ways to combine different calls

**Found by** a model tester of the new positions. Each returned `kOk` with a wrong sum.

## A failed `wait_provisional()`
**Symptom.** A rank was late between the start of a deferred scan and `wait_provisional()`. Each rank retried the call whose failure it had got, and
step 5 of some ranks was combined with step 4 of the others. Release 0.4.0 did the same.

**Cause.** A provisional value can succeed on some ranks only. The ranks then get the failure at different calls, with equal counts of successful ones.

**Fix.** If a rank has read a provisional value of a failed call, its position covers the latest such call and the call whose failure it has got.
Neither suffices alone: a pipeline can wait for an earlier call than it has read. Ranks that are all at the first failed call may still retry it.

**Tests.** `ProvisionalValues.*`. Their first version was racy: a rank that starts after its predecessor can finish the call within the start, and the call is then committed.

## The first block skipped its failed call
**Symptom.** The attempt of the first `run_with_recovery` read rows from a stream outside it. After a restart before the first success, the survivors
continued with row 1, and the new process began with row 0. Release 0.4.0 refused that.

**Cause.** [The new rule](../../decisions/unknown-positions.md) trusted that attempt to begin where a new process does.

| Option | Verdict |
|---|---|
| Trust the attempt only if its first call has the signature and input of the first attempt's | Built first, in `call_hash.cpp`. A skip to an equal call with equal inputs still passed, and no hash can tell it from a retry |
| Refuse every restart without `restore_mark` | Chosen in the end. The hash and four fields of the tracker are deleted. It fails programs that retry one call in a block, which the manual of 0.4.0 allows; they need one more line |

The rerun of a scan stays three lines: the block, `restore_mark(job)` and the call. Two of the 1,877 tests of calls, loops and membership relied on the exemption.

**Tests.** `EqualCallCounts.ARestartIsRefusedIfTheFirstBlockSkipsItsFailedCall`, and the same with `AndMakesAnEqualOne`. The whole `PositionSweep`, with its 30 programs, passed again afterwards.

## A long and a short call of a group in different orders
**Symptom.** One rank started all-reduces of 4,096 and 8 elements in a group, and the others of 8 and 4,096. Each first call was combined with a second one.

**Cause.** A long call [runs before its group's short calls](../calls/long-call-split-a-group.md), and nothing covered its index in the group.

**Fix.** Its position covers the number of short calls that it passes. The signature could not, because each value would need its own plan.

**Wrong first version.** It put the number of long calls into the short calls' signature. The long call had succeeded by then.

**Test.** `GroupOutcome.RanksThatStartALongAndAShortCallInDifferentOrdersAreRefused`.
