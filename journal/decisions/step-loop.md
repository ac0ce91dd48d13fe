# The speculative step loop

## Problem
On 64 machines a step of the night took 10 to 14 ms, because it waits for the slowest machine, and the raw message pattern
left at most 1.7x to gain. So a step has to start before its predecessor ends, although it depends on that one's result.
[night.md](night.md) has the measurements; this entry has the design.

## Where the carry is chained
The first design let the scan chain the carry, once for each lane. That saves two operator applications for each rank and
step. But every prefix then contains all earlier totals, so a misprediction discards all later steps, and a loop makes one
round trip for each change of the parameters. By our estimate from the measured call times (13 ms for one step, 22 ms for
32), that gives about 6x over lockstep at 10% changes, and 1x if every step changes.

**Chosen: prefixes and totals without the carry, and each rank chains it.** A step's scan then depends on its own parameters
alone, which gives two things:
- Only the steps whose own parameters were wrong are scanned again, as in Block-STM.
- The wrong totals still yield an estimate of the later carries, and so of the later parameters. This is a fixed-point
  iteration over the window, and one batch corrects many steps.

The price is those two applications, about 100 ns of the 4 µs that a rank spends on a step on one machine, by the operator's
microbenchmark. A rank also copies the results behind a misprediction to private memory, since the shared slots are reused.
That copy was 300 ns a step in a profile at 1% changes, and is the largest single cost of that row.

**The position limit is the best case of this scheme.** Fees do not change positions, so the estimates are exact and two scans
of a step always suffice, even if the parameters change in every step. `benchmarks/feedback_loop.cpp` is the worst case:
each change decides when the next one happens. Quote both.

## The prediction
The loop calls `get_parameters(step, latest estimated carry)`, instead of repeating the last parameters. It costs a second
call for each step, and predicts parameters that follow a schedule, such as the example's prices, for free. A predictor with
hysteresis was not built: it halves the rollbacks of one-step excursions, and doubles those of lasting changes.

## Exceptions
A failed call needs a recovery, which takes 100 ms or more, and a program could overflow in every mispredicted step. So the
loop wraps the user's operator in one that never throws. Its element is a block: a 64-byte header and one step's vector. An
exception sets a flag in the header, and counts only if that step is validated. The first design read that flag
from the total alone, which gave wrong results; [step-verdict.md](step-verdict.md) has its replacement.

`apply` fails on one rank, possibly while another rank fails in a later step of the same batch. Such a rank keeps making the
same calls as the others, raises a flag, and one all-reduce selects the first failure in sequential order. At first all
ranks' carry·prefix preceded any rank's `apply`. A test showed that an overflow in `apply` on rank 0, which names the event,
then lost to the anonymous one that rank 1 inherits. They are now ordered by rank.

The header costs 6% of the bytes at 8 books. It also carries the digest, the storage signals, the stop request and rank 0's
clock, so the engine needs no side channel, and the replay no longer pads its vector to four maps.

## The window
All ranks run the same policy on the same header totals. A rule from counts alone, such as three times the steps that a round
trip validates, was rejected by a model: at 10% changes it is near the optimum if a round trip costs 50 steps of work, and
three times slower than lockstep if it costs a tenth of one. So the policy uses time. It quadruples the window while at most
an eighth of the steps are discarded, and otherwise climbs to the least measured time for a validated step, over intervals of
8 batches. In the unit test's model it is within 1.25x of the best fixed window in 15 combinations of latency and change
rate.

| Mistake | How it showed | Fix |
|---|---|---|
| Two overlapping batches from a window of 64, whatever the discards | Windows 32 and 64 had batches of equal length, so the climb stopped at 32 when every step changed | Overlap only while few steps are discarded; the mean window became 127 to 213 |
| Trusting measured times alone | With unpredictable parameters on a loaded machine, noise kept the mean window at 3.0, and the run took 1.36x lockstep | An interval in which no speculated step was validated always shrinks the window |
| One threshold for growing and shrinking on time | A trace showed the window alternating between 512 and 256, with an idle batch at each shrink | Shrink at 1.5x the threshold |

