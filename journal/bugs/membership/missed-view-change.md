# A view change or its decision never crossed a healed partition

**Found by** an independent model tester who checked recorded histories. Two bugs had this cause.

**Symptoms,** with a long timeout or none:
1. A rank died on a host that was cut off for 4 s. After the partition, the majority stayed in its call until the job failed at the recover timeout.
2. A host that was cut off for 0.5 s never learned a subgroup's agreed failure.

**Cause.** A voter stops retransmitting after the view change timeout, and never retransmits a decision. Heartbeats repaired only one case, a missed decision of the
job's own communicator.

**Fix.** A heartbeat lists all of its sender's undecided communicators, and gets the decisions in reply. It also carries each undecided state whose retransmissions
have ended.

**Rejected.** Retransmitting forever adds datagrams to every dead host, and the tests rightly require that only heartbeats remain. Repeating a decision until each peer has
acknowledged it needs acknowledgements that do not acknowledge each other, and would keep sending for subgroups that were closed long ago. An empty state as a poll
looked free, but its receiver takes it for the start of a view change, and freezes.

**Cost.** 8 bytes in a heartbeat for each open communicator, and no further datagram. The overlay's message format changed.

**Tests.** `ViewChange.FailureOnAHostThatWasCutOffForLongReachesTheMajority` and `SubgroupViewChange.HostThatMissedEveryMessageLearnsTheDecisionThroughHeartbeats` fail without the fix.
