# Two needless failures at the limits of a book's 128 bits

**Found by** an independent model tester of the replay's arithmetic, with a big-integer model. Neither gave a wrong result, and both
need amounts above 10²² in the book's currency.

| How it showed | Cause | Fix |
|---|---|---|
| A close-out, a dividend or a financing event failed with "overflow", although the new balance would fit | The kernel and the sequential reference checked position × price by itself | If that product overflows, `add_product_checked` adds it in two halves and a remainder |
| A closing file with a balance of exactly −2¹²⁷ units was neither an opening file nor replaceable | The parser accumulated the magnitude, which has no 128-bit value | It accumulates the negative value |

A 192-bit intermediate was the first plan, and is not needed. A product whose sum fits is below 2¹²⁸ in magnitude, so its half
fits, and terms of one sign cannot overflow before the last one. Quantities and prices still exclude −2⁶³, since they are negated.

Cost: the halves replace the branch that threw, so other events have the same two checks as before.

Tests: `RangeLimitTest` and `DecimalTest.ParsesTheWholeRangeOfABook`.