**Wrong guess:** that planning each new batch length on every rank would dominate the start. It takes about 100 µs a length.
Lengths are still rounded to two significant bits, which bounds the plans at about 40.

## Recovery
A snapshot is taken every 50 ms of rank 0's clock, and completed by the digest sum in the same batch's header. A rank keeps
24, thinned so that the gaps grow with age. After a recovery the window restarts at 1, since its size may have caused the
timeout.

## Evidence
A seeded family of programs is compared with its sequential definition on real processes: 6 windows, 5 layouts, exceptions
that occur only under misprediction, real exceptions, and ranks killed inside each function. A deterministic simulation of
the speculation logic adds random windows, overlaps and restarts, 1,500 seeds in a second. It found three of three mutations,
by seed 8 at the latest. The protocol simulator runs batches, but not the loop, which needs a `Communicator`.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The window
The window is the same on all ranks. It starts at 1 and grows while predictions hold, or at once if there are no parameters: with a timeout of 8 s or more, the second window already has 8 steps for each of up to 64 hosts. On several hosts, a window of at least 128 steps, and of 8 for each of up to 64 hosts, has four
batches in flight, so that the other hosts keep working while one stalls. When predictions often fail, the loop
measures neighboring windows and keeps the fastest, down to lockstep. A window that you set does not adapt to
mispredictions. These limits apply to every window. A rank with up to 32 partitions has the memory of as many ranks.

| Limit | Value |
|---|---|
| Vectors in flight | 544 KiB, and 1,024 steps: 512 steps of 8 affine maps, or 64 steps of 64. In place, an eighth of those bytes for each partition of the largest lane, if that is more |
| The same in place, on several hosts | All of those bytes for each partition of the largest lane, up to 4,096 steps and an eighth of the loop: 2,048 steps of 64 maps in a lane of 32 |
| Memory of a rank | Those bytes in shared memory, or about ten times that in place on several hosts. With a rounding operator, also up to 128 KiB of states, or one state if that is more. A leader also keeps the results of later steps after a misprediction |
| Time of a window | Three eighths of the timeout, and 3 s. Two batches take at most an eighth of the timeout more than one step |
| Work of an automatic window, which a recovery repeats | About 0.6 s on the lane of rank 0, unless that leaves fewer than two steps for each of up to 64 hosts |
| Output of a window | 1.5 MiB on a rank, or 3 MiB with several hosts, plus that of one step |
| Carries that await `apply` | 4 MiB in a lane, or one carry if that is more. None with `has_uniform_parameters` |

A vector above about 1 MiB runs in lockstep, with ordinary calls. If your own rounding operator is a function of whole vectors, as in C and
Python, such a step takes up to 2·log₂ p + 3 calls instead of 2, so that the function always gets the whole vector.

The window follows the cost of earlier steps, and later steps may suddenly cost far more. A rank therefore stops calling
`step` once it has worked for a quarter of the timeout without a call, or has reached the output limit. It
catches up over the next calls, and the window shrinks. A sudden rise in the cost of the operator or of `get_parameters`
can still cause a timeout. The loop then recovers, and runs those steps with a smaller window, down to lockstep.

### Errors
| What throws | What the loop does |
|---|---|
| An exact operator | It runs the step **rank after rank**: rank 0's state is the carry, and each rank's state·input is the next rank's state. The step fails only if that chain throws too, whatever the window, the hosts and the plan. |
| A rounding operator | The step fails, because another order would give other bits. Neither the bits nor the failure depend on the window. |
| `step` on the identity, or `fold` | With an exact operator, `step` or an in-place `fold` runs rank after rank, and fails only if it also throws on the true state. Otherwise the step fails. |
| `get_parameters`, `step` on its state, or `apply` | The step fails. |

Running a step rank after rank takes about ten calls, and two more for each further range that throws. The loop warns if
that is frequent with `step`: test `is_prediction` before a check such as that of an overdraft.

The loop can discard an exception, but not a crash or an endless computation, so the functions must check
predicted arguments as they would check input. A lack of memory in `get_parameters` or the operator cannot be discarded,
because the other ranks would not have the same exception. The loop [continues in lockstep](../bugs/loop/lack-of-memory-in-a-prediction.md) instead.
