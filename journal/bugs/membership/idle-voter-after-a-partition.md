# An idle voter was not asked again after a partition

**Found by** the random test of a third voter (see `sealed-overlay.md`), at one of 3,000 seeds. It was seen on the simulated network only.

**Symptom.** A rank failed during a partition, which healed before the call's deadline. The host and an idle voter were then a majority, but the call gave `kNoQuorum`.

**Cause.** Retransmissions end one view change timeout after the last change of the state. Heartbeats carry it from then on, and an idle voter gets none.

**Fix.** Once its retransmissions have ended, a stalled host sends its state to one random idle voter in each interval.

**Cost.** That datagram, beside the two queries that a host without a quorum already sends in an interval.

**Test.** `OverlayChange.AnIdleVoterCountsAfterAPartitionThatHealsBeforeTheDeadline` fails without the fix. Its first version, with a partition of two view change
timeouts, passed without it, probably because a newly suspected host restarts the retransmissions.
