# Agreement on an overlay

## Problem

With 1,000 real machines, the loss of one gave 998 others `kNoQuorum`, and a second loss gave it to all 999. The simulator
had predicted a decision after 405 ms. In that design ([view-change.md](view-change.md)) one coordinator exchanged messages
with every host. There were three suspects: the coordinator's one core, paths that had been idle, and further coordinators
that take over.

## The cause

All measurements are from 320 virtual machines of one core on a tunnelled network. First a bare UDP
program, without the library. The cells are round trips in milliseconds: the median and the maximum.

| Pattern | First use of the paths | Seconds later |
|---|---|---|
| 20 hosts ping one peer each | 30, 39 | 2.5, 4.1 |
| 20 hosts ping 64 peers each | 81, 190 | |
| One host pings all 319 | 370, 682 | 16, 24 |
| All 319 ping one host | 334, 623 | 2.3, 5.8 |
| Every host pings about 20 peers | 32, 84 | 2.4, 14 |

An idle path costs about 25 ms of latency, and 2.1 ms on each end during which that host sets up no other path. A star
on idle paths therefore needs 2.1 s at 1,000 hosts, twice the whole view change timeout. On warm paths it is 28 times
faster, so the coordinator's core alone is not the cause. Spread over all hosts, 20 times as many idle paths cost 84 ms.

Then the released code with a log of every message, in a replay of 1,280 ranks. A host was stopped for 3 s, about 40 s after
the last recovery and again 12 s later.

| Stopped host | After 40 s | After 12 s |
|---|---|---|
| 160 | Decided within 167 ms | 166 ms |
| 160, with takeovers of the coordinator disabled | 201 ms | 182 ms |
| 0 | 289 ms, and **the decision named 58 healthy hosts as down** | 296 ms, correct |
| 0: the slowest probe of the third and fourth coordinators | 666 and 966 ms | 44 and 63 ms |

No socket buffer overflowed. `kNoQuorum` itself did not occur at this size, and the experiment had a flaw: 40 s was too short
for a path to become idle, and each recovery warms the paths of the first two coordinators. Only the third and fourth had
idle paths, and their probes show the cost that the bare program measured.

`tests/simulation/idle_path_model.hpp` adds that cost to the simulated networks. The old code (commit `c10fa27`) then
fails as the machines did:

| Simulated | All paths warm | Two coordinators' paths warm | All idle |
|---|---|---|---|
| 320 hosts, host 160 down | 158 ms | 172 ms (measured: 167) | 319 `kNoQuorum` |
| 320, host 0 down | 209 ms | 220 ms (measured: 289) | 319 `kNoQuorum` |
| 1,000, host 500 down | 406 ms | 444 ms | **999 `kNoQuorum`** (measured: 998) |
| 1,000, host 0 down | 554 ms | 593 ms | **999 `kNoQuorum`** (measured: 999) |

Takeovers multiply the traffic by up to seven, but only after the first coordinator has stalled.

## Options

| Option | Verdict |
|---|---|
| Keep the star, and warm its paths | 444 to 593 ms at 1,000 hosts, and only while a warm coordinator survives |
| A tree, or a few trees | The fewest messages, but with half of the hosts down nearly every path to the root is broken, and the repair is a second protocol |
| Fast Paxos on identical proposals, as in Rapid | It needs three quarters of the hosts, so classic Paxos is needed as well |
| **Paxos as one mergeable state, gossiped on a graph of degree O(log h)** | Chosen. It works on any connected set of hosts, with one message type |

Only the last was built; the first was simulated. The price is the total traffic: about 240 datagrams on every host for one
lost host, where the star had 9 on average and 4,000 on its coordinator.

## Design

- A state holds the highest ballot, the bitmap of hosts that have promised or accepted it, the highest proposal, and the merged
  reports. Merging is idempotent, so redundant paths are free of bookkeeping.
- The error message must not depend on the merge order. Limits on the number of ranges are not associative, since a range that
  one host drops can join two that another keeps. Keeping the lowest 64 nonempty blocks of 64 ranks is.
