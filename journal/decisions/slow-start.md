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

## The larger cause: a program for every rank

One of the three runs with 600 ms still timed out. A log of every batch on four real machines showed why. The first batch of
each new length took 0.4 to 0.9 s, against 0.02 to 0.2 s for the next one, and the host's anonymous memory grew by about
100 MB. Every rank built its lane's whole program, which is quadratic in the ranks of a core. The work budget took each stall
for a jump in cost and returned to lockstep, from where slow start met further new lengths. No window avoids that.

Only the leader executes the program. The others need their output slots, which an in-place program fixes, so they no longer
build it. Seconds for 5,000 steps of 4,096 ranks on 4 machines of 2 cores, alternating:

| Code | Steps | Start-up |
|---|---|---|
| 0.2.0 | 18.6, 13.4, 16.8 | 3.7, 2.3, 2.4 |
| With the corrected slow start | 17.1, 21.7, 13.2 | 2.7, 2.6, 2.5 |
| Also with the program on the leader only | 13.7, 12.9, 15.2 | 2.2, 2.2, 2.1 |

None of these nine runs timed out, so they do not show that the timeout is gone. On a slower cluster, 0.2.0 and the work
budget alone had each timed out in their one run.

The whole night on a third cluster of four machines, with the first two rows alternating:

| Code | Seconds | Longest gap between steps | Runs with a timeout |
|---|---|---|---|
| 0.2.0 | 46.9, 48.6, 46.6, 51.3 | 1.6, 2.3, 1.9, 2.0 s | 1 of 4 |
| Both changes | 46.3, 48.5, 50.5, 56.6 | 2.8, 0.5, 0.6, 0.5 s | **1 of 4**, within the last 600 steps |
| Also with one work period before the verdict | 43.5, 47.9, 54.9, 56.7, 52.5 | 0.8, 0.7, 0.5, 0.5, 0.6 s | 0 of 5 |

That timeout resembles the ones that [the simulator](loop-simulation.md) found at the end of a loop. It was not traced, and five
runs do not prove that it is gone.

## The cost

On one idle machine of 32 cores, the night of 4,096 ranks took 9.9, 10.5, 10.1 and 10.4 s with all changes to the loop, against
13.5, 10.0, 9.5 and 9.7 s for 0.2.0. The median is 3.6% slower. The mean window fell from about 400 to about 300, since 512
exceeds the time limit there and was reached only through the biases. Lockstep, 64 books and one rank a core did not change
beyond their noise.
