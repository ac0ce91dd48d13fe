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
without the membership. `KnownIssueOverlayChange.ARemovedHost*` shows it.

**Test.** `OverlayChange.AllHostsOfAConnectedMajorityDecideTheSame` gives each host any number of later overlays under random
partitions, and then connects a random majority. The earlier random test checked only that no two decisions differ.

## The tie-breaker is lost just after a third voter was added
**Found by** `ClusterCallQuorum.AnIdleVoterCompletesTheMajority`, which failed in 10 of 96 runs on overloaded cores. It kills host 0 as soon as a returned
host has the membership with three voters. Hosts 1 and 2 were a connected majority, and got `kNoQuorum`.

**A wrong response.** Commit 4702f9d made the test wait for the move. An independent model reader rejected that, and was right on each point. The test had shown
a real bug. No expected-to-fail test covered it, although the commit said so: those remove a voter and need two faults. And the claim that an earlier
promise of host 0 would be the seal that had been removed was wrong for two voters. The wait is gone again.

**Cause.** Host 0 alone is a quorum of the two earlier voters, so it may have decided there, and the others cannot move without its seal. It sealed only after
the poll, some round trips after the membership had been announced.

**Fix.** The tie-breaker of two voters seals as soon as it adopts an overlay with more voters. For the job's communicator it sends that seal before it passes the
membership on, and for subgroups directly afterwards. Safety is unchanged, because the poll binds nobody: a move still needs the promises of a quorum.
The bug at the top of this page needs a host that seals and then dies, and here the others could not have voted without that host anyway.

| Option | Result on the simulated network |
|---|---|
| Poll first, as before | `kNoQuorum` if host 0 is lost within 4 ms of a simultaneous adoption |
| Joint quorums: host 0 gives up its tie-break at the adoption, and either host's seal suffices | A prototype closed the window, but host 0 then got `kNoQuorum` if host 1 was lost in it. It also lacked the report of what host 0 had decided alone, without which it is unsafe |
| Seal at the adoption (chosen) | `kNoQuorum` only if the seal does not arrive |

On real launchers, the reader's script gave `kNoQuorum` in 16 of 18 runs before the fix, and in none of 18 after it.

**Cost.** A host that lacks the new membership cannot decide until it gets it. Host 0 retransmits it at least every 0.2 s, which can exceed a short view
change timeout. If host 1 skips that membership altogether, it gets `kNoQuorum` where it used to decide; `KnownIssueOverlayChange.AHostThatSkips*` shows this. A change of the
idle hosts cannot be the cause, because it waits until all hosts with ranks have the current membership.

**Test.** `OverlayChange.AThirdVoterReplacesATieBreakerThatIsLostJustAfterItsAdoption` fails without the fix.
`OverlayChange.ViewChangesThatRaceWithAThirdVoterHaveOneDecision` passed with 60,000 seeds. If a host may move without a quorum's seal, it finds two decisions at seed 35.

**Open.** Host 0 can be lost together with its seal, or before it adopts a membership that host 1 has coordinated.
`KnownIssueOverlayChange.AThirdVoterReplacesATieBreakerWhoseSealReachedNoHost` shows it. Complete joint quorums are left to try: the vote on the membership
would carry host 0's state of each communicator, and host 0 would vote on both overlays until the poll ends. No simulator runs the membership protocol together
with a move, so that would have to come first.
