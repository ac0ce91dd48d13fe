# Yields beside busy processes made jobs 100 times slower

**Found by** `ChainedLoop.StepsWhosePartialResultsThrowRunRankAfterRank` with 23 ranks, which takes 0.4 s. In full runs of CI it took 0.5, 7, 15 and 32 s, and once it was killed after 60 s.
The first guess was a hang. Shell loops on the job's four cores reproduced every one of these times.

## Causes
A yield to a busy process loses a time slice, and one rank's loss delays all ranks.

1. A leader slept for 100 ms after seven slow yields, and then needed seven more. With ten leaders, one of them was nearly always yielding. The gap that starts a new series
   also included the yield itself, so yields of over 20 ms never formed a series.
2. A rank that is bound to a core yielded up to three times in each wait, whatever those yields cost. Jobs with `--cores 1` all bind to the first core, so two tests can meet there.
3. A leader with migrated ranks yielded after each poll, even if its own core was busy too.

## Fix
One slow yield after a sleep period renews it, with twice the length, up to 0.8 s. The yields of causes 2 and 3 follow the same policy in lanes of up to 18 ranks. 64 fast yields in a row end a series.

Seconds on four cores that compilers shared, at `-O1`:

| Test | Busy processes | Before | After |
|---|---|---|---|
| The chained loop: 0.4 s alone | 4 | 3.0 to 6.2 | 1.7 to 2.0 |
| | 12 | 20 to 31 | 7.2, and 5.5 without any spinning |
| `LoopProperty.Mispredictions…/one_host`: 0.2 s alone | 4 | 25 | 1.1 to 1.5 |
| `OperatorFailure.OverflowsOfPartialResults…/one_host`: 0.2 s alone | 4 | 11 | 0.5 to 0.7 |
| | 12 | 34, with causes 1 and 2 fixed | 2.4 |

`rankscan bench -n 32` on those cores is unchanged: a p50 of 38 to 41 µs before and 38 to 39 after, and beside one busy process a mean of 127 and 118 to 129 µs.

## Options that lost
- **Renewing the period without doubling it:** 9.3 s instead of 7 for the chained loop.
- **Timing every yield:** the p50 of 32 ranks rose from 41 to 43 to 48 µs. Now one yield in 16 is timed while they are fast.
- **A series of seven for bound ranks too.** They then slept before the agent had moved their lane. Beside one busy process the mean fell from 120 to 84 µs, but the p99 rose from 0.27 to 4 ms.
- **No spinning of bound leaders** would more than halve the time of long vectors beside busy processes (20 s to 8.7 s). Those leaders never yield, so they have no measure of contention.

## On idle cores
Five alternating runs on 32 idle cores, before and after. They are medians in µs for an exclusive scan with total of 8 elements.

| Ranks | 24 | 64 | 256 | 512 | 4,096 | 24 over sockets | 64 on 8 virtual nodes |
|---|---|---|---|---|---|---|---|
| Before | 8.5 | 25.2 | 67.7 | 140 | 1,382 | 131 | 158 |
| After | 8.5 | 21.1 | 69.4 | 143 | 1,350 | 128 | 157 |

A replay of 600 million trades on 8 virtual nodes took 1.36 s in both with 256 ranks. With 4,096 it took 2.71 s instead of 2.62, which other changes between the two commits may have caused.
