# A rank's working set, when 128 ranks share a core

## Problem
A replay step cost 26 to 33 µs a rank with 128 ranks a core, but 12 to 14 µs with 32 or 64. The yield barrier cost 4 to
6 µs throughout. The profile was flat: about twenty small functions with 0.5 to 1 µs each. A memory trace of one step
(Valgrind's lackey) showed 26 pages of code and about 20 of data for a rank that only copies 1 KiB in and out. Each
context switch empties the TLB, and at 128 ranks a core the ranks' lines and page tables no longer fit the last-level
cache. Going from 8 elements to 1 removed 70 cache lines and 5 µs, so a line costs about 70 ns there.

There are no hardware counters in these virtual machines. Unless stated, figures are mean ms of a replay step of 3,072
ranks on 24 cores, in alternating runs. Compilers ran on 8 other cores, and the machine's speed drifted, so only the
cells of one row compare.

## What was kept
| Change | Without | With |
|---|---|---|
| The code of a step in `.text.hot` (26 pages to 8); no `memcpy`, `memcmp`, `memset` or system call through the C library; snapshots allocated in advance | 3.77, 3.69 | 3.23, 3.24 |
| In-place programs: 16 lines of shared memory a rank instead of 64 | 3.23, 3.24 | 2.91, 2.82 |
| The lane's first rank leads, not the last to arrive | 2.97, 2.98 | 2.91, 2.82 |
| The three together, at 64 books | 5.25, 4.70 | 3.18, 3.26 |
| Discarding the AVX-512 state before a switch (medians of 7) | 2.31 | 2.18 |
| Prefetching the working set after a switch, on top of that (medians of 7) | 2.18 | 2.04 |
| A book's state kept in its map: two allocations fewer (4 runs, disturbed) | 2.34 to 2.92 | 2.47 to 3.05 |

The last row shows no gain. It stays because it is less code. The two rows before it are each within the noise of single
runs, and two shorter series found nothing for either alone. Together they won 10 of 11 alternating pairs, by 11 to 14%
in the median.

**In place.** Outputs had their own slots, and steps alternated between two entries, so a rank used four vectors of shared
memory. Now the leader stores each prefix over the rank's input. One extra copy of a vector that is in the first-level
cache replaces a miss. Two hazards needed rules, and the simulator finds the absence of either within 1,000 seeds:
- A rank that enters the next step with another stride would overwrite a neighbour's unread output. So there are two
  areas, and a change of stride switches between them.
- A deferred call's outputs are written at its commit, after the next input has taken the slot. They are staged first,
  unless the caller passed no outputs, as the replay does.

**A fixed leader.** With yields the ranks run in turn, so the last to arrive was a different process in each step, and
ran its program, its socket buffers and its cipher state from cold memory, with page faults the first time. A fixed
leader costs one more switch in a step. On 64 machines of 2 cores a step took 11.0 and 9.9 ms with the last arrival and
10.4 and 9.9 ms with the fixed leader; the release before took 11.9 and 11.3 ms. The gain is small, but long vectors
already had a fixed leader, so one rule replaced two. Commit `ee3897f` selects either at run time.

## What failed
- **Prefetching alone.** In a probe, 32 dependent misses on 32 pages cost 17 to 29 µs a rank, and 1 to 3 µs after
  prefetching them. In the replay it gained nothing at first (4.48 and 4.53 ms). The probe was limited by latency, and the
  replay by the number of lines. On 64 machines it gained nothing either (10.4, 9.9 without; 10.7, 10.2 with).
- **GCC deleted the prefetches.** It treats a function that only calls `__builtin_prefetch` as free of side effects. That
  voided one series of these measurements, and had silently disabled the executor's operand prefetch
  ([sliced-lanes.md](sliced-lanes.md)). An empty `asm volatile` keeps them.
- **No timeout on a follower's futex**, to save the clock's two pages and the timer: 2.75 against 2.86 ms, and no change on
  64 machines.
- **A long scheduler slice** (12 and 100 ms), on the guess that each switch reprograms a timer: the barrier probe did not
  move (134, 134 and 136 µs with yields at 32 processes a core).
- **Extra switches** were suspected too: 1.4 for each rank and step. A trace of the switches showed exactly one in normal
  steps. The rest came from the core balancer ([waiting.md](waiting.md)).

## What is left
A follower now touches about 100 lines of its own. The kernel's switch and return take about half of its time. The same
core ran a rank in 7 to 25 µs within a second, presumably as the hypervisor moved it between cache domains, and the
slowest core sets the step. At 64 elements a rank's input and its slot are 16 KiB, or 2 MiB a core, so the step is limited
by memory bandwidth. Folding directly into shared memory would halve that, but needs another API.

On 64 machines the ranks of a lane take 0.55 to 0.75 ms of a step, yet 64 ranks a machine are 2.3 ms slower than one
(9.8 against 7.5 ms). The rest is the slowest of 128 wake-ups of idle virtual processors. One lane a machine tied (9.7,
10.3 ms), and a tree, a radix-4 butterfly and unpinned ranks were slower (10.3 to 12.1 ms).
