# A step loop verifies its states instead of trusting its options

## The problem
Five options made the loop faster, and each gave a wrong stored result when it was false. Tests pinned three cases: errors of `apply` that cancel
inside a lane, an integer subtraction that was declared exact, and a parameter that differed on one rank in one step. Three separate guards
existed ([in place](../bugs/loop/loop-false-in-place-promise.md), [exactness](../bugs/loop/loop-false-exactness.md), [identities](../bugs/loop/loop-placeholder-identity.md)). The only
complete one made `is_in_place` slower than no promise, so the replay and the benchmarks turned it off with `in_place_check_interval = 128`.

Each guard compared a result with the operator, so the operator defined what was right, and a check cost what the option saved.

## The decision
**The sequential program defines the result, and the scan only predicts where each lane starts.** A lane walks from its predicted state to its last one
as the sequential program does. A sum of hashes then shows whether each lane started where the previous one ended; `docs/internals/algorithms.md` has the terms. In
place, the walk is `apply` itself, so the check needs no application. In the three-function form, it is the chain of applications that a leader made anyway, plus one.

A difference fails the loop. Running the batch again rank after rank was rejected, unbuilt. It needs a rollback of output and digests within an epoch, and
takes a call for each rank. A program with a false option would then succeed, thousands of times slower, instead of failing in its first test.

### What the prototype's sum did not cover
| Gap | Counterexample | Solution |
|---|---|---|
| Each leader computes its own carry | With a false `is_exact`, two leaders get different totals. The states telescope, and one leader returns a wrong result | Neighbors also compare their carries' hashes |
| A chained batch computes the carry between two slices twice | The second owner's comes from the summaries, in another parenthesisation | A pair of terms for that carry |
| Sparse state | With (index, value) alone, a lane that only reads a wrong value adds and subtracts the same term | The scan carries the last writer of each element: 1 or 2 bytes on the wire. In memory it reuses the table of positions; an array of its own would have lowered the longest sparse vector of 8-byte elements by a fifth |
| Steps that run rank after rank | Some lanes have applied the step already, with states from the scan, and `apply` must not run twice | Leaders keep their hashes, and sparse indices, until a step is verified. A sparse hash is a sum over elements, so a part of it can be replaced |
| Lanes had applied different numbers of steps at a batch's start | A lane of one rank deferred its last step, and a lane of several did not | It defers only if every lane has one rank |
| The verifying application copied identities too | A false `has_exact_identity` was then invisible | It omits an application only if the previous rank had the same two operands |
| `is_element_wise` of a whole-vector function | Gathering pairs relies on it | The verifying application gets whole vectors, unless the C++ function takes one element. Every C and Python operator is such a function |
| Equal values with different bytes | 0.0 and −0.0, NaNs, an empty `std::optional`. This is why a sum of hashes was [once rejected](../bugs/loop/loop-false-exactness.md) | The hasher clears each candidate byte whose clearing `operator==` does not notice. Without a union, candidates are only words that look like −0.0 or a NaN |

The sum needed 16 bytes of a block header that was full. Its flags became bits, and the output signal became 16 bits of KiB since the previous batch. A header of
two cache lines would have halved the window of 8 affine maps.

### Parameters
No check can replace a call of `get_parameters` that a rank does not make, and the option exists to omit those calls.

| Option | Result |
|---|---|
| Remove `has_uniform_parameters` | Rejected, unbuilt. With a position limit the replay's function reads every book, on 32 ranks of each core, and nothing would chain |
| Followers also evaluate it on the predicted carry | Rejected. It has the same cost, and still misses a difference for the true carry |
| **Rank 0's value counts, and all ranks compare the hash of the bytes that they use** | Chosen. A rank whose function differs only in a step that it does not evaluate uses rank 0's value, which is now the definition |

Bytes also replace `operator==` there, which may ignore a field that `apply` reads. A type with a pointer or a union has no comparable bytes, so the option has no
effect for it. In a dense chained batch, rank 0's state is the carry, so it repeats each owner's check. In a sparse one it lacks the carry. Such a loop
chains only if its function cannot depend on the rank: it has no captures, or `bind_constants` gives it constants whose bytes are compared. Comparing the bytes
of any closure was rejected, because without address randomisation equal pointers can refer to different values.

### Rounding operators
They have no sequential result, so the loop cannot verify them. It ignores their `has_exact_identity`, and up to 1 MiB their declared `is_element_wise`.

