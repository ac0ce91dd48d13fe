# A partition in a loop's final barrier failed a healthy job

**Found by** an independent model tester of recorded histories.

**Symptom.** One host received nothing for 2.5 s from the end of its `on_finish`. The loop returned on the other ranks. That host's rank got `kNoQuorum` in the final barrier, and
recovered inside the loop. In the manual's pattern for subgroups, all ranks then got a permanent error. With a plain call after the last loop, they got `kMismatch`. No result was wrong.

**Cause.** Only a later loop on the same communicator tells such a rank that its loop has ended. On a subgroup, its `recover()` failed permanently, because the others had closed the subgroup.

**Fix.** That failure is now the transient `kRankFailed`, so the job recovers and repeats the attempt. It has no cost without the fault. My first version did that at any point of the loop, and a new tester showed that
a member that never calls the loop then made the job retry forever. It now applies only after the last step (`SubgroupSequence.AMemberThatOmitsTheLoopFailsTheJob`),
and once [at the entry](partition-at-the-entry-of-a-loop.md).

**Test.** `RecoveryPolicy.TheJobMayRecoverFromASubgroupThatTheOtherMembersHaveClosed`. The tester's script with real partitions passes too.

## A plain call after the last loop

The rank with `kNoQuorum` recovers and repeats the loop's entry, an all-reduce. The others have left the loop, recover from the failure of their next call, and repeat that call.
All ranks get `kMismatch`. No result is wrong. `ClusterOutcome.ACallAfterTheLastLoopSurvivesAPartitionInItsFinalBarrier` shows it with a one-way partition.
Without a later call the job fails too, unless the program calls `declare_job_complete()`. With the call in `on_finish` and that declaration, the tester's script exits with 0 on all hosts.

The rank must learn whether the barrier has succeeded elsewhere, and nothing tells it. These options were examined by reading the code; none was built.

| Option | Why it was not taken |
|---|---|
| Return the result after `kNoQuorum` | If the barrier has failed on the others, they repeat the end of the loop, and the same mismatch follows. |
| Add a second barrier | That one has the same uncertainty. |
| Let `recover()` make the loop's entry call on a rank whose last successful call was a loop's final barrier | It moves the mismatch to a `kNoQuorum` in the first call after the loop, from which a program can recover today. |
| Let `recover()` report the greatest number of successful calls in the failed epoch | It should work, but changes the attach request, the host's offer, the stored membership and the epoch's settings. It is also unsafe alone; see below. |
| Flag the entry call of such a rank, and decide its mismatch as a transient failure | It should work, but changes the hosts' reports and the view change's choice of a cause. It must not hide the mismatch of a restarted rank that makes a call before its loop. |

A rank that learns the outcome in `recover()` must not return with a working communicator. The other ranks have seen their next call fail, and may first run recovery code, such as
an all-reduce of their steps. That could pair with this rank's next call, and give a wrong result instead of `kMismatch`. So its next call must fail too, and all ranks must recover
once more. The last option does that by itself.

**Fix.** The [merge of output records](../storage/loop-finished-output.md) has since given `recover()` a bit by which any host makes all ranks begin the epoch with calls. A rank with an unknown
outcome now sets that bit, and the ranks' logs tell it whether the loop has returned elsewhere. If so, it returns the result. The other ranks recover once more inside the same `recover()`, so its next
call fails as theirs did. No message changes.

**Cost.** One more call in each recovery that has that bit, and one more recovery after this fault.

**Open.** Without a later call or a declaration, the other ranks exit, and no recovery can tell that rank. That is the case of a [host that is cut off at the end](../termination/faults-at-the-end-of-a-job.md).
An independent model tester of the fix found a second case. If the next call is on a subgroup, and the program recovers only that subgroup, the two recoveries wait for each other until
`--recover-timeout`. Recovering the job first avoids it. No fix was attempted. `KnownIssueClusterOutcome.*FinalBarrier` shows both.
