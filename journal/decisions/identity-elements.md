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

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Identities are copied
| Operator | An element is copied if |
|---|---|
| With `.has_exact_identity = true` | Either operand is the identity; in a step loop, only for the predictions of an exact operator |
| Without it | Both operands are the identity, and one application has shown that their result is the identity too |
| Exact, in a step loop whose ranks share cores | Also if a rank's input is the identity, and an application has shown that it leaves the previous rank's input unchanged |
| In the verification of a step loop | Only if the previous rank had the same operands, and the function takes one element |
| Built-in, not element-wise, or without an identity | Never |

With the flag, the library still applies the operator to the first identities that it finds, and stops copying if one of them
changes the other operand. That is a sample, so it does not prove that the flag is right.

An element counts as the identity if it has the same bytes, apart from padding. Comparing costs more than a cheap
operator, so the library times both methods and uses the faster. A whole-vector function is still called once for
each 32 KiB of the vector, with the remaining elements next to each other.

These are the times for one element with `has_exact_identity`, in vectors of 64 elements of 128 bytes, on one core of an
AMD EPYC:

| One application | 30% of each vector differs from the identity | No identities |
|---|---|---|
| 15 ns | 15 ns | 15 ns |
| 54 ns | 23 ns | 54 ns |
| 240 ns | 41 ns | 244 ns |
| 1,240 ns | 138 ns | 1,247 ns |

### The test of `is_exact` in plain calls
Set `is_exact` only if (a·b)·c always equals a·(b·c). A step loop verifies or ignores each option of its
operator, but a plain call can only sample them, and a false one can give it a wrong result. If the element is a floating-point number, or an array or a plain
struct that may contain one and has `==`, each core tests the flag on one triple of operands in each call. That takes two
more applications, on at most 16 elements if the operator is element-wise. A difference fails the call on all ranks with
`kInvalidArgument`.

If the processor reports that an application has rounded, the core also compares other groupings of the operands that it
has. It spends at most 64 applications on that for each shape of call, and none if it has
measured more than 1 ms for one. Both tests combine only the values of adjacent ranks. They are samples, so passing them
does not prove that the flag is right. They find nothing in a chain, where each core has two operands; a chain combines
the inputs one by one.
