# A partition in a loop's final barrier failed a healthy job

**Found by** an independent model tester of recorded histories.

**Symptom.** One host received nothing for 2.5 s from the end of its `on_finish`. The loop returned on the other ranks. That host's rank got `kNoQuorum` in the final barrier, and
recovered inside the loop. In the manual's pattern for subgroups, all ranks then got a permanent error. With a plain call after the last loop, they got `kMismatch`. No result was wrong.

**Cause.** Only a later loop on the same communicator tells such a rank that its loop has ended. On a subgroup, its `recover()` failed permanently, because the others had closed the subgroup.

**Fix.** That failure is now the transient `kRankFailed`, so the job recovers and repeats the attempt. It has no cost without the fault.

**Test.** `RecoveryPolicy.TheJobMayRecoverFromASubgroupThatTheOtherMembersHaveClosed`. The tester's script with real partitions passes too.

**Open: a plain call after the last loop.** The rank cannot just return its result. If the barrier has failed on the others, they repeat the end of the loop, and the same mismatch
follows. Left to try: let `recover()` report how many calls the failed epoch has committed.
