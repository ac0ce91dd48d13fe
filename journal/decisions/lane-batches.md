# Lane batches and turns

## Problem
In the step loop, each of the 32 ranks of a core held its own vector for each step, and the operator ran for each of them. To
let the ranks share one vector, the loop needed a scan with one input for each lane, and a way to run a lane's ranks in order.
Both had to keep the timeout, the blame and the outcome of an ordinary call.

## Design
**A lane batch is planned on a topology with one rank in each lane.** The planner, the generators and the verifier needed no
new mode. One plan had to change: the sliced lane shape copied its outputs after `kPrepare`, which was safe while only the
leader read them. Without a confirm barrier it now prepares last.

**Followers still enter every batch.** Leaving them out would save some bookkeeping in each turn. But then the ranks would
no longer count the same executions, and the commit rule and the agent's report would both need a second case.

**A batch that leaves the down-sweep to its caller was not built.** The loop keeps the ranks' vectors in lane memory, combines
them itself, and uses a lane batch.

**A turn is one counter for each rank, and no execution.** A wait goes through the engine's ordinary `poll`, so the runtime and
the simulators kept their loops. The agent derives who waits for whom from the counters. A rank can be stopped between its
increment and its wake-up, so a waiting leader repeats missing wake-ups after 20 ms. A simulated test pauses or kills a rank at
every boundary of a run, and requires that only this rank is named.

**No result is postponed.** Ordinary batches hold a result back to avoid a convoy ([batches.md](batches.md)). Here the leader
opens one turn at a time and enters each batch last, which has the same effect.

**Events replace polling.** A leader waits at once for its followers, for other lanes and for messages. Pipelined calls poll
every 200 µs or more for that. Here the source of an event wakes the leader, with an empty datagram if it sleeps on its socket.
The first version forgot the new futex when the agent publishes a failure. A bound on simulated time found the 20 ms that this cost.
A subscription to a lane ends at its next signal, which can be an unrelated one just before the leader arms its futex. So the
leader checks its subscriptions again after arming. A test that interleaves the waits without any timer found that.

## Address space
A slice takes a whole slot, and a plan for 64 hosts has about 60 of them. Lane batches therefore have eight entries of their
own, up to 96 times as large as a rank's. With at most four batches in flight, one of eight is always free.

| Host | GB before | Now | Now, if any host has `ulimit -v` or `-f` |
|---|---|---|---|
| 16 ranks on 16 cores, alone | 20 | 49 | 20 |
| 64 ranks on 2 cores, among several | 10 | 123 | 13 |

The greatest size for every lane would suit sparse blocks, but a host of 128 cores could then map only a few dozen
communicators. Merging four ordinary entries would need no address space, but gives batches of only 8 MiB.

At first only the agent's own limits selected the small layout, and that broke three programs on two hosts: ranks with their own
`ulimit -v` of 8 GB, ranks under Valgrind, and 1,700 subgroups of two ranks, whose 85 GB each filled the agent's 128 TiB. Ranks now
report their limits, and a subgroup's lanes share a scale of 8. A short address space is recognised by the address of the
initial stack.

## Two builds on one host
One run on 64 machines failed after a drain, with wrong step numbers in its totals. The executable had been replaced during the
run, so the moved ranks were a build whose lane entries lay elsewhere. The control words had not moved, so the two builds
exchanged signals and read zeros from each other. Replacing the executable on one machine reproduced both symptoms. The protocol
version relies on someone increasing it, so the region now starts with a hash of its layout, which each rank checks.

## Lockstep
Microseconds for each rank and step of the replay, with 32 ranks on one core. Medians of three runs:

| Variant | µs | Context switches |
|---|---|---|
| Commit 04fb530, before the step loop | 6.3 to 6.5 | 1.0 |
| Commit 249f1bc | 7.3 to 7.4 | 1.0 |
| Turns, passed with a futex | 12.5 | 1.4 |
| **One yield, then the futex** | 6.3 | 1.0 |
| Two yields | 9.0 | 2.0 |
| Three yields | 11.0 | 3.0 |

We expected yields to fail, because the scheduler's order is not the rank order. But a rank that runs too early goes to sleep,
and its wake-up moves it in the queue. With one yield the only stable order is the rank order. With k yields, any order that
completes a turn in k passes is stable too. Long turns, and jobs on several hosts, never yield.

