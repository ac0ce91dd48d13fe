# A voter that was removed and had returned still counted as lost

**Found by** an independent model tester of recorded histories. It was a gap of the fix in `restart-and-pause-no-quorum.md`. No release has it.

**Symptom.** Three ranks kept a subgroup in a job of five hosts. The other two hosts were cut off, taken over, and returned as voters. Later, one
member's agent was restarted during a pause of 0.8 s. In the next call one rank got `kNoQuorum`, and another `kRankFailed`.

**Cause.** An epoch's set of lost incarnations only grew, but a removed voter returns with the same incarnation. The next loss therefore seemed to
rule out a quorum, and started the view change timeout at once.

**Fix.** When the epoch moves to the next overlay, it forgets the incarnations that are no voters there. No cost was measured.

**Test.** `HostEpoch.AVoterThatWasRemovedAndHasReturnedCountsForTheQuorum` fails without the fix. Its first version had an epoch of one host,
which decides without a quorum, and so failed for another reason.
