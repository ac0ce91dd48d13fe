# Choosing plans by measurement, caching them, and bounding their applications

## Problem
The calibration at start-up gave 155 to 279 µs a message and 1 to 11 ns a byte in launches on one cluster, so the planner
chose 2 rounds in some launches and 3 in others. The model also charges the star's centre for 126 messages in sequence, although
it receives most of them while it waits for the slowest host.

## Measurements
64 machines, 1 KiB, deferred. The plans took six turns of 25 calls within one launch. Mean ms:

| Plan | 64 ranks | 4,096 ranks |
|---|---|---|
| Raw butterfly; raw star, just before | 8.3; 7.2 | 8.0; 7.3 |
| Butterfly, radix 8, timed twice | 7.5, 8.4 | 12.1, 10.2 |
| Butterfly, radix 4 | 9.1 | 11.2 |
| Tree, radix 8; radix 16 | 8.8; 8.6 | 11.4; 11.3 |
| Circulant, radix 8 | 7.9 | 10.6 |
| **Star** | 7.0 | 9.6 |

One plan differs from itself by up to 19% over 150 calls. Half an hour later, the star and the butterfly tied (12.1 and
12.2 ms, with p99 values of 22 and 28), and the raw patterns took 7.1 to 8.6. So the star gains 0 to 15%, and no constant
in the model would be right for long. With one rank a machine the library equals the raw pattern. With 64 it is at 1.3 to
1.6 times, whatever the plan: the rest is the time to schedule those ranks.

## The first decision: a tuner
A repeated call times up to four plans in turns of 6 calls, and drops the one with the greatest median every 144 calls.

- Only rank 0 decides. Its proposal travels in the field that agrees the operator's cost, as a minimum, so it costs no
  message, and the rules for faults in a calibrating step cover it. The simulator runs it with a short schedule.
- It times the interval between the ends of calls. The time inside a call would depend on rank 0's role, which is the
  star's centre.
- It is off above 128 hosts, where a first message on a path can be delayed by seconds.

In the later launch it tried the butterflies of radix 8 and 4, the star and the circulant graph, and kept the star. Its 640
calls, trials included, took 12.1 ms each. Its value is that it removes a bad choice; between equals it picks at random.

## The second decision: no tuner
No measurement showed that the tuner removed a bad choice. In the only launch that ran it, its calls took 12.1 ms, the star
12.1 and the butterfly 12.2. The best plan gains 0 to 15%, and one plan differs from itself by up to 19% over 150 calls,
which is more calls than a stage gave a candidate. The step loop's overlapping batches and jobs of over 128 hosts never used
it. It cost a state machine that all ranks had to run alike, and a job's rounds changed at its 65th call. So it was deleted,
without a new measurement. It had no option; `--algorithm star` selects the plan that it tended to keep.

## The plan cache
With 64 entries and least-recently-used eviction, a cycle of 65 lengths missed on every call. More entries would only move
that cliff. Lengths below 64 KiB are now rounded up to three significant bits and share an entry, with its calibration, and
eviction is random. On 8 ranks, in µs a call, three alternating runs of two measurements each:

| | 64 lengths | 65 lengths |
|---|---|---|
| Before | 2.5 to 3.1 | 6.7 to 7.5 |
| After | 2.5 to 3.4 | 2.8 to 4.3 |

A miss costs a rank 12 µs to choose and 7 µs to build at 4,096 ranks on 64 hosts, and 30 µs in all on 1,000 hosts. The
worst measured case is 0.8 ms, for a rounding operator on 4,096 flat ranks.

## The application bound
On a 20 ms link the planner gave one of 100 flat ranks 98 applications, to save a round. It now keeps to 2n + (q + 1)².
A bound linear in q would exclude the star at 4,096 ranks. At first rounding operators had the same bound. That excluded
the tree on 1,000 hosts (211 applications), and left a butterfly with several times its messages, so they get twice as many.
