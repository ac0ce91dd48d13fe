# Takeover

## Problem
A machine that did not come back ended the job after five minutes. Every recovery also went through host 0, which heard
from all hosts over idle paths, and without which no epoch could form. The agent's logic did its own I/O, so no simulation
ran a whole recovery.

## Design, and the options rejected
Only the chosen design was built, unless figures are given.

- **Each membership chooses the next by single-decree Paxos.** A leader that decides alone when all hosts answer would save
  one pass, but it can be cut off just after deciding, and the others would then choose again.
- **Moving ranks is a membership of its own, without an epoch.** Ports exist only once the moved ranks have started.
  Starting them before the vote would save one decision, about 0.1 s at 1,000 hosts, but would run ranks that no majority
  has placed. The same kind of membership serves `--local-ranks`, and gives a subgroup its hosts.
- **Polls go down the overlay, and statuses return along the reverse path,** batched at each hop. Gossiping all statuses to
  all hosts needs no coordinator, but costs h² log h entries.
- **A host becomes coordinator if no lower neighbour answers it.** A poll lists the hosts that its coordinator has heard, and
  only those keep trusting it. So a coordinator that sends but does not receive cannot block the others.
- **A takeover needs a quorum that has answered for 0.6 s without interruption.** Otherwise the first hosts to answer after a
  partition heals would take over from the rest.
- **A spare keeps an identifier of its own.** If it took the lost host's, that host would return as its replacement and evict it.
- **Members query the addresses of lost hosts.** A host that returns with its old command knows only the rendezvous address,
  which may be its own.

[Overlapping the waits](takeover-delay.md) has since shortened the times on this page.

## What replacements may vote for
[Durable membership](durable-membership.md) has since replaced these rules.

Version 0.1.0 continues when a majority of the hosts is replaced, such as host 0 of two. That cannot be perfectly safe
together with takeover: the remaining hosts cannot tell whether the dead majority first moved their ranks. Refusing would
break those jobs, and every restart of a majority of virtual nodes. So a replacement counts only in a quorum that has every
host, and the simulator showed two rules that this needs:

- **The tie-breaking vote stays with a host that was already a member.** At first it went to the lowest identifier. A returned
  host 0 then took over as one of two hosts, its partner restarted on the other side of a partition, and both sides
  continued. That happened in 2 of 60,000 seeds.
- **Such a quorum waits 0.6 s if a takeover had time to happen,** which is longer than the interval at which a newer
  membership queries its lost hosts.

What remains needs a lasting partition, a majority on one side that consists only of spares taken in during it, and
replacements on the other side for every host that took them in. `docs/guides/cluster.md` states that limit. Requiring a host with a
node rank in every quorum would close it, but a job could then not outlive its original machines.

## Traffic
1,000 simulated hosts, MTU 1500, 1.5 ms a hop and 0.15 ms to send a datagram. Times are from the last arrival.

| Scenario | Through host 0 | Every poll flooded | Tree first, flood on repeat (kept) |
|---|---|---|---|
| All hosts recover | 180 ms, 0.71 MB | 12.2 MB | 106 ms, 3.0 MB |
| One replacement arrives | 40 ms, 0.46 MB | | 79 ms, 1.8 MB |
| Host 0 restarts | 484 ms, 1.3 MB | 21.1 MB | 688 ms, 11.6 MB |

Start-up, with all hosts at once, takes 0.86 s and 14 MB in this model, and the busiest host sends 2.0 MB. In the three
recoveries it sends 96, 29 and 281 kB.

The total of a recovery is higher, because each status travels several hops and there is a vote. The busiest host sends about as much as
before, but to 29 peers instead of 999. The bounds of `FormationTraffic.*` were raised for these three scenarios. On 8 and 64
virtual nodes of a loaded machine, 20 recoveries took as long as in 0.1.0, within the noise of three alternating runs.

| Whole takeover, simulated with the production view change | Start-up | From the loss to the next call | Most peers of one host |
|---|---|---|---|
| Host 0 of 1,000; 30 ms to open a path | 0.82 s | 3.7 s | 29 |
| 50 consecutive hosts of 1,000; the same | 0.82 s | 3.7 s | 72 |
| Host 0 of 10,000 | 5.5 s | 3.9 s | 41 |

The floor is 3.44 s: the call's deadline and `--takeover-after`. This model charges no CPU time for opening a path, so its
start-up is too short.

