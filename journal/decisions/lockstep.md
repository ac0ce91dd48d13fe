# What the ranks of a machine add to a lockstep step

## Problem
On 64 machines of 2 cores, a step of 4,096 ranks took 1.3 to 1.7 times the raw message pattern. The target was 1.15, with
a p99 within 1.5 times the pattern's.

## Where the time goes
All figures are from `fusion_benchmark --steps 1 --concurrency 1` with `--algorithm star`. With one rank a machine a step
took 6.9 ms, and the raw star 7.1 ms. So the library's messages cost nothing extra, and the 11.8 ms at 4,096 ranks came
from the ranks.

Waking 32 sleeping ranks and collecting their inputs took 0.75 ms on a typical machine and 1.1 ms on the slowest: 23 µs a
rank. The same lane takes 0.19 ms when its ranks only yield to each other. A step waits for the slowest of 128 lanes, on
virtual processors that lose up to 30% of their time to other tenants, so it grows by much more than the mean.

## Options
Separate launches of one configuration differed by 15% (6.6 and 8.8 ms with 64 ranks), which hid every effect. So the
variants alternated every 20 steps within one launch. Milliseconds, two launches of 2,000 steps; the raw star had a mean
of 8.0, a p50 of 7.3 and a p99 of 16.2.

| Variant | Mean | p50 | p99 |
|---|---|---|---|
| Ranks sleep on a futex | 10.3, 10.9 | 9.4, 10.1 | 26.0, 23.1 |
| Without a timer or a clock read | 10.8, 11.2 | 9.2, 10.2 | 52.3, 28.4 |
| And the network lane spins for the other lane | 9.8, 11.0 | 8.7, 10.3 | 20.5, 24.1 |
| And the root of the star spins | 10.2, 10.9 | 9.5, 9.8 | 22.8, 23.9 |
| All ranks of a lane keep yielding | 10.0, 9.2 | 7.9, 7.9 | 31.4, 26.3 |

One lane a machine, no pinning and `SCHED_BATCH` were within the noise between launches.

## The gain from yielding was an artefact
The last row looked like the answer, and commit 3d42bb4 built it: a lane of at least 16 ranks yields for up to 25 ms, unless
one yield takes so long that some process must have real work. It was then measured again on other machines, in blocks of
100 steps, two thirds of which yielded. The raw star had a mean of 7.3, a p50 of 6.9 and a p99 of 12.4.

| Variant | Mean | p50 | p99 |
|---|---|---|---|
| **Ranks sleep** | 11.4 | 10.5 | 22.6 |
| They yield, as built | 11.1 | 10.7 | 24.8 |
| They yield without that exception | 12.7 | 10.1 | 37.8 |

A lockstep replay of 1,200 steps took 11.4 and 13.5 ms a step with sleeping ranks, and 12.2 and 14.5 ms with yielding
ones, beside a raw star of 8.0 and 7.7 ms. In the first experiment the cores had been busy for only 200 ms in every second.
Our guess is that the hypervisor favours a processor that was idle before, and preempts one that never is. The yields were
removed. A variant that changes the load has to be measured at its sustained load.

## Result
The target is missed: a step of 4,096 ranks takes 1.3 to 1.75 times the raw star, and its p99 1.4 to 1.8 times. The slowest
machine's 1.1 ms of context switches alone make 1.15 times. Getting below that would take fewer processes on each core.

## Plain calls of release 0.4 against 0.3
Positions, early suspicion and the exchanges cost plain calls nothing measurable. These are medians of three alternating runs of `compare.py` on 32 idle cores, in µs for an exclusive scan with total.

| Ranks | Elements | 9d3dbe7 | b41038b4 |
|---|---|---|---|
| 24 | 8; 64 | 8.8; 29.9 | 8.6; 29.1 |
| 256 | 8; 64 | 65; 162 | 64; 159 |
| 4,096, deferred | 8; 64 | 1,126; 2,747 | 1,157; 2,903 |
