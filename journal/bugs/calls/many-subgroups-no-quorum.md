# A rank's death gave `kNoQuorum` on all hosts of a job with 600 subgroups

**Found by** an independent model tester of the core.

**Symptom.** Three hosts without a fault had 600 idle subgroups. After one rank was killed, the others got `kNoQuorum` after 1.9 s.

**Cause.** The death starts a view change and a formation for each communicator, and four things delayed the votes:

1. The formations' messages filled the agent's socket. In one run it dropped 26,656 of 61,684 datagrams.
2. A heartbeat lists the sender's undecided communicators, and each of its messages repeated that list. Once the list filled a datagram,
   every state travelled with a copy, so the traffic was quadratic.
3. Each datagram of a message waited for a share of a round trip, which was meant for each message.
4. The timers ignored this load. Ballots were replaced before their answers arrived, and the host then gave up.

**Fix.** A turn of the agent empties the socket, but receives and sends at most 256 formation messages of subgroups; all other datagrams
overtake the rest, and so do the messages of subgroups that still run. Only a heartbeat's first message has the list. Further datagrams of a message are spaced by their CPU cost. Beyond 32
concurrent view changes the timeout grows with their number, all timers of a view change slow down in proportion, and the ranks read the
extension from shared memory. None of this touches a vote.

Simulated with 8 hosts, one of them down, and 1.5 ms a hop, the table gives the communicators that host 0 decided, and when it finished:

| Subgroups | 300 | 600 | 1,000 | 3,000 |
|---|---|---|---|---|
| A longer timeout only | all, 1,355 ms | none | none | none |
| With slower timers and the new spacing | none | none | none | none |
| With the list sent once too | all, 322 ms | all, 625 ms | all, 899 ms | all, 2,626 ms |

**Wrong guesses.** The walks over all communicators were the first suspect, but the profile with 600 subgroups was flat, so they remain, except for one
for each datagram of an overlay, which took 20% of the agent's time with 3,000. A bound
on received messages alone left 1.3 s with 1,500 subgroups, and `kNoQuorum` with 3,000. With the bound on sent messages, 1,500 took 0.3 to
0.5 s. These are single runs on a busy machine. Restarting the timeout at each change of the state would not help, because the ranks' own timers expire.

**Cost.** A host without a majority and with more than 32 view changes returns `kNoQuorum` after the timeout. While the dead rank's subgroups
stay open, they keep polling, and the first `split` after the recovery took 0.2 s with 600 of them, and 1.4 and 4.5 s with 1,500. With one queue for all
subgroups, later splits took 2.7 to 5.5 s instead of 0.3 s, and ranks once left a split so far apart that their next call timed out.

**Tests.** `AgentSocketTest.ViewChangesAndTheJobOvertakeABacklogOfSubgroupMessages`,
`SubgroupViewChange.NoHostGivesUpWhileItsAgentWorksOnManyViewChanges` and `HostEpoch.RanksWaitLongerForAnAgentWithManyViewChanges`.
`KnownIssueSubgroupViewChange.MoreThan32ViewChangesEndWithinTheTimeout` shows the late return.