## On 64 machines
2 cores each, 4,096 ranks and default options; the generated night unless stated. Hosts were lost by SIGKILL, except in the
last row. Every night ended with the digest of the fault-free ones.

| Lost | Time lost (`recovery_seconds`); the target is 5 s |
|---|---|
| Host 30 | 4.46 s |
| Host 0, with `--output` on local disks | 4.80 s |
| Hosts 0-7; 20-27; 40-47 | 4.58 s; 4.56 s; 4.23 s |
| The machine of host 0 is destroyed; 300,000 events in lockstep, on local disks | 4.44 s. The survivors' directories held all 303,568 records, with the digest of a run on one rank |

The failure was agreed after 1.5 s, and the new placement 2.01 s later. The rest is the start of the moved ranks, the new
epoch and the repeated steps.

### The speed after losing 8 consecutive hosts
The target is at most 1.4 times the time. The guess was that computation decides it, so a lost block is cut into four chunks
and no survivor gets more than 1.25 times its ranks. The chunks first went to evenly spaced hosts. The rest of the night then
took 1.8, 1.9 and 2.0 times as long, in alternating runs.

A survivor was 57% idle, so the limit is the network. `--no-pin` and `--window 512` changed nothing, and the halved window
alone costs 1.08. The planner's model agrees, for a batch of 128 steps:

| Layout | Estimate | Ratio |
|---|---|---|
| Blocks on 64 hosts | 22.4 ms | 1 |
| Blocks on 56 hosts, which would restart most ranks | 25.3 ms | 1.13 |
| Whole blocks move, which doubles the computation | 34.6 ms | 1.54 |
| Four chunks on evenly spaced hosts | 43.4 ms | 1.94 |
| Four chunks on adjacent hosts, in rank order (kept) | 36.9 ms | 1.65 |

Chunks on evenly spaced hosts stay separate vectors up to the top of the tree, whereas adjacent ones combine at its first
level. In every layout that leaves the survivors' ranks alone, a host with two blocks passes about five vectors instead of three.

With adjacent chunks and hosts 20-27 lost after about 0.35 s, one pair of runs each:

| | No fault | With the loss | Of which recovery | Ratio for the rest |
|---|---|---|---|---|
| The night | 3.38 s | 8.70 s | 3.84 s | 1.49: **the target is missed** |
| 600 steps in lockstep | 8.34 s | 11.81 s | 3.77 s | 0.96 |

The planner, the transport and the step loop changed between the two measurements, so the step from 1.9 to 1.49 is not the
layout's gain by itself. The output of an alternating comparison of both layouts was lost. A plan in which hosts with two blocks
lead fewer slices has not been tried.

## Checks
`spec/membership.pml` has no violation with 3 hosts, 2 ballots and 2 restarts (923,698 states), or with 2 hosts, 3 ballots and 1
restart (100,794), and finds all 8 of its mutations. An earlier version did not finish 4 hosts in 100 s.

`membership_simulator` ran 100,000 seeds of 2 to 20 hosts with the production view change: 1.05 million faults and 171,000
takeovers. No safety property was violated. Two seeds stalled and three crashed, as described below; those pass now, but the
whole sweep was not repeated.

The seeds found 3 of 5 mutations of the code within 3,000 seeds. They missed that replacements count towards a majority, and
that a coordinator ignores an accepted proposal. Each of those has a scripted scenario and a Spin mutation.

## What was wrong at first
- **A host lost while all survivors were in `split` was never taken over,** because no call timed out. A pending split now
  checks the heartbeats. A host that had missed the view change hung in the same way.
- **A spare missed the end of a job** that finished just after a recovery, and waited five minutes. Members now tell their
  spares and lost hosts.
- **A replacement that could reach only spares never reported,** because it had not learned its own address.
- **Ranks that had just moved away were still given an epoch** that had not started, just before they were killed.
  Three seeds crashed the simulator on that, which went unnoticed at first because the sweep printed nothing.
- **A start timeout of 2 s for recoveries** removed the 20 s stall after losing host 0, but gave up on idle paths too early.
  The timeout now grows with the host count, and only silence on a warm path starts the epoch early.
- **The fault injector was wrong three times.** It killed the only host that knew the newest membership, and with it the
  previous majority. Its operator did not restart a replacement for which every known address was dead. And it demanded a
  growing recovery count after a whole majority had lost its memory, which the protocol cannot give.
