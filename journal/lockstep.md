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
| **All ranks of a lane keep yielding** | 10.0, 9.2 | 7.9, 7.9 | 31.4, 26.3 |

One lane a machine, no pinning and `SCHED_BATCH` were within the noise between launches.

[waiting.md](waiting.md) had concluded that yields are wasted while the leader waits for the network, and that spinning
makes these machines slower. That measured a spinning leader whose ranks still slept, which pays for the busy core and
keeps the expensive wake-ups.

## Choice
A lane of at least 16 ranks with a core of its own yields through a step of at most 16 KiB, for up to 16 hops or 25 ms.
A rank goes to sleep as soon as one yield takes much longer than a round of context switches: some process then has real
work, and a fair scheduler would give most of the core to the yielding ranks. The price is that a lockstep job uses its
cores fully while it waits.
