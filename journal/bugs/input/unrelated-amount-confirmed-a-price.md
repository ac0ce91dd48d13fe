# An unrelated amount confirmed a price in cents

**Found by** an independent model tester of the reader's fixes. The wrong books had status 0.

A dividend of 4.8 on 500 units had the amount 24, but passed because `Total cash` was 2,500. Any amount within a factor of 1.9 sufficed.

If one amount is a hundredth of position × price, another must now be within 1.5% of that product, after the listed charges.
Cost: an amount of exactly 1% beside a payment that is net of an unlisted tax needs `--ignore-column`.
A later tester found that this refused a second currency at the rate 100, so the factor 1.9 still suffices in a file that names another currency
(`OpeningAgreementTest.ASecondCurrencyMayHaveTheRate100BesideANetAmount`).

With `Total cash` = 2,400 the row equals a valid one with a charge of 1%, so no reader can tell. An unrelated amount also still hides an error other
than a factor of 100: that row equals a valid one with a net payment beside a notional, and
[requiring one particular amount to fit](valid-files-that-new-checks-refused.md) refused such files.

Tests: `OpeningAgreementTest.OnlyAnExactAmountOutweighsOneThatShowsAPriceInCents`; `KnownIssueAmbiguousRow` shows what remains.