- If all hosts report, they all compute the same proposal, so it needs no coordinator and no promises.
- Otherwise every host that has waited long enough starts its own ballot. 1,000 competing ballots cost no more than one, because
  the highest replaces the others at each hop. There is no order of takeovers, and host 0 is not special.
- A host raises the ballot only after it has seen a quorum in the current round. Hosts that send but do not receive can
  disturb the others once.
- A subgroup's quorum is all its own hosts, or a majority of the job's. The job's other hosts are involved only after a stall.
  A fixed committee of witnesses would be cheaper, but can lack a majority when the job has one. States of several
  subgroups share datagrams instead: 32 subgroups and the job decide together on 64 hosts.
- Votes must not be forgotten when the job recovers while a subgroup lives on. So the agent keeps the overlays of the last 128
  epochs, without heartbeats.

## Each mechanism by itself

`view_change_sweep` at 1,000 hosts, one seed: milliseconds until the last host has decided, and the most datagrams on one host.

| Variant | All answer | One host down | It stops at the deadline |
|---|---|---|---|
| As built | 27, 94 | 77, 237 | 140, 264 |
| No proposal without a coordinator | 62, 211 | 77, 237 | 140, 264 |
| Suspicions are ignored | 27, 94 | 142, 271 | 140, 264 |
| No pacing: each change goes to all neighbors at once | 41, 302 | 101, 650 | 160, 690 |
| Paced, but all neighbors in one batch instead of three | 45, 162 | 111, 370 | 163, 398 |
| Twice the send rate | 24, 160 | 69, 377 | 133, 394 |
| Half the send rate | 37, 64 | 95, 165 | 156, 197 |
| The overlay's paths are idle | | | 144, 351 |

Twice the rate gains 10% and needs the whole core, which ranks share. Direct queries changed nothing in 600 runs with a random
half of 64 hosts down; they matter only where a host has lost all its neighbors, which two tests construct.

## Wrong guesses

- I expected warm paths to be the main gain. It is the small degree: 20 idle paths on every host are set up in parallel.
  Heartbeats gain more by their suspicions (65 ms).
- The first ballot timeout was three intervals. With hops of 30 and 40 ms, twenty times what the schedule assumed, rounds
  replaced each other until the view change timed out. A ballot now gets as long as the reports took.
- A stalled minority retransmitted to every peer, and direct queries kept adding peers: 1,096 datagrams on one host. It now
  retransmits to six peers at a time.
- Spin found no counterexample for the mutation that keeps votes across phases, with three hosts: there, the sender and the
  receiver of any message are already a quorum. It needs four.

## Checks

| Check | Result |
|---|---|
| `rankscan_simulator`, 100,000 seeds | 449,969 epochs, 266,730 faults and 72,460 more during recovery; no violation |
| The same with 1,000 endpoints, 24 seeds | No violation |
| Nine mutations of the agreement | All found, the last by seed 6,609 |
| `view_change_sweep`: 14 scenarios at 8, 64, 1,000 and 10,000 hosts, with 500, 100, 4 and 1 seeds | No failed run, and no healthy host named. The slowest took 123, 166, 218 and 383 ms |
| Its scenarios with loss, at 30% instead of 10% | No failed run at 64 and 1,000 hosts; at most 241 ms |
| Spin: 3 hosts with a delayed message; 3 hosts and 2 rounds; 4 hosts; a subgroup of 2 among 4 | 4.6, 2.3, 12.9 and 1.0 million states; no error. All 9 mutations found |

The slowest scenario cuts off a random half of the hosts during the view change, with loss. At 10,000 hosts it leaves little
of the 469 ms after which a host gives up, and costs a host up to 1,401 datagrams. A bitmap of that many hosts no longer fits one
datagram, so the bound of O(log² h) holds for messages, and for datagrams only up to a few thousand hosts.

## On real machines

A generated night of 3 billion trades on 4,096 ranks with default options, one run for each fault. The step count was raised
to make the job long enough, and the build logged time stamps. The machines are virtual and their network is tunnelled.
Their clocks differed by up to 0.13 s, so each was corrected by the instant at which it started a fault-free job, which is
good to about 30 ms.

