# Both sides of a partition could finish

## How it showed
The manual listed three cases as limits, and an independent model tester of histories reproduced the first.

1. With a start timeout, two machines of node rank 1 completed a majority on each side, and all four launchers exited with 0.
   The simulator had found this at seed 6934, and its checker had been given an exception for it.
2. One side loses its state, and starts a new job.
3. A disk is rolled back to a snapshot.

## Two machines with one node rank
**Cause.** A node rank is only a claim on a command line, so two majorities of the node ranks need not share a machine.

**The wrong guess** was that no rule can help, "since each side sees a valid start". One thing is fixed before the start and
cannot be claimed twice: an address in `--rendezvous`.

**Fix.** With a start timeout, the hosts at those addresses are witnesses. A first membership must list a majority
of them, and its successor needs their stored votes. Two such majorities share an agent, which votes in one job only.

| Option | Verdict |
|---|---|
| Only require the witnesses' joins | Not enough. A witness can be listed in two first memberships, and the one that it does not join continues with a duplicate. `MissingHosts.AFirstMembershipWhoseWitnessHasJoinedAnotherJobRunsNothing` fails with this variant |
| Only for starts with missing hosts | Not enough. Node 0 and duplicates of all other hosts are a complete start |
| Let a complete first membership begin an epoch | Rejected. The first takeover would then need the witnesses, so losing two particular hosts of 64 would end the job |
| Break ties with node 0 | Rejected. Node 0 can have a duplicate too. Only an odd number of addresses counts |
| No witnesses for the replay, whose second copy writes the same bytes | My first version, so that it would start with one listed host of three. But the copies can meet different faults, and report different outcomes for one command. No start with a minority of the witnesses is safe, because the majority may have started with a duplicate |

**Cost.** Such a job starts without node 0 only if it lists three addresses, and needs two of them; before, any one sufficed.
With three or more addresses, every start takes one more membership. `--force-new-job` waives the rule.

**Tests.** The checker's exception is removed. Without the fix, seed 6934 fails, and so do seeds 506 and 7487 under a further
new check: beside a job with witnesses, a second one needs both a duplicate and a damaged state. The two `MissingHosts` tests and
`MissingHost.OnlyOneSideOfAPartitionStartsAlthoughBothHaveNodeRankOne` fail without it too. The checker would now also report a
replay whose two first memberships share an agent. `AReplayStartsOnOneSideOnlyAlthoughANodeRankHasTwoMachines` fails without witnesses for the replay. The Spin model of the start has no duplicates.

## Lost state: no fix is possible
Take hosts with every node rank and empty state directories, cut off from all others. In one execution this is the first start of
the job, which must succeed. In another, the job has moved to spares behind the partition, and these hosts have lost their disks.
They receive the same messages in both, so they start in both.

Either the first start needs an operator, as `--force-new-job` on every new installation, or the old job must stop when it
no longer has a majority of the node ranks. `run --start-timeout` already makes the second choice. As a default it would end
jobs that spares or survivors could finish. A host with an empty disk that does reach the job has no vote until it is admitted.

## A rolled-back disk: no fix is possible
Everything that a host can read after a reboot is on the disk that was rolled back, so it cannot tell the two apart. Other hosts
can, where it matters least: a host that is behind must fetch the newest membership before its vote counts, and it is a learner if
that lists an incarnation which its state lacks. What remains is a majority of an old membership that is cut off from every host
with newer knowledge. Those hosts see what they would see after a power failure of the cluster, from which they must restart without an
operator. Telling the two apart needs a counter outside the disk, such as a TPM's.

## What remains
The two `KnownIssueMissingHosts` tests show a second job beside a replay: with lost state and after a rollback.
My first rollback test restored one disk of the two cut-off hosts, and no second job started: the other had learned the newer
membership, and reported it at the rendezvous.
