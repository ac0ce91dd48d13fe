# Starting without a host

## Problem
One machine that was down prevented every start and resume. Safety rested on two facts that a partial start removes: only node 0
built a first membership, and it had heard every host's history. Only the chosen design was built.

## Options
- **List only the hosts that are present.** Of five hosts, {0, 1, 2} and {2, 3, 4} may each get a first membership. Host 2 joins
  the first, and 3 and 4 are a majority of the second. `spec/job_start.pml` has this as a mutation.
- **Paxos among the rendezvous addresses.** It needs a majority of the list, so two addresses would be no better than one. Its
  instance would also need an identifier before any job has one.
- **List every node rank, and let the ordinary takeover remove the missing ones (kept).** The second membership then needs stored
  votes from a majority of the node ranks, and an incarnation votes in one job. It costs two more memberships, and brings spares
  and late hosts without further code. A start with all hosts is unchanged.

The choice of the rendezvous host then matters only for liveness. A host votes once its own timeout has expired, so a rendezvous host
that restarts does not restart the timeout. After changing its choice it withholds its vote for 0.5 s, so that a membership of the
previous choice can arrive.

## What the design needed besides
- **A first membership that nobody received** lists agents that then joined another job and forgot their incarnations. Its builder
  would later demand `--force-new-job`. Hosts now keep their former incarnations, which count as retired from every other job.
- **A host that missed job A and ran job B** can be drawn into A by a host that outlived it, and overwrites its votes in B. It was
  the only witness of B in some majority. Numbering the jobs would prevent the join, but hosts that lost their state restart the
  numbers. So such a host counts towards no partial start until a membership lists it.

## What the simulator found
- The majority of node ranks was also demanded of subgroups, which then never formed.
- With a timeout of 0, a replacement for node 0 of two started its own job before the running one could answer. Hosts now wait at
  least 1 s, and longer once they have heard of a running job.
- A second rendezvous host reported a duplicate node rank to a host that node 0 had already listed, which failed that job.
- At first a host did not report a partial first membership for which it had accepted no successor. Restored copies of the state
  then hid a running job (seed 13245). Every stored job is reported now.
- Restarted hosts left a running job for a first membership that only its builder had, and so lost their votes (seed 2005354).
- **Two machines with node rank 0 completed a majority on each side of a partition** (seed 6934). No rule can prevent that, since
  each side sees a valid start. It is a documented limit, and the checker counts it as lost state if both machines have
  joined their jobs. It still checks, without exception, that an incarnation votes in one job only. "No rule" was wrong, and
  the exception is gone: see `duplicate-node-ranks.md`.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Starting without some hosts
With a start timeout, each host of `--rendezvous` acts as the rendezvous host while no
listed host with a lower node rank does. A host whose timeout has expired votes for the lowest one that answers it. With the
votes of a majority of the node ranks, that one builds the first membership.

A partition at that moment can leave two first memberships. At most one of them ever runs a call:

- Each lists all node ranks as voters, including the missing ones, and begins no epoch.
- Moving the missing hosts' ranks therefore needs the stored votes of a majority of the node ranks. An incarnation votes in
  one job only.
- A host that has voted in one job reports it at any later rendezvous, where the rules above apply.

A restarted host may leave one unfinished job for another that answers it. Until a membership lists it again, it does not
count towards a start without other hosts, because it no longer remembers the first job.

Under `run`, the hosts with ranks must always include a majority of the node ranks, and each recovery needs responses from such a majority
with the job's state. A returned host counts if it has kept its state since a membership listed it, even before it has a vote again.

Two majorities of the node ranks need not share a machine if a replacement runs beside the machine that it replaces. An address has
only one machine, so with a start timeout the hosts at the rendezvous addresses are **witnesses**. The first membership lists them and begins
no epoch, and the second needs the stored votes of a majority of them too. Later ones do not. A single address needs no such round.