## Cost
CPU seconds of the whole job, on 4 cores of a loaded AMD EPYC, with `-O3`. Each cell has three runs, which alternated with the other version's. The
machine has no instruction counter. Applications are for each rank, step and element. `user_loop` has 64 matrices, and 128 ranks are 32 in each lane.

| `user_loop`, 128 ranks | Applications before | Now | Seconds before | Now |
|---|---|---|---|---|
| `--operator-cost 1000 --steps 300`: in place, with the old default checks | 2.005 | 0.085 | 7.52, 7.51, 7.62 | 1.03, 1.08, 1.03 |
| In place, with an interval of 128 and uniform parameters | 0.127 | 0.085 | 1.25, 1.23, 1.20 | 1.12, 1.04, 1.12 |
| Exact, with default options | 0.909 | 1.083 | 4.18, 4.25, 4.20 | 4.74, 4.81, 4.69 |
| With `has_exact_identity` | 0.703 | 0.898 | 3.42, 3.38, 3.44 | 4.02, 3.97, 3.98 |
| Rounding, with `has_exact_identity` | 1.133 | 1.951 | 5.02, 5.31, 5.40 | 7.60, 7.85, 6.65 |
| A cheap operator, `--steps 2000`: in place, with the old default checks | 2.086 | 0.086 | 5.02, 5.18, 4.89 | 2.20, 2.12, 2.16 |
| In place, with an interval of 128 | 0.125 | 0.086 | 2.17, 2.25, 2.21 | 2.19, 2.16, 2.07 |
| Exact, with default options | 2.017 | 2.046 | 4.56, 4.21, 4.40 | 4.39, 4.39, 4.65 |
| Rounding | 2.933 | 2.944 | 6.30, 5.80, 5.62 | 5.87, 5.82, 5.75 |

| `user_loop`, 4 ranks with a core each | Applications before | Now | Seconds before | Now |
|---|---|---|---|---|
| `--operator-cost 1000 --steps 3000`, exact | 2.451 | 3.451 | 2.53, 2.92, 2.71 | 3.95, 3.98, 3.77 |
| In place | 2.458 | 2.451 | 2.93, 2.97, 2.95 | 3.00, 2.91, 2.68 |
| A cheap operator, `--steps 20000`, exact | 2.748 | 3.748 | 1.54, 1.34, 1.40 | 1.97, 2.02, 1.70 |
| In place | 2.756 | 2.748 | 1.48, 1.56, 1.23 | 1.49, 1.62, 1.53 |

| `rankscan replay --generate`, with equal digests | Seconds before | Now |
|---|---|---|
| 128 ranks, 64 books, 47 million events in 10,000 steps: the night's 37 events for each rank | 2.86, 2.74, 2.85 | 2.87, 2.89, 2.73 |
| The same on 4 virtual nodes, with a position limit | 8.22, 8.89, 10.63 | 8.51, 8.66, 9.73 |
| 128 ranks, 4,096 books, 19 million events in 4,000 steps | 10.01, 10.23, 9.91 | 11.00, 11.27, 11.14 |
| The same on 4 virtual nodes | 13.69, 14.51, 12.77 | 14.77, 13.32, 13.05 |
| The same with a position limit, at a load average near 70 | 40.39, 47.71, 34.85 | 33.84, 56.47, 53.38 |
| 4 ranks, 8 books, 8 million events in 200,000 steps | 1.24, 1.34, 1.09 | 2.06, 1.73, 2.16 |

The night's shape costs nothing measurable: a lane hashes three vectors of 8 KiB in each step, and no longer applies the operator to one. The worst case is the
last row, a rank with its own core and ten events in a step. It pays 0.5 to 1 µs for each step; an earlier series had 1.14 to 1.27 s against 1.67 to 1.82. A profile gave 9% to the long hashes, and about
as much to the records and to the allocation of parameters. In an unchained sparse batch, every leader hashes each element of the total. None of that has been tuned, or measured on a cluster.

The change added 1,447 lines to the library, the bindings and the replay, and deleted 690, among them the three guards.

## What stays undecidable
- **Plain calls.** A black-box operator can differ for one triple of operands, so only the chain of the call's own inputs can show that a result is right. That takes
  one more application on each rank and a reduction after the scan, which exceed the promised bounds on applications and rounds. A reduction has no prefixes to compare at all.
  So `is_exact`, `has_exact_identity` and `is_element_wise` stay promises there, with samples as their only check.