The tie did not hold elsewhere. On an idle machine, 1,000 steps of the finished loop took 0.285 s with 32 ranks, against 0.232 s for
04fb530 and 0.269 s for 249f1bc. With 128 ranks they took 0.718 s, against 0.595 and 0.681 s, and on other machines up to 1.35
times as long as 04fb530. So the target, no slower than that commit, is missed. A follower touches about twice the 104 cache lines
of 04fb530, on twice as many pages. Three remedies
alternated within one run, and none gained beyond the noise: prefetching a line of each stack page, the same for the code pages,
and kernel blocks of 8 events.

A memory trace shows what limits it. In one wake-up, a follower of 04fb530 touches 23 pages and 318 lines of code and data. A
follower of the loop touched 74 pages and 778 lines, about 20 of those pages for a snapshot, with only a quarter more
instructions. The replay's kernel and rules have 9 pages of code, the loop 6, and the engine 8; the stack has 8.

Separate runs differed by half on a loaded machine. So all variants ran at once on one core, and SIGSTOP let one at a time proceed for
50 ms. Median time of a step, relative to 04fb530:

| Variant | 32 ranks, four runs | 128 ranks, three runs |
|---|---|---|
| Commit 249f1bc | 1.18, 1.22, 1.22, 1.21 | 1.79, 1.65, 1.63 |
| The loop with turns | 1.23, 1.26, 1.32, 1.31 | 2.97, 2.77, 2.45 |
| Followers take the time from their leader, and free each request at its commit | 1.20, 1.25, 1.29, 1.27 | 2.52, 2.62, 2.21 |
| **And the loop's objects are prefetched together with the engine's** | 1.20, 1.25, 1.27, 1.24 | 2.43, 2.30, 1.90 |

With 128 ranks even 04fb530 took three times as long as on the idle machine, so that column shows the cost with cold caches.
The rest is spread over some twenty functions with a miss or two each. Removing it would take a second loop for lockstep.

## A costly operator
The loop's simulator ran the real step loop in virtual time: 64 hosts of two lanes, hops of 1.5 ms, and 64 elements that are all
touched. Milliseconds a step, and the time for which each lane's leader applied the operator:

| Operator | Variant | Step | Lane 0 (busiest host) | Lane 1 |
|---|---|---|---|---|
| 16 µs, one rank a lane | Lane 0 combines the lanes | 3.64 | 3.24 (3.56) | 1.10 |
| | **Lane 1 does** (the planner's choice) | 2.82 | 2.21 (2.52) | 2.11 |
| | And applications pause every 0.5 ms for the other batch | 2.73 | | |
| | The same, with priority for the older batch | 2.82 | | |
| 16 µs, in place | The leader polls after 16 applications | 3.73 | 3.21 (3.53) | 3.11 |
| | **After each** | 3.62 | | |
| | And applications pause | 3.62 | | |
| 32 µs, one rank a lane | Batches overlap from a window of 64 | 9.43 | 6.41 (7.04) | 2.11 |
| | **From 16, if they are costly** | 5.47 | 4.37 (5.00) | 4.15 |
| 32 µs, in place | From 64 | 11.51 | 8.44 (9.07) | 4.14 |
| | **From 16** | 7.84 | 6.31 (7.59) | 6.21 |
| 100 µs, in place | A window of 8, in one batch and in two | 44.7, 44.8 | | |

The two lanes are balanced, so dividing the network's applications among them was not built. Pausing gains at most 3%, and was
removed. With the slower operator the timeout kept the window at 32, where batches did not overlap, and the lanes took turns
being idle.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Turns and lane batches
A **lane batch** has one input and one prefix for each lane. It is planned and verified as if each lane were one rank, and it
has larger slots than other calls. Every rank still enters it, so it commits and fails like any batch.

For turns, each rank has a counter in shared memory, and publishes whose counter it waits for. Such a wait has the timeout
of a call, and ends when a failure is decided. The agent reads the same words, so it blames the rank that keeps the turn and
not those that wait for it. A follower sleeps only there, usually once for each batch.

The leader keeps executing its batches while it waits for its followers. It sleeps on its socket if a batch needs a message,
and the last follower or another lane then wakes it with an empty datagram. Otherwise it sleeps on a futex of its own.
