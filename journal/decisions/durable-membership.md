# Durable membership

## Problem
An agent forgot its job when it restarted. To let a restarted majority continue at all, a quorum could also consist of
"every host runs or has been replaced". A partition that grew host by host, and two restarted agents behind it, then let
both sides finish with status 0 and different results. Hosts without ranks had no vote, so a job also failed while a
majority of its machines was connected. Only the chosen design was built, unless figures are given.

## The identity of a voter
- **A permanent identifier for each state directory, listed in the membership,** as in etcd. Rejected: 8 more random bytes
  for each host would grow the membership from 12 to 20 bytes a host, and start-up traffic is mostly memberships. Last
  night's backup would also have tonight's identifier, but none of tonight's votes.
- **The state lists the incarnations whose votes it has (kept).** A host votes if the membership lists one of them. The
  membership does not grow, and a copy from before the latest start of the agent has no vote.

No protocol can detect every old copy. Let A and B move on without C, and restore B beside C: the two hold exactly
what they would hold if B had only rebooted and A had died. So the state file records its own inode and creation time,
and a copy loses its incarnations. A block-level snapshot remains a limit. We considered revoking the vote of a host that
has missed more than one generation. It does not cover that example, and it stalls correct hosts.

## Starting a new job
- **Restarted hosts adopt the stored membership and choose "abandoned" by Paxos.** This needs no new message. Rejected:
  node 0 of two is a majority by itself, and would abandon the job of a partner that is only slow to answer. A rerun may
  also have other addresses and options than the stored membership.
- **Node 0 counts the hosts that join, and the first membership overwrites their state.** Unsafe: a host that was counted
  can hear from the old job first, and vote there again.
- **Retirement in two phases (kept).** It is requested only when all node ranks are present, so it destroys no job unless
  a new one can start. A rerun after a stored outcome needs no extra round.

The Spin model showed that a retired host must not run the epoch of a retired generation either, so it does not adopt one.

## Hosts without ranks
Listing them only in the next recovery is too late, because that recovery is the one that needs their votes. Failing the
epoch for each arrival would cost a recovery. So a third kind of membership changes only the idle hosts, under a running
epoch. It is proposed only when every host with ranks has the current membership, since a host that skipped that one would
miss its epoch. Subgroups keep their version, or a split in progress would time out.

Spares that never had ranks do not vote: two hosts and three spares would otherwise be unable to finish once the spares
are stopped. A replaced host becomes a spare in place. When it exited, its supervisor restarted it as a replacement of its
own replacement.

## Cost
1,000 simulated hosts, MTU 1500, 1.5 ms a hop, and stores that take no time (`FormationTraffic.*`, and
`membership_simulator --hosts 1000 --lose 0 500`). The simulation is deterministic.

| Scenario | Before | After |
|---|---|---|
| Start-up | 855 ms, 14.31 MB | 855 ms, 14.33 MB |
| All hosts recover | 106 ms, 3.00 MB | 106 ms, 2.94 MB |
| One replacement arrives | 79 ms, 1.83 MB | 79 ms, 1.87 MB |
| Host 0 restarts | 688 ms, 11.57 MB | 687 ms, 11.66 MB |
| Takeover from two hosts | 3.68 s, 2,104 datagrams on the busiest host | 3.66 s, 2,100 |

The new fields first broke three traffic bounds, by 1 to 5%. Sequence numbers of 32 bits paid for them. A host forwards
polls and memberships before it stores, because only its own vote depends on the disk. Otherwise each of the ten hops of a
tree would add an `fsync`.

## What the simulator found
- **Two epochs ran at once.** One host had all ranks and was cut off. Two idle voters, a majority, began an epoch for a
  replacement of it. We had assumed that a waiting rank proves the end of the epoch, which is false for a learner's rank. The
  proof must now come from a listed agent with ranks, or from one that has its state. A failed outcome needs it too,
  because an outcome lets a new job start.
- A host whose store had failed once never tried again, because a learner changes nothing that it must store.
- A launcher that had timed out behind a partition joined the healthy job while it lingered, and its failure ended that job.
- Node 0 used a whole core: a host reported an ended job only while asked, so the question vanished and returned in turn.
- A duplicate node rank caused 200 epochs in 15 s. Each of its queries failed the epoch, and each recovery was complete
  before its status had arrived.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Kinds of membership
| Kind of membership | When it is proposed |
|---|---|
| It begins an epoch | All ranks wait in `connect()` or `recover()` |
| It moves ranks | A host is lost, drained or evicted. The following membership begins the epoch |
| It admits learners | One has responded for 0.2 s while no epoch can begin, as when another host is down |
| It amends its predecessor | A loop has committed its output. Calls continue meanwhile |
| It changes the idle hosts | One has arrived or has been silent for about 3 s. Calls continue meanwhile |

### Starting a new job
A restarted agent continues its launcher's job. A new launcher goes to the rendezvous. If a running host of an
earlier job with the same identity answers it, it joins that job instead, unless that job is
failing or stopping. The answer of a spare without a
vote counts only if the new launcher has a vote in that job, or names the spare in `--rendezvous`.

Once enough node ranks have arrived, the rendezvous host examines each job that one of them has stored without an
outcome. It starts the new job only if, for each of those, one of these conditions holds:

- Another host knows that the job has ended.
- Hosts that are a majority of its newest membership have **retired**: each has stored a promise to take no further part
  in that membership. At least one of them must have had ranks. If one has accepted a later membership, the same applies
  to that one.
- A host with a node rank was started with `--force-new-job`.
