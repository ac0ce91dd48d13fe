# A NaN in one field disabled the comparison of the whole element

**Found by** an independent model tester of the client interfaces.

**Symptom.** A loop with a false `is_in_place` passed the default check, and `apply` got 2,000 wrong states. Its element had a price that was NaN until the first trade.

**Cause.** Any two elements that differed from themselves counted as equal. The checks of `is_exact` use the same function.

**Fix.** Two such structures must also have equal bytes, apart from padding and from a bit that can be the sign of a zero or a NaN. Requiring equal bits would refuse valid operators, because those signs depend on the grouping.

**Cost and limit.** Structures whose NaNs have different payloads now differ. The earlier rule remains for a type whose padding is unknown, and a field that the type's own `operator==` ignores is still ignored.

**Test.** `ElementComparison.ANanHidesNoDifferenceOfOtherFields`.

## The comparison of bytes refused a valid operator

An independent model tester of that fix had an exact operator refused, whose element had a NaN and an empty `std::optional`. The unused payload is neither padding nor a value. The tester also
suspected that bit 31 of an integer was ignored, and it was: 0 equalled `INT32_MIN`, and -1 equalled `INT32_MAX`.

Only `operator==` knows which bytes are values. It now compares two copies, in which one exponent bit is cleared wherever both have the last byte of a possible NaN. That preserves every difference. If the signs differ
there, the bit is restored once: a copy that then differs from itself has a real NaN there, whose sign is ignored. Exempting all types with a union would have been simpler, but would hide their other fields again.

**Cost and limit.** One allocation for each comparison beside a NaN. An `operator==` can see an integer near -1 or its maximum with one bit cleared, so it must not use such a sentinel's absence to index memory.

**Test.** `ElementComparison.BesideANanIgnoresAnEmptyOptionalButNotAnIntegersSign`.
