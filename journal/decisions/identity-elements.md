# Copying identities instead of combining them

## The problem

A rank's 37 events leave about 70% of 64 elements untouched, and the loop applied the operator to all of them. With an
operator of 1.6 µs, those applications were nearly the whole run. A program should gain from that without a change, but
a cheap operator, dense data and a function with a high cost for each invocation must not lose.

## Options

| Option | Verdict |
|---|---|
| Test for the identity inside `Operator::apply` | It misses whole-vector functions, C and Python, and prevents vectorization of cheap functions |
| Invoke the function for each run of other elements | Runs are not aligned to 64 bytes, as the contract promises, and Python would be called a dozen times for a vector |
| Gather the pairs, invoke once, scatter | Kept. It costs about 18 ns for each element of 128 bytes, which is four times the affine operator |
| A flag by which the user says that the operator is costly | Existing programs would not gain |
| A threshold on the measured time for an element | It takes a function with a fixed cost for a costly one |
| Time both methods, and keep the faster | Kept. After a selection that does not pay, the next comes so late that it costs 1/64 of the time |

Only the kept options were built. The others were rejected for the reasons given.

## Timing must not change bits

The choice differs between ranks and runs, so both methods must give the same bytes. They did not in three cases:

- The built-in logical operators turn 5 into 1, so their identity is not neutral. Built-in operators never select.
- A floating-point sum of whole numbers is exact by value, but −0.0 + 0.0 is +0.0. An operand with the bit pattern of a
  negative zero is combined, unless the operator declares its identity exact.
- The manual only said that the identity is rank 0's result, so a program may have passed any value. The first 16 identities
  on each side are still combined and compared. This catches an arbitrary value, but not one that is neutral for most operands.

identity·identity needs no declaration: the operator is pure, so one application shows whether it is the identity.

## Where the identity is trusted

The sample is not enough. A maximum with the placeholder 0 and a rare negative input, a modular sum with one unreduced input,
and an operator that refuses some operands all pass it, and their results then depend on the timing. Calls and the step loop
therefore copy over a single identity only with `has_exact_identity`, or after a proof: see [loop-placeholder-identity.md](../bugs/loop/loop-placeholder-identity.md).
Calls also check identity·identity in each combination, because an operator's context can change between two calls.

## Measurements

Nanoseconds for an element, applied directly and through `SelectiveCombiner`, as the least of ten alternating runs on a
loaded AMD EPYC. The percentage is the share of each vector that differs from the identity.

| Operator | Elements | 30% | 100% |
|---|---|---|---|
| A user's 64-bit sum | 64 | 0.3, 0.3 (+3%) | 0.3, 0.3 (+3%) |
| The affine map | 8 | 5.6, 5.8 | 5.5, 5.7 |
| | 64 | 4.9, 4.9 | 4.9, 5.0 |
| A 4x4 integer product | 64 | 14.9, 15.0 | 14.8, 14.9 |
| The same, and 50 dependent multiplications | 64 | 53.5, 23.0 | 53.7, 53.8 |
| 200 of them | 64 | 240, 41 | 243, 244 |
| 1,000 of them | 64 | 1,245, 138 | 1,239, 1,247 |
| | 1 | 1,245, 1,190 | 1,247, 1,270 |
| The affine map, and 3.6 µs for an invocation | 64 | 61.2, 62.1 | 61.8, 61.7 |

A vector of one element hardly gains at 1.2 µs, because each pair without an identity counts as a selection that did not pay.
