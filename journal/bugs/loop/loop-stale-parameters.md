# The step loop reused parameters that it had not checked

Three bugs had this cause. A fourth, in the Python comparison, is at the end.

| Found by | Symptom |
|---|---|
| An independent model tester of the loop | `operator==` ignored a field that only `apply` reads, as the manual allowed. Every `apply` got the value of step 0, and the digest was 0 instead of 79,200 |
| An independent model tester of the clients | In Python, `Decimal("2.50")` followed `Decimal("2.5")`, and the saved output had `2.5` twice |
| The review of [lanes](../../decisions/lane-leader.md) and of [chaining](../../decisions/chained-carry.md) | `get_parameters` differed on one rank in one step. That rank used an earlier step's value, and the loop succeeded |

## Cause
Three optimisations took equal parameters for interchangeable ones, on all ranks:

- `get_parameters` returned its candidate, an earlier object, if the new value was equal.
- A follower did not call `get_parameters` while its leader's values stayed equal, and never with the true carry.
- In a chained batch only one host had a step's true carry. The state log likewise kept one carry for a run of equal values.

## Fix
The leader publishes the true carry of each accepted step. Each rank calls `get_parameters` on it, passes that value to `apply`, and
compares it with the value that it folded with. A difference is a failure of that step on all ranks. Output stays in memory until all
ranks have passed that check, as it did for `is_in_place`, and the state log gets each step's carry. No batch is chained.

Leaders that disagree about a prediction put different steps into their next batch. That batch's signals still released output and
a snapshot, although one leader had not accepted those steps. It now releases neither.

A test of this fix also showed the sequence numbers 34 and 36 for one mismatch, because leaders and followers wait for different batches in flight. Such a
failure now has the number 0, like a step's exception. `ParametersThatDifferForOneCarryFailAllRanksAndStoreNothingWrong` compares the whole status.

The old behaviour remains for a program that promises `has_uniform_parameters`, as the replay does, and for a C or Python loop without
`get_parameters`. That promise cannot be checked for less than it saves: a rank's function may differ for exactly one pair of a step
and a carry, so each rank must evaluate it for each such pair.

## Options that were rejected, unbuilt
- **Also compare the bytes of the parameters.** It does nothing for a type that owns memory. Worse, the bytes of a disengaged
  `std::optional` differ between processes, so the leaders of a correct program would disagree.
- **Call `get_parameters` again only on the predicted carry.** That repairs a dependence on the step, but not on the carry.
- **Always compare the two values.** A NaN differs from itself. The comparison is omitted if the step was folded with the true carry,
  which is always so for such a value.

## Python's comparison
A constant structured array with padding failed with "differs from its own copy", because `tobytes()` includes padding that
`copy.deepcopy` leaves undefined. Arrays are now compared field by field, and `longdouble`, which has padding too, by value and sign.
Decimals are compared with their exponents, and complex numbers with the signs of their zeros, since `fold` can see those.

## Tests
`tests/process/loop/default_checks_test.cpp`, `test_padding_of_parameters_is_ignored` and `test_parameters_equal_only_their_own_copies`.
The loop simulator and the generated process tests run each program with the default checks too.

## Cost
Each rank calls `get_parameters` up to twice more for each step, and each leader copies the carry. [loop-false-in-place-promise.md](loop-false-in-place-promise.md)
has the times. The state log is larger, so it reaches its limit sooner, and a lost disk is then repaired by a second pass of all ranks.

## Parameters that do not equal themselves
An independent tester of the fix returned a `shared_ptr` to a cached table from `get_parameters`. Two calls with equal arguments could give unequal pointers, which used to cost only a second
scan, and now fails with `kMismatch`. The loop cannot tell that from a rank whose parameters really differ, so the failure stays. Such a program should compare the contents, or set
`has_uniform_parameters`; the changelog says so.