- A rounding whole-vector function on more than 1 MiB: no call can give it the whole vector, so its `is_element_wise` has nothing to be compared with.
- Impure functions, and an operator that differs between ranks. A lambda without captures that reads a global rank number counts as impure.
- Without uniform parameters, an `operator==` that ignores a field which `fold` reads, in the three-function form. In place, `apply` gets the true value and shows the difference.
- A value mask that calls a value's bytes padding.
- The hash is not keyed, so it finds mistakes, not a program that is built to collide with it.

## Wrong guesses, and what the tests found
- The failure was meant to name the rank and the element, as the old check did. A sum knows only the step, and the states are gone by then.
- The first version made the simulator's sparse loops stop chaining, because their `get_parameters` has captures, and no test noticed. That showed only
  through two timeouts without a fault in the first 1,000 seeds with false options. Those had an older cause: the work budget reads the clock
  for every fourth step, and two such overshoots in a row exceeded the timeout. It now reads the clock for each step after a long period.
- Ten mutations each disable one part of the check. The simulator finds nine. None of 3,000 seeds finds the tenth, which omits the comparison of the leaders' carries, so it has a unit test.

**Later.** The sign of a zero now counts, and `bind_constants` is gone; see [the remaining wrong results](remaining-wrong-results-of-calls.md).

## A `step` whose operator rounds
Such a step could change its state differently from the identity, as with a fee above a position limit. Only the input reached the later partitions, and nothing noticed. An integer
operator that was merely not declared exact had the same defect, and that was the default.

| Option | Result |
|---|---|
| Verify bits unless the operator is declared to round | Rejected, unbuilt. The declaration would bring the defect back, and a rounding operator can pass a test whose values are exactly representable, and then fail in production |
| Compare what `step` leaves with the next partition's state | Rejected, unbuilt. That state is on another rank, and a hash cannot compare within a tolerance. Sending it costs a vector for each rank and step |
| A default tolerance | Rejected. The loop does not know an element's fields, nor which amount matters |
| **Refuse `step` without `is_exact` or `are_close`, and compare what it leaves with state·input** | Chosen. The check is local to a partition, so its outcome does not depend on the layout. It costs a third call of `step`, and one more application |

Both examples with a rounding operator needed a tolerance. The generated programs' rounding `step` had overwritten its state with garbage, which the three-function form allows; it now keeps the rule.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The hashes
With touched elements there is one term for each element that a lane reads or writes. Its position is the step, the index and the last lane
that has touched the element, which the scan computes beside the value. Without that lane, a wrong value that is only read would cancel itself.

A batch's header carries the sum of the steps that all ranks have applied, so verification adds no message. If it is not zero, one all-reduce of each
step's sum finds the first wrong step. A step that runs rank after rank has a term for each rank, and a lane that has applied it already compares its recorded hashes.

### The diagnosis, and the limits
Before it throws, the loop calls `on_start` and repeats the steps since its latest snapshot, without storing them. It then tests every
option on each partition's state and input. The error names the first counterexample, or only the step if there is none:

```
step 7: verification failed on partition 2: element 0: what step makes of the state differs from state * (what it makes ...
```

| Limit | Consequence |
|---|---|
| The check follows `step` or `apply` | With a false option, the functions can see wrong states of that step and of later ones. Only their own side effects keep those. |
| States are compared by their bytes, without padding | Equal states need equal bytes. So an exact operator must reduce a fraction, and add 0.0 to a product that can be −0.0. |
| If T has a union, or padding that the compiler cannot identify, a byte that its `operator==` ignores counts as unused | Compare all fields there, or a difference in one can go unnoticed. |
| A rounding operator has no sequential result to compare with | The loop relies on neither its `has_exact_identity` nor its `is_element_wise`. It checks a `step` with `are_close`, on each partition by itself, and takes the operator to be associative except for rounding. |
| The functions and the operator must be pure, and the operator the same on all ranks | That is not checked. |

### Uniform parameters
With `step` or `has_uniform_parameters`, the parameters of all ranks are by definition those that rank 0 gets. The other ranks of a lane call the function only when the value changes, no
core copies the carry for each step, and batches can be chained.

Values then count as equal only if their bytes are equal too, and all ranks compare a hash of the bytes that they use. A difference fails
the loop with `kMismatch`. This takes effect only if P is a trivially copyable type without a pointer or a union, a
`std::vector` of such a type, or a `std::string`.

In a chained batch of touched elements, rank 0 lacks the carry, and could not check the parameters. Such a loop
therefore chains only if it has no `get_parameters`, or if P is an empty type.
