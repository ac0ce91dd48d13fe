# Predicting after a misprediction, and the window that goes with it

## Problem
With `feedback_loop` at 10%, a batch validated 4.7 steps, where one round trip for each change would validate up to 10. With a
position limit that changes in every step, a fixed window of 1,024 took 4.8 s on 64 machines, and the automatic window 11.9 s
(5,000 steps, scaled to 20,000).

## The predictor
After a misprediction the loop chained the totals of the discarded scans, and predicted later steps from those estimates. They
are exact for a position limit. Under true feedback each estimated change is one that never happens, so it costs a round trip
just like a real one.

| Predictor | Batches for 3,000 steps with 300 changes | A position limit that changes in every step |
|---|---|---|
| Chain the discarded totals | 617 to 632 | Two scans for each step |
| Omit them | not run by itself | A round trip for each step, by construction |
| **Score both, and use the better** | 383 | Two scans for each step |

A score from all predictions would be dominated by steps on which both agree. So after a misprediction the leader looks for the
first step on which they disagree, and scores only that one when its true parameters are known. One comparison is open at a time,
which bounds its cost. The score is a function of agreed totals, so all leaders switch in the same batch.

On 64 machines the night at 10% took 70 s before, and 56 s with lane leaders and the old predictor (1,000 steps, one run each).
With the score it took 35 s on the next cluster. [costly-night.md](costly-night.md) has the alternating runs.

## Scanning every variant: modelled, not built
If the parameters have few values, a batch could scan each step under all of them. A model with a round trip of 11.7 ms and 0.11
ms for each further vector gives these nights, at 10% changes and with the best window for each policy:

| Workload | Omit | Chain | All variants | Every change of one flag |
|---|---|---|---|---|
| Unbounded values, as `feedback_loop` | 31 s | 48 s | impossible | |
| Three values | 30 s | 36 s | 8.4 s | |
| Eight flags that depend on each other | 32 s | 48 s | 256 variants | 42 s |
| Eight independent thresholds with weak feedback | 35 s | 4.4 to 5.3 s | 5.3 s | 33 s |
| The same with strong feedback | 34 to 35 s | 11 to 13 s | 5.3 s | 31 s |

It gains 3.5x for a parameter with three values. The last two rows need only two variants because each element depends on its own
flag alone, and the loop cannot know that: parameters are opaque, and have only `==`. Without that knowledge the replay has
2^books values. A step's lane blocks, a follower's parameters and the chained carry would all need a variant as a second key. That
is a large change to the code that must never give a wrong result, for a case that neither the replay nor the examples have.

## The window
The model is that of the unit test with drifting, heavy-tailed noise: a round trip of 12 ms, 0.03 or 0.2 ms a step, 20,000 steps
and 30 seeds. Figures are the time relative to the best fixed window.

| Change | 1% changes | 10% | 50% |
|---|---|---|---|
| Before | 1.11, 1.07 | 1.17, 1.09 | 1.17, 1.13 |
| Omit the longest quarter of the round trips; average the validated steps over 8 intervals | 1.12, 1.03 | 1.07, 1.04 | 1.07, 1.05 |
| Also stop growing into a window that was measured as slower | 1.14, 1.04 | 1.08, 1.05 | 1.07, 1.05 |

The second change is for fast networks, where the first alone was 1.27 times slower than the best window at 1%.

A window that two batches validate in spite of several changes now doubles at once. With a limit that changes in every step, 5,000
steps took 56 batches instead of 81 to 114. A first version did that for any validated window of 8 or more, and overshot at 1%
(1.29 against 1.16 in a run of 2,000 steps).

After a recovery, one lockstep batch tells all ranks whether the window has caused the timeout. If not, the window returns to the
snapshot's mean window.

## What failed
- **Growing 16 times instead of 4** while the parameters have never changed. It would save about two round trips of a night, but
  overshot at 1% changes: 1.33 to 1.39 against 1.15 in runs of 2,000 steps.
- **Four batches in flight** instead of two. On 64 machines, 8 books took 2.09 and 2.34 s against 2.14 and 1.98, and 64 books 4.97
  against 4.72. Only a costly operator in place gained, by 11 to 13%. One simulated run in 700 then recovered without a fault,
  probably because the work periods of four batches add up.
- **A window of 2,048** for 8 books: 2.10, 2.16 and 1.93 s against 2.24, 2.09 and 2.03. With 512 instead of 256 for 64 books: 4.97,
  4.36 and 5.30 against 4.74, 4.88 and 4.90. Longer batches leave the cache, and touch new pages.
