# One rank's next `connect()` fails the others' `split`

**Found by** an independent model tester of the client interfaces.

**Symptom.** Rank 0 closed the job's communicator and connected again. The other ranks then split their own subgroup, and got `kRankFailed` without any fault.

**Cause.** To the agents, a new connection is a recovery of the job. `AgentCore::update_sub_communicator` ends every pending split once a rank waits for one, because that rank may be a member that will never join the split.

**Fix.** If an open subgroup could be the parent, the split continues, and its hosts send the [departure queries](split-after-closures.md). A host now also answers them if one
of the split's members waits for the job, which ends the split as before. The exemption alone would be unsound: a member's `recover()` would leave the others
waiting until `--recover-timeout`.

**Cost.** Such a split fails after 1/32 of the timeout instead of at once. The empty reply is new in protocol version 9.

**Tests.** `Reconnect.DoesNotFailTheSplitOfOtherRanks` and `AMemberThatRecoversTheJobFailsTheFormationOfItsSubgroup`, on one host and on three. The first replaces a test that was
expected to fail, and that repeated its split for 20 s.
