# A partition and a killed rank failed a subgroup's loop permanently

**Found by** an independent model tester, during a recorded check.

**Symptom.** A program used the manual's pattern for loops on a subgroup. Host 0 was cut off for 2 s within the loop, and a rank of another host was killed meanwhile. The job failed permanently in 6 of 6 runs,
as it did before the [fix for a loop's entry](partition-at-the-entry-of-a-loop.md). No result was wrong.

**Probable cause.** `RecoveryPolicy::explain_failure` keeps the failure of the subgroup's recovery permanent. Why it occurs with host 0 and not with host 1 was not traced.

No fix was tried at that time.

## The fix
The redesigns had not removed it. Three hosts in network namespaces ran the manual's pattern, with one or two subgroups, three sets of options and four timings of the kill.
With host 0 cut off, 10 of 24 jobs failed, and with host 1 none of 24.

**Cause.** Host 0 gets `kNoQuorum`, so its ranks recover the subgroup. The majority has got `kRankFailed`, and has closed it. The refusal of that recovery names whichever
reason reached the coordinator first: the lost process, which was transient, or a closure, which was permanent between the first step and the last. The closure probably wins only
while the subgroup has no other coordinator than the absent host 0: with `--timeout 5s` none of 24 jobs failed.

| Option | Verdict |
|---|---|
| Let a lost process replace a closure as the reason | Rejected. The ranks may be refused before that reason arrives |
| Make a closure transient after `kNoQuorum` or `kEvicted` | Rejected. A paused host that learns an earlier `kTimeout` can meet the same closure |
| Make every closure transient | Chosen. It deletes a parameter |

A closure shows only that other members have left. If their failure was permanent, they raise it on the job's communicator. The exception for the steps had been added so that a member which omits
the loop cannot cause endless retries. But that closure precedes the first step, and `run_with_recovery` now ends after ten attempts at one position.

All 24 jobs with host 0 then succeeded, and so did 40 that healed the partition just after its `kNoQuorum`.

**Test.** `RecoveryPolicy.TheJobMayRecoverFromASubgroupThatTheOtherMembersHaveClosed`, which had asserted the permanent failure. The job with real faults is no test: which reason wins depends on timing.
