# How ranks wait when they outnumber the cores

## Problem
At 128 ranks a core a step is a round of context switches. The floor probe gives about 2 ms for a per-core futex
barrier of 4,096 processes and 1.1 ms for pinned `sched_yield` polling, but one unrelated busy process raises them to
16 and 83 ms. The first engine, with a futex for each lane, measured 2.1 to 3.3 ms (p50).

All figures below come from a harness that forks pinned processes on the production engine, 8 elements of 128 bytes, 60
to 500 calls each. Compilers shared the machine, so they are p50 values of single runs, and only large differences count.

## Futex or yield
| Followers wait by | 4,096 ranks, deferred | 1,000 ranks, blocking |
|---|---|---|
| Futex | 2.10 ms, 3.26 ms | 433 µs |
| Futex, `SCHED_BATCH` | 2.53 ms | 429 µs, 427 µs |
| One yield, then futex | 1.44 ms | 223 µs |
| **Three yields, then futex** | 1.20 ms; 2.47 ms in a disturbed run | 222 µs |
| Three yields, and a 100 µs scheduler slice | 5.25 ms | 288 µs |

While the leader spins, the core runs each rank once in turn, so one yield normally spans the wait, and it saves the
dequeue and the enqueue. The count is bounded, so a long wait is not a busy one. With a network level the leader sleeps
on its socket, and the followers would only yield to each other, so they go to the futex at once.

## One busy process
The first guess was that the busy process wins whole time slices, and that a short slice for the ranks would preempt
it. It did not help. With the busy process in the ranks' own session the step was only 2.6 ms; in another session it
was 16.2 ms. The cause is group scheduling: a session's weight is divided among all the cores that it uses, so against
another session the lane gets about 1/33 of its core.

| With a busy process in another session | 4,096 ranks |
|---|---|
| Futex | 16.2 ms |
| Three yields, then futex | 20.2 ms |
| A session for each rank (3.2 ms without the busy process) | 4.8 ms |
| Using 31 cores from the start, futex / yield | 2.6 / 3.1 ms |
| One lane spread over the other cores, leaders spin | 5.5 ms |
| The same, leaders do not spin, futex | 4.5 ms |
| **The same, leaders do not spin, three yields** | 1.7 ms |

A session for each rank taxes the quiet case, which is the normal one. Leaving a core unused costs only 3%, but helps
against exactly one process, and halves a machine of two cores. So the agent samples the ranks' progress every 10 ms,
and when one lane is the last four times in a row, it moves that lane's ranks to the other cores until /proc/stat shows
the core idle. Leaders stop spinning meanwhile, because a migrated rank may need their core. The same samples name
stragglers, at no cost to the ranks; timestamps in every call were rejected because they would touch one more page in
each rank.

## Three corrections, once the agent did this for real
Measured with `rankscan bench`, deferred with total, means of single runs.

1. **The sample caused what it saw.** On an idle machine 256 ranks took 520 to 570 µs, and the harness without an agent
   60 to 70. The agent wakes on the same core each time and preempts that lane, so the lane was last in every sample and
   was moved away. Ignoring the agent's own core, and samples more than 20 steps apart, gave 64 µs.
2. **Sleeping leaders made migration cost a millisecond.** With a busy process, 256 and 1,000 ranks took 1,144 and
   1,255 µs. With leaders that yield instead of sleeping they took 136 and 629 µs. At 4,096 ranks it made no measurable
   difference (5.1 and 5.9 ms).
3. **An all-to-all between lanes of 128 ranks.** The planner chose it for its two signals, but a leader can sleep once
   for each peer. Two alternating runs at 4,096 ranks, while the futex barrier took 6.2 ms (p50 2.3 and 2.7):

   | | Mean, ms | p50 of the slowest rank, ms |
   |---|---|---|
   | All-to-all, 1 ms spin | 5.8, 5.8 | 8.2, 7.8 |
   | Without the balancer | 6.1, 5.8 | 8.3, 8.0 |
   | And without yields | 5.2, 6.3 | 7.7, 8.7 |
   | Without the balancer, 10 ms spin | 5.4, 6.0 | 6.8, 7.4 |
   | **And the central shape** | 4.1, 5.2 | 4.3, 4.8 |

   On this disturbed machine yields gained nothing. The spin now grows with the ranks of a lane, and the cost model
   charges a butterfly for each peer.

A figure of 3.4 ms for 64 ranks on 16 virtual nodes in the history check did not repeat (90 and 94 µs), so its loss
ratio of 1.06 was dropped from the manual.

## On real machines
With 64 ranks on each of 64 two-core machines, spinning through the whole wait made the step slower: 16.2 and 16.4 ms
against 12.2 and 14.7 ms, and 10.2 and 11.1 against 9.5 and 10.2 ms with one rank a machine. The virtual machines share
processors with their network's tunnels. So a leader spins for only 20 µs when a hop takes more than 200 µs.
One lane instead of two (11.5, 13.8 ms) and no pinning (13.3, 14.5 ms) were within the noise of the default.

Link-time optimization was tried for fewer code pages in a step. The static link did not finish in ten minutes, and
was abandoned without a measurement.

## Leaders that share a core
On virtual nodes and with `--flat`, several lanes can share a core, and their leaders slept at once. The core then
idled between rounds, and each round paid for waking it. Now such a leader polls and yields, and sleeps only if its yields
last longer than the other lanes' work explains. Mean µs of a deferred step on 24 cores, two alternating runs:

| Layout | Sleep | Poll and yield |
|---|---|---|
| Replay, 3,072 ranks on 48 virtual nodes | 4,795, 4,898 | 3,555, 3,579 |
| The same, and followers yield once | | 4,735, 5,230 |
| The same with a link delay of 500 µs | 6,130, 5,766 | 4,958, 4,877 |
| 768 ranks on 48 virtual nodes | 711, 860 | 499, 515 |
| 768 ranks on 768 virtual nodes | 3,426, 3,233 | 2,013, 1,914 |
| 48 ranks, `--flat` | 437, 507 | 160, 150 |
| The same with a busy process in another session (one run) | 2,466 | 4,433 |
| The replay on 48 virtual nodes with that process (one run) | 20,329 | 18,558 |

The flat job with a busy process is the price: ranks that stay runnable on all cores leave the session less weight on
the contended one. Neither policy copes with that process, because the balancer moves lanes only within one endpoint.

## The balancer moved lanes that were only slow
A trace of context switches showed steps of 10 ms with four switches a rank, on a machine with no competing process. One
virtual processor was persistently slower, so its lane was late in four samples and was spread over the others. Every
yield of a leader to its migrated ranks then cost a whole round of its own followers. The agent now also reads the CPU
time of a late lane's ranks across one sample, and moves the lane only if they had under 70% of the core.

Letting followers sleep while lanes are moved avoids those rounds, but costs the futex. With a busy process it took 170,
649 and 3,226 µs at 8, 32 and 128 ranks a core, against 125, 595 and 3,979 with yields, and 53, 184 and about 2,400
without the process (one run each). It was not kept.

Nor did the opposite help: only the moved ranks sleep, the other leaders keep spinning, and a wake-up preempts them.
That took 319, 522 and 3,759 µs, against 151, 601 and 4,604 for yields in the same run. With a 100 µs scheduler slice for
the moved ranks it took 256, 899 and 4,309 µs. The moved lane's leader has to wake ranks on every other core, twice on the
critical path. Removing that would take new lanes, and so a new epoch.
