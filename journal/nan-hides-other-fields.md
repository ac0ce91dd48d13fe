# A NaN in one field disabled the comparison of the whole element

**Found by** an independent model tester of the client interfaces.

**Symptom.** A loop with a false `is_in_place` passed the default check, and `apply` got 2,000 wrong states. Its element had a price that was NaN until the first trade.

**Cause.** Any two elements that differed from themselves counted as equal. The checks of `is_exact` use the same function.

**Fix.** Two such structures must also have equal bytes, apart from padding and from a bit that can be the sign of a zero or a NaN. Requiring equal bits would refuse valid operators, because those signs depend on the grouping.

**Cost and limit.** Structures whose NaNs have different payloads now differ. The earlier rule remains for a type whose padding is unknown, and a field that the type's own `operator==` ignores is still ignored.

**Test.** `ElementComparison.ANanHidesNoDifferenceOfOtherFields`.
