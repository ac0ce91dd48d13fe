# One rank's next `connect()` fails the others' `split` (open)

**Found by** an independent model tester of the client interfaces.

**Symptom.** Rank 0 closed the job's communicator and connected again. The other ranks then split their own subgroup, and got `kRankFailed` without any fault.

**Cause.** To the agents, a new connection is a recovery of the job. `AgentCore::update_sub_communicator` ends every pending split once a rank waits for one, because that rank may be a member that will never join the split.

**Not fixed,** and no fix was built. Exempting a split whose members share a healthy subgroup is unsound: the agent does not know that this subgroup is the parent, and a member's `recover()` would then leave the
others waiting until `--recover-timeout`. Asking the members' hosts whether a member waits, as the departure queries do, is left to try.

**Test.** `KnownIssueReconnect.DoesNotFailTheSplitOfOtherRanks`.
