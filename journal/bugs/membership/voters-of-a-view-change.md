# A view change counted the voters of an earlier membership

**Found by** three independent model testers (two of recorded histories, one of the code). The history check had met the case of
idle voters earlier, and had been changed to accept it.

**Symptoms.** A live host got `kNoQuorum`, while another could get the agreed `kTimeout`:
1. in a subgroup, after a host outside it had restarted or drained, and the job had recovered;
2. in any communicator, if the host's majority needed an idle voter.

**Cause.** A view change voted among the agents with ranks in the job's epoch that had formed its communicator. That set never changed.

**Fix.** Each epoch of the job, and each change of the idle hosts in it, begins an overlay of the membership's voters. An undecided
view change moves to it as in Vertical Paxos. It runs phase 1 on the earlier overlay with the greatest ballot, which freezes nobody. A
quorum of promises shows the only proposal that may have been decided there, and the host proposes that on the new overlay, never in
the ballot without a coordinator. An earlier overlay sends heartbeats while one of its communicators is undecided.

| Option | Verdict |
|---|---|
| Let a restarted agent rebuild the earlier overlay | Unsafe, because it has forgotten its votes. It does not cover a drain |
| Fail every subgroup when the voters change | Breaks "each communicator fails by itself" |
| Move without a vote | A member may have decided on the earlier overlay without the others' knowledge |
| Move once all members have announced it | One member's death during the move blocks the others. The seal also accepts a majority |
| Put idle voters into the overlay's graph | The coordinator's estimate of a silence derives that graph from the hosts with ranks |

**Traps,** found by reasoning before any test ran. Two hosts must not leave one overlay for different successors, so a membership counts the
overlays. The empty state that a silent peer gets would have frozen a healthy epoch. A report that is submitted again must be the same
one, although the host's cause can have grown.

**Remaining.** Four bugs of this fix are in `sealed-overlay.md`, `sealed-voter-leak.md`, `voters-of-a-takeover.md` and
`vote-of-a-drained-host.md`. A host that keeps its ranks although it has skipped a membership with an overlay cannot move its earlier subgroups, and
can get `kNoQuorum` there. It must have answered the proposal, and then have missed both that membership and the next one's start.
The Spin model and the two simulators do not model the move.

**Cost.** One exchange for each open communicator and overlay, whose retransmissions end after a view change timeout. A dead idle voter
now counts against a call's majority until it is removed. State files of format 3 have one more field. No time was measured.

**Tests.** `ClusterCallQuorum.*` on real processes, and `OverlayChange.*`, which races moves and view changes under 3,000 random
partitions. The history check again forbids `kNoQuorum` on the side that has a majority of the voters.
