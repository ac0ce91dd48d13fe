# Exits of the amount check

An independent model tester of trade input found the first four; the manual stated the last as a limit. All had status 0.

| Case | How it showed | Cause |
|---|---|---|
| Bond at par | 5,000 at 100 with the amount 5,000 cost 500,000 | An amount that equals the quantity was taken for units |
| Comment read as a fee | `ticket 48213` explained a multiplier of 100 | Any digits under `COMM` or `TAX` widened the tolerance |
| Multiplier 1,000 | `$150,500` passed as 150.5 | Either decimal separator could fit |
| Dividend amount not checked | A placeholder price of 1 paid 500 for 24 | Only trades were compared |
| Small multiplier | Ratios of 0.5 and 1.5 passed | Everything within a factor of 1.9 was accepted |

## Fix
An amount must now be explained: it is within 5% after some of the row's fees, which must add up to the difference, and
its exchange rate. A ratio that is not round may also come from an unlisted charge of up to 50, from another currency that
the file names, or, below 0.1, from a column of charges. These thresholds are judgement. A column holds units only if it
equals the quantity at a price whose inverse is no round multiplier.

An amount such as `150,500` is checked under both separators, and the error is kept until the file has shown its own.
Using the parser's current separator would have made the result depend on which thread parsed the row.

## What remains
A dividend without a quantity is refused if its price is 1 or its total. A price in cents passes: 24 is both 500 × 4.8
cents and 5 × 4.8, and a conversion does not know the opening position. Refusing all such rows would refuse the manual's
own form of a dividend whenever the file has amounts. A replay of the CSV file now [compares the position](amount-of-a-position.md).

Cost: a total in another currency needs `--ignore-column` unless the file has a rate or names that currency. One existing
test had the total 7 for 7 units at 0.01, which is an option with a multiplier of 100; its price is now 0.013.

Tests: `AmountTest`.
