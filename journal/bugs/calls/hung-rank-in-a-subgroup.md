# A rank that hangs or dies while its subgroup recovers

An independent model tester of recorded histories found all three.

| Trigger | How it showed | Cause | Fix |
|---|---|---|---|
| A rank hangs in a subgroup's step loop | It was never restarted, and the job failed after `--recover-timeout` | The check for hung ranks looked only at the job's communicator, whose epoch was still running | A rank also counts as hung while a member of one of its subgroups waits for it in `recover()` |
| A rank dies while its peers wait in the subgroup's `recover()` | The healthy peers waited until they were killed as hung | Nothing told the subgroup that no epoch can form | The loss of a member's process terminates the subgroup |
| `recover()` is called again directly after `kUnavailable` | It failed at once | The start of the wait was reset only by a tick that saw no waiting rank | The timeout resets it |

The second `recover()` returns `kUnavailable`, and the step loop turns that into the `kRankFailed` that it documents. Returning
`kRankFailed` from `recover()` itself was my first plan, but `run_with_recovery` repeats a transient `recover()` without end.

Tests: `LoopFailure.ARankThatHangsInASubgroupIsRestartedAndItsPeersAreNot`, in which the kill of the first row triggers the second,
and `RepeatedWait.ARequestThatDirectlyFollowsATimeoutWaitsAgain`.