| Machines | Fault | Hosts with one and the same failure | First freeze to last decision | On each host's own clock: median, maximum | Most datagrams that a host sent | Freeze to next epoch |
|---|---|---|---|---|---|---|
| 1,000 of 1 core | Host 500 loses power | 999 of 999 | 114 ms | 68, 101 ms | 164 | 2.5 s |
| | Then host 0 | 998 of 998 | 90 ms | 67, 73 ms | 160 | 2.4 s |
| | Then 50 hosts at once | 948 of 948 | 97 ms | 64, 78 ms | 166 | 2.5 s |
| | Then 100 hosts stop receiving | 848 of 848; the 100 got `kNoQuorum` | 52 ms | 29, 38 ms | 85 | 2.9 s |
| 64 of 2 cores | Host 0 loses power | 62 of 62 with a log | 59 ms | 50, 57 ms | 96 | 2.2 s |
| | Then 6 hosts stop receiving | 56 of 56 with a log | 63 ms | 54, 58 ms | 101 | 2.2 s |
| | Host 30 is destroyed, with `--output` | 63 of 63 | 59 ms | 48, 53 ms | 93 | 2.2 s |

The freeze comes 1.44 s after the fault, and 2 s of the last column is `--takeover-after`. The simulation had predicted 77 ms at
1,000 hosts and 54 ms at 64. Both jobs on 64 machines ended with the right digest; the destroyed host cost 4.4 s, in a job of
20 million trades.

Start-up on 1,000 machines took 2.7 and 3.7 s on idle paths, for the host that was launched last, and 1.2 and 1.4 s right after
another job. The night took 5.8 and then 3.5 s, and a lockstep step 18.0 ms.

Three things went wrong or remain open:

- **The job on 1,000 machines did not finish.** Its 560,000 steps should have taken about 95 s. It was stopped about 160 s after the
  last takeover, with no further failure and with the one inspected host nearly idle, so its digest is unchecked, and its progress
  is unknown. The planner explains it. That build spread a lost host's four chunks evenly around the ring, so the ranks of
  consecutive lost hosts alternated between four distant groups of survivors, and each needed its own vector up the tree. The
  longest batch fell from 618 steps to 38, and the estimated step rose from 0.19 to 1.47 ms. With adjacent backups, as now, the
  same losses give 309 steps and 0.32 ms; 5, 20 and 50 scattered losses give 0.27, 0.32 and 0.44 ms. The window policy and idle paths
  were the first suspects.
- **No host was destroyed among 1,000 while a job wrote output.** The destruction took effect only after that job had ended.
- The one-way partition took about 12 s to reach all links. Meanwhile every host could still be reached through the overlay,
  so four calls failed on all 948 hosts alike, each within 61 ms, and no host was taken over. Agreement routes around a broken
  link, but calls do not: one that stays broken stops the replay after ten timeouts.

### A second cluster of 1,000 machines

Commit `86f838d` with time stamps, one run each. It answers the first two points above.

| | Host 500 is paused and then destroyed, with `--output` | The processes of 150 of 999 hosts are killed at once |
|---|---|---|
| Steps | 120,000 | 40,000 |
| One failure on | 999 of 999 hosts, in 86 ms | 849 of 849, in 81 ms |
| Longest time without progress (`max_us`) | 4.6 s | 4.2 s |
| Until the first new step (`recovery_seconds`) | **5.5 s** | **5.6 s** |
| The whole replay | 51.9 s | 21.0 s |
| Digest | Right on all | Right on all |

The block headers on the 999 remaining disks cover every step of every rank exactly once, with all 3,035,142,014 records. Their
payloads were not read again.

The first new step misses our target of the timeout plus 3 s by about 0.5 s. The next epoch began 3.9 s after the fault, of which
1.44 s is the deadline and 2 s is `--takeover-after`. The other 1.6 s pass inside the step loop and were not profiled. The suspects are the
window, which grows again from 1, the repeated steps, and the idle paths of the new plans. After the loss of 150 hosts a step
took about 0.39 ms; the planner had estimated 0.32.

