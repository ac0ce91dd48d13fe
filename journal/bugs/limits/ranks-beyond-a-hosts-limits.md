# A host got more ranks than its limits allow

Model testers and reviewers found these. A takeover already respected the descriptors, the address space and the memory of the job's first hosts.

| Bug | Fix | Test |
|---|---|---|
| A replacement started all ranks that its predecessor had taken over, and failed the job under a lower `ulimit` | It starts what its limits allow, and the policy moves the rest before the next epoch | `HostCapacity.AReplacementInheritsOnlyTheRanksThatItsLimitsAllow` |
| A spare learned the book count only with its first ranks, so it offered more than its memory allows | The notice for idle hosts has the count | `HostCapacity.ASpareLearnsTheBookCountBeforeItGetsRanks` |
| A takeover could exceed `pids.max` | The capacity includes the limits of the control group and its ancestors | `RankCapacity.*` and `JobSize.*`, with a copy of the group's files. No real group was tried |
| The memory check did not offer `--takeover-after never` | It does if that suffices | `JobSize.TheRefusalOffersToDisableTakeoversOnlyIfThatSuffices` |
| A job whose survivors had no room waited without saying why | The message names the limits, and asks for the host or a spare | `HostCapacity.AJobWithoutRoomOrASpareEndsAfterTheRecoverTimeoutAndNamesTheLimits` |

**Wait, or fail at once?** A tester's script expects success after a loss for which no survivor has descriptors. That cannot be: the ranks need them. Failing at once would throw away a job that a spare or the
host's restart can still save. So it waits as for any missing host, and ends at `--recover-timeout`. The launchers warn of this at the start.

## What remains
A replacement always starts the ranks that its node rank had at first, and learns the book count only then. A host that gets ranks before the first notice does too. Either warns if
its memory is too small. `KnownIssueHostCapacity.AReplacementGetsNoMoreRanksThanItsMemoryAllows` shows the first. A fix must send the count with the membership.
