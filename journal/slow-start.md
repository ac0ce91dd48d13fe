# Slow start with hundreds of ranks on a core

## The problem

The replay of 4,096 ranks on 4 machines of 2 cores timed out once without a fault. The window is meant to add at most a
twelfth of the timeout to a round trip, which is 167 ms by default. A trace of 496 ranks on one core showed the window
doubling to 512 while its round trips already took 400 to 700 ms. Two measurements were biased:

- The latency was the single round trip in lockstep, which is the first of the epoch. It took 115 ms, against 28 ms for a
  call whose pages were mapped. The policy subtracts the latency, so the window appeared to cost nothing.
- A batch's time is read when it starts. The first overlapping batches of a larger window start when those of the smaller
  one end, so their round trip was too short by a factor of two to three. The window then grew up to fourfold.

## The change

The latency is now the shortest round trip without overlap, and a window of overlapping batches is measured for a second
round trip before it grows again. In the two models of `slow_start_test.cpp`, whose limit is 128 steps, the first bias
alone gave a window of 256, and the second alone 512.

The table has the longest interval between two batches in milliseconds, for alternating runs of 2,000 steps on a machine
with other load.

| Job | Before | After |
|---|---|---|
| 496 ranks on one core, timeout 2 s | 554, 792, 827, 1,073 | 369, 405, 552, 623 |
| 4,096 ranks on 8 cores, timeout 600 ms; before is version 0.2.0 | 268, 461, 471 | 275, 303, 347 |

The smaller windows of the second job cost time: 5.1 to 5.6 s instead of 4.6 to 4.9 s. With 256 ranks on 8 cores, where
the limit is far away, 10,000 steps took 0.76 to 0.86 s instead of 0.78 to 0.83 s.

## What remains

One of the three runs with 600 ms still timed out, outside the steps. In a trace of that job, the first call took 400 ms,
and the first batch of each length about 100 ms more than later ones. Every rank builds its lane's whole program for each
new length, which is quadratic in the ranks of a core, and page faults took 14% of the run. No window can avoid these costs.
