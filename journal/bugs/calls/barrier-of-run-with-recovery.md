# The barrier at the end of run_with_recovery can fail

**Found by** an independent model tester of restarts.

A `run_with_recovery` that has split off a wholly restarted subgroup ends with a barrier, which carries [the check](../positions/order-of-subgroup-loops.md). In both cases below, rank 0 worked for longer than the timeout after the attempt's last call.

## A wrong sum (fixed)

**Symptom.** The restarted subgroup repeated day 1, the results were combined on column subgroups, and the block succeeded with a sum of two days.

**Cause.** The barrier's timeout was left to the next call, so nothing was checked.

**Fix.** Each later `split` of that attempt computes the check's verdict without failing. If the barrier fails, the verdict of the last `split` counts, unless a checked call has followed it.

**Cost.** One more all-reduce in those calls of `split`. Columns that were created before the loop, or by `create_subgroup`, still depend on the barrier.

**Test.** `SubgroupLoopOrder.RefusesARepetitionIfTheBarrierOfRunWithRecoveryFails`.

## A needless timeout (open)

**Symptom.** In a valid program, the other ranks did their own work after the block, so all would have entered the next call together. That call failed with the barrier's timeout.

| Option, none of them built | Why not |
|---|---|
| Omit the barrier if a checked call has followed the last `split` | The loop may follow that call, and only its own ranks know |
| Wait without a timeout | A stopped rank would block the job |
| Recover and repeat the barrier | A rank that restarts meanwhile is at another call |

A fix could let each check report whether the restarted subgroups have run a loop, and omit the barrier once one has.

**Test.** `KnownIssueSubgroupLoopOrder.RanksMayEndAnAttemptFurtherApartThanTheTimeout`.
