# The replay's step

## Problem
In the nightly job a rank has about 37 events in a step, and shares its core with 127 other ranks. A barrier costs about
2 ms, which is 15 µs for each rank, and a rank starts each step with cold caches. The replay's own work has to be small
beside that.

All figures are from one 32-thread AMD EPYC virtual machine that **compilers and other jobs kept fully loaded**. Equal runs
differed by up to a factor of three, so only large differences mean anything.

## Decisions made without a measurement
- **The vector is the books and nothing else.** `AffineMap` has a spare 64-bit counter. Those of the first four maps
  carry the record count, the two halves of the previous step's digest, and the checkpoint signals. A ninth element would
  add 12% to every copy and message. The price is that fewer than four books are padded to four.
- **Events depend on their index alone; the load is in the partition.** Busy and idle ranks come from a rotating table
  of 16 weights. So the digest of generated input is the same for any rank count and step count, and the sequential
  reference needs to know neither.
- **Events are row operations.** One template applies an event to a map or to a state. A trade is three checked additions.
  The reference for `--verify` deliberately has its own switch statement.
- **Only touched books are reset and restored**, through a bit set.

## The kernel with warm caches
One process runs the parts of 4,096 ranks in turn. Nanoseconds for each rank and step, best of five:

| Version | Books | Fold | Replay and hash | Apply the total |
|---|---|---|---|---|
| first, with a loaded machine | 8 | 762 | 1,111 | 289 |
| first, with a loaded machine | 64 | 959 | 1,493 | 2,070 |
| reset by a copy, quieter machine (3 runs) | 8 | 436 to 443 | 787 to 802 | 144 to 153 |
| the same, with an event buffer (3 alternating runs) | 8 | 447 to 463 | 759 to 773 | 154 to 159 |

- `map = {}` compiled to `rep stos`, which had 20% of the fold's samples. Copying a constant removed it. The rest of the
  difference between the rows is the machine's load.
- **Wrong guess:** that generating the events once into a buffer would beat generating them twice. It changed nothing
  for the step, slowed the sequential replay from 17-19 to 20-21 ns an event, and would touch 14 more cache lines. Dropped.

## In the real step
128 ranks on one core have the same load as a core of the nightly job. The table gives the CPU time in the replay's own
functions, from `perf` samples, in µs for each rank and step (three runs), and the least of ten p50 step times in µs.
Each row includes the rows above it.

| Version | CPU, 8 books | CPU, 64 books | Step, 8 books | Step, 64 books |
|---|---|---|---|---|
| `rankscan bench`, for comparison | | | 821 | 1,151 |
| each rank applies the prefix and the total | 4.0, 6.3, 8.2 | 9.2, 9.6, 10.6 | 1,139 | 1,759 |
| record hashed as whole words | 4.5, 4.7, 9.4 | 9.5, 9.6, 11.0 | 1,308 | 1,765 |
| short path for an exact fee | 5.2, 5.8, 6.8 | 8.2, 9.1, 11.8 | 1,133 | 1,705 |
| **state as the scan's initial value** | 2.4, 3.3, 4.6 | 4.4, 5.0, 7.3 | 1,041 | 1,296 |

- **The initial value is the one clear gain.** Applying the total is nine 128-bit products for each book, and all 4,096
  ranks computed the same ones. Now rank 0 starts the scan from constant maps that yield the carried state, so each
  prefix's translation is the inherited state and its counter the absolute offset. It costs one more application, on
  rank 0. Other ranks copy the total only when they keep a snapshot.
- The hash change removes a store-forwarding stall that the profile showed, and the fee change most of the fee's
  multiplications. **Neither gain is visible in this noise.** They stay because they only remove work.

## Not reached
The goal was a few nanoseconds an event. With warm caches it was 12 ns for the fold and 21 ns for the replay, before the
last three changes. Vectorising the generator and the hash over a part is the next thing to try. A comparison with `bench`
at 4,096 ranks needs an idle machine. Two attempts ran into their time limits. A third, of 300 steps with every core busy
with other work, gave a mean step of 53 ms for the replay and 40 ms for `bench`, which measures mostly that other work.

The sequential reference took 64.6 s for 3 billion events (seed 1, 8 books, digest `d61f836dbc6e0fa3`), and equalled a run
of 20,000 steps on 4 ranks. It runs in the launcher after the ranks have exited, so no timeout applies to it.