`rankscan status` listed 1,000 running hosts in 0.12 and 0.17 s. It took 0.92 s around the takeover, and named the lost host.

## The cost of heartbeats

The mean lockstep step of 4,096 ranks on 64 machines, in three alternating runs of 400 steps. The planner's choice varied too.

| Heartbeats | Step in ms | Mean |
|---|---|---|
| None | 12.31, 11.76, 12.95 | 12.34 |
| Default | 12.25, 11.65, 12.30 | 12.07 |
| 20 times as many | 12.62, 13.40, 13.60 | 13.21 |

The default is below the noise. Twenty times as many cost 7%, which suggests 0.35% for the default, and about 0.6% with the 20
neighbors of 1,000 hosts if they had two cores too. It was not measured at that size.

On one machine of 32 cores the noise hid the cost too. In five alternating runs, a step of 16 ranks on 16 virtual nodes took a median
of 62.7 µs without heartbeats (55 to 67) and 63.0 µs with them (53 to 109). With 4,096 ranks on 64 it took 4.3 ms (2.9 to 5.9) and
3.5 ms (2.7 to 7.1). The slow runs were those in which the hypervisor withheld the cores.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Moving to a new overlay
Each membership of the job begins a new overlay. Idle voters have no neighbors, and are asked when a view change stalls. An open
communicator moves to the new overlay in two exchanges, during which calls continue:

1. Its hosts find out that every voter of the new overlay, or of a later one, has adopted that overlay. If a job of two voters
   gains more, the host that was a majority by itself omits this step.
2. All its hosts, or a majority of the earlier voters, promise to accept nothing further on the earlier one.

Until then its majority is that of the earlier voters. So a voter that is lost just before a membership lists it delays the move until
it returns or is removed. A new subgroup begins on the newest overlay that all voters have adopted.

### The time of a view change
With the default timeout of 2 s, a call's deadline is at 1.44 s. The remainder has two parts:

- The **view change timeout** is a quarter of the timeout and at most 2 s, or up to half of the timeout on a slow network.
  It begins at the deadline, also if an error has frozen the host earlier, so no host gives up while its calls have time left.
  A restarted agent has no vote in the old epoch, so it also begins once the voters that were neither restarted nor removed are no
  majority. Otherwise it begins at the latest a quarter of `--recover-timeout` (75 s if that is `none`) after the host learns that another
  was lost or waits in `recover()`, which leaves the job time to recover.
  The death of a rank starts one view change for each of its open communicators. If an agent works on more than 32 at once,
  each further one extends its view change timeout by 0.5 ms for each overlay neighbor, and by at least 1 ms. Such a call can
  return after its timeout.
- A reserve for scheduling delays is an eighth of the view change timeout. It is at least 60 ms, or an eighth of the
  timeout if that is less. A rank that waits longer than that for a core can return late.

A slow network moves the deadline: with the default timeout, to 1.28 s at a calibrated one-way latency of 5 ms, and to 0.875 s from 7.8 ms on.

The table gives the median time from the deadline until every host of the majority has the decision, as
`build/release/bin/view_change_sweep --hosts H` simulates it for one-core machines, with 1.5 to 2.25 ms a hop and
0.15 ms of CPU time for each datagram. The view change timeout is 500 ms. The columns have 500, 100, 4 and 1 `--seeds`.

| Hosts | 8 | 64 | 1,000 | 10,000 |
|---|---|---|---|---|
| All hosts answer | 11 ms | 18 ms | 27 ms | 41 ms |
| One host is down | 40 ms | 54 ms | 77 ms | 104 ms |
| One host stops at the deadline, so heartbeats have not revealed it | 112 ms | 123 ms | 141 ms | 158 ms |
| Just under half of the hosts are down | 41 ms | 76 ms | 114 ms | 212 ms |
| A tenth of the hosts send but do not receive | 40 ms | 57 ms | 81 ms | 106 ms |
| A minority is cut off, and 10% of all datagrams are lost | 39 ms | 61 ms | 97 ms | 166 ms |
