# Mistakes in the use of the C++ API

## Problem
Five mistakes that a new user makes compiled, and then gave a wrong value or a memory error. Each was reproduced with a
program of a few lines; `tests/process/collectives/misuse_test.cpp` keeps them.

| Mistake | Options | Choice |
|---|---|---|
| A temporary operator in a `start_` call | Refuse it at compile time; copy it into the request; share it | Share. Refusing misses a named operator that goes out of scope, and a copy allocates and copies captured tables in every call. Sharing costs one reference count |
| A temporary input, initial value or broadcast buffer | Copy it; refuse it | Refuse, unless the type is a borrowed range such as `std::span`. A hidden copy of up to 64 GiB is a surprise too |
| `get_total<double>()` of a call on `long` | Compare sizes; compare types | Types, through `std::type_info`. The sizes are equal in this very case |
| `on_idle` throws | Detach the call from its buffers; finish the wait first | Interrupt the call, finish the wait and rethrow. A leader applies the operator for its whole lane, so it cannot drop a call that the others may commit |
| `is_exact = true` for an operator that rounds | See below | Test associativity on real operands |

## A false `is_exact`
With 13 ranks and `--flat`, the circulant plan parenthesises the total differently on each rank, so a floating-point sum
that claimed to be exact gave several totals.

1. **Refuse the flag for floating-point types.** Wrong for a minimum, and for sums of whole numbers stored as doubles.
2. **Probe with made-up operands, or with x·x·x.** The first can leave the operator's domain. The second finds nothing
   for a commutative operator.
3. **Compare a hash of the total across ranks.** It changes the wire format, misses scans without a total, and fails
   correct programs whose elements have padding bytes.
4. **Compute the other parenthesisation of three adjacent operands** that a lane combines anyway, once in each step, for
   the first 16 elements. Chosen. Another plan could have computed that value, so a correct operator always passes. The
   check precedes `kPrepare`, so the failure is agreed, and the example fails in its first call that rounds.

Its limits: it samples, so a call can pass although other operands rounded. It needs `==`, since bytes may be padding. It
runs only for types that can hold floating-point numbers, because its two applications would otherwise burden every
integer operator; a type-erased operator can ask for it through `OperatorView::is_equal`. No complete check is cheap: it
would need the value of every parenthesisation that some plan uses.

### One triple was too few
Most triples of a floating-point sum agree. The check missed the example on 14 of 18 layouts with default plans, and the test
passed only because it named the circulant plan. Eight checks a step found nothing more in the star: all triples
(prefix, x, next x) of its sequential fold happen to agree.

- Repeating operands, as in (a·b)·b, would work in every plan. But an operator may assert that its operands are adjacent.
- The processor's inexact flag alone is no proof: the greatest gap between timestamps rounds, and is associative.
- Chosen: the flag only triggers a search. The lane compares the result with the right fold of all the operands that it
  came from, and checks each triple of that fold. A budget of 64 applications for each shape bounds the cost for a correct
  operator that rounds, and one that never rounds still pays two.

The example is now found on all 18 layouts. Of 30 calls with one random element on 13 ranks, these many failed at once:

| Layout, on 2 cores | Before | After |
|---|---|---|
| One lane, or `--flat` | 10 | 26 |
| Two lanes, or 2 hosts | 18 | 30 |
| 3 or 4 hosts | 22 | 30 |
| 7 hosts | 7 | 27 |

A forced Sklansky tree still misses the example (and finds 30 of 30).

Vectors of 300,000 elements were still missed on 2 to 12 hosts, where the default is a chain of lanes. A lane there computes
a·b and b·c, and nests neither. It now compares such a pair too, and keeps one segment's operands while others are in flight.
Every long scan that then passed, on 13 layouts, equalled the sequential fold. A long all-reduce that joins the chains of
two hosts still passes; all its ranks get one total.
