# A sealed overlay blocked hosts that lacked its successor

**Found by** an independent model tester of the change in `voters-of-a-view-change.md`, on real processes. It was a regression of
that change. The tester's scripts were lost, so it was reproduced on the simulated network only.

**Symptom.** The idle hosts changed, for example because a spare joined, and a fault kept the new membership from some hosts. Live hosts
got `kNoQuorum`, while others got the agreed failure.

**Cause.** A host sealed the earlier overlay as soon as it had the next one. A seal ends the voting for every host that receives it, and
it travels faster than the membership. A host without the membership could then vote on neither overlay.

**Fix.** A host begins a seal only after a poll on the new overlay has shown that all its voters have adopted it. If one of them is
lost, a complete poll of a later overlay suffices, provided that the communicator's hosts have the overlay in between. The poll binds
nobody and only delays the seal, so the safety argument of the move is unchanged. It reuses `Voter`, under a reserved identifier.

| Option | Verdict |
|---|---|
| Hand the membership to a host that has received a seal | The only host that has it may die right after its seal |
| Carry the next overlay in the seal | A new idle voter gets no seal, and its vote may be needed |
| No new overlay within an epoch | A returned voter would not count, and a dead one would count until the next epoch |
| Wait only for the communicator's hosts | A subgroup's majority can need a host outside it that lacks the membership |

**Cost.** One more exchange for each overlay to which a communicator moves. A job without subgroups has none at a recovery. While a
voter is missing, each polling host sends up to four more datagrams in a heartbeat period. No time was measured.

**Open.** Until the move, a majority is one of the earlier voters. If a voter of the new membership is lost before it adopts it, and a
further host is lost before the next membership, a live host can get `kNoQuorum`. A subgroup stays on its overlay for good if one of its
hosts has skipped a membership. A timeout on the poll would bring this bug back, because a silent voter may be a running one
without the membership. `KnownIssueOverlayChange.*` shows it.

**Test.** `OverlayChange.AllHostsOfAConnectedMajorityDecideTheSame` gives each host any number of later overlays under random
partitions, and then connects a random majority. The earlier random test checked only that no two decisions differ.

## A test that met the open case by chance
`ClusterCallQuorum.AnIdleVoterCompletesTheMajority` failed in 10 of 96 runs on overloaded cores. It killed host 0 as soon as the returned host had the new membership, which is some round trips
before the move ends. Host 0 alone is a quorum of the earlier two voters, so it may have decided there, and the others cannot safely move without its promise. Getting that promise before the membership
is chosen would be the seal that this fix removed. The test now waits for the move, like its siblings, with the same checks. The window itself stays open as described above.
