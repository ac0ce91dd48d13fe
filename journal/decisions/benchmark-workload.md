# The benchmark's workload and its check

## Problem
`rankscan bench` must run dependent calls, compare every result with a sequential fold, and add almost nothing to a
call of 5 µs. It must also stay affordable at 4,096 ranks and 20,000 iterations, and MPI must run the same code.

## Options
Only the last was built. The costs of the others are estimates from its measurements.

| Option | Why not |
|---|---|
| Each rank folds all lower ranks | O(p² · iterations) applications: 4,096 times the work of one fold |
| Rank 0 folds everything afterwards | One core, while the others wait past the call timeout: about 20 s at 8 elements, 170 s at 64 |
| A few input variants with precomputed results, and `memcmp` in the loop | A stale value whose age is a multiple of the period passes, and each variant adds pages to touch |
| Telescoping inputs, A(r+1)·A(r)⁻¹, whose prefix has a closed form | Costs an inversion and an application in the timed loop, and is not a fold |
| Fold divided by iteration | A plain exclusive scan has no total, so no rank knows another's input without replaying all earlier iterations |
| **Fold divided by element** | Chosen |

Element i of the next input depends only on element i of the results. So rank i mod p can replay element i of the whole
job alone. Each rank adds the hashes of its results, keyed by rank, iteration and index, into one word. One all-reduce
compares the sum of those words with the sum that the folds predict.

Linear parts are signed permutation matrices. They do not commute, never overflow at any p, and never round in Q32.32,
so the rounding operator can be compared with a sequential fold too. The cost: the check says nothing about rounding
(the process tests cover that), and an operator kernel that is slower on large coefficients is measured at its best.

## Measured
Three runs on a shared machine (AMD EPYC, load average about 17), with the data in the cache.

| | 8 elements | 64 elements |
|---|---|---|
| Hash prefix and total, and update the input | 126 to 176 ns | 1,004 to 1,127 ns |
| One application of the operator, for scale | 53 to 69 ns | 415 to 470 ns |
| Fold of one element, 4,096 ranks, 1,000 iterations, after the loop | 133 ms | the same, on more ranks |

Recording a step with the time-stamp counter takes 12 ns, against 28 ns for reading `steady_clock`.

I expected the hash to be cheaper than an application. It costs two, because it is scalar and the operator is not. At
64 elements it is about 1 µs of every step, on both sides of a comparison, so it pulls ratios slightly towards 1.

Above 64 elements, hashing every call would cost as much as the copies that are being measured. So 64 spread elements
are checked in every call and all others in the last. The warm-up uses other inputs, so its outputs cannot pass for the
last call's. An error in an unsampled element of an earlier call is not detected.

`tests/unit/bench/workload_test.cpp` shows that the check fails for swapped operands, a stale result, and one flipped bit
in any byte, rank and iteration.

## Pitfalls
- The fold takes 2.7 s at 20,000 iterations (extrapolated), longer than the default timeout, and only 8 of 4,096 ranks
  run it. They make an all-reduce every 20 ms, so that the others do not time out.
- Open MPI's default scan is linear, and its low ranks never wait. In a loop, consecutive calls overlap. At 24 ranks and
  1 MiB it took 947 µs a call against rankscan's 1,306 (one run, shared machine), without any call being confirmed. The
  comparison keeps that row, and adds one with a barrier after each call.
- With other jobs on the machine, pinned ranks that have "a core each" do not. One such run had p50 7.8 µs and a mean
  of 34 µs; another, under thousands of competing processes, took 4.3 ms a call. The driver stores the load average.

## The generated events

Generated event i depends only on the seed, the book count and i. Books follow a Zipf distribution. In each step a
quarter of the partitions are empty and one in 16 has four times the mean load. A file's partitions are even.

| Event | Effect | Records | In 256 generated events |
|---|---|---|---|
| 0 trade | position += quantity; cash −= quantity × price; fees += fee | 1 | 232 |
| 1 financing | fees += position × rate | 0 | 8 |
| 2 dividend | cash += position × amount, or quantity × amount if it has a quantity | 1 | 4 |
| 3 split | position ×= ratio | 1 | 1 |
| 4 fee settlement | cash −= fees, then fees = 0 | 2 | 4 |
| 5 close-out | cash += position × price, then position = 0 | 2 | 7 |
