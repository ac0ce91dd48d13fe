# A lost host was not replaced while the others recovered a subgroup (H3)

**Found by** a model tester.

**Symptom.** With a spare or `--takeover-after`, a host was killed. All other ranks waited in their subgroup's `recover()`, and no rank moved for the whole
`--recover-timeout`. A step loop on the subgroup then failed the job, because its `kUnavailable` lacked `kMemberLost`.

**Cause.** A takeover needs a host that waits in the job's recovery. Only a subgroup's first formation looked for silent hosts.

**Fix.** The same check runs in a subgroup's recovery, if the job can replace a host. Once a member's host has been silent for the timeout and the takeover
delay, the recovery fails with `kMemberLost`. The ranks then recover the job, as the manual says.

| Option | Verdict |
|---|---|
| Fail the recovery for any silent host | Rejected. A job that cannot replace it survives a pause or a partition only by waiting |
| Let the job's policy take over while only a subgroup waits | Not built. It needs another field in each host's condition, and a placement during a running epoch |

**Cost.** In a job with a spare or a takeover delay, a subgroup no longer outlasts a longer pause of a member's host.

The tester's broken link under a subgroup timed out without end. That loop is now [bounded](../positions/outcome-of-run-with-recovery.md); whether the job's
recovery then quarantines a host was not tested.

**Tests.** `ClusterSubgroupTakeover.*`.
