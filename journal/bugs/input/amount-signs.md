# The sign of an amount was not compared

An independent model tester of clients and connectors found this. The wrong books had status 0.

## Symptom
A dividend with the amount -24 on a short position was credited, and a `buy` with +1,000 among purchases with -1,000 was a
second purchase.

## Cause
The amount check read only magnitudes.

## Fix
`AmountSigns` learns one sign for each of purchases, sales, received dividends and paid dividends, for each column of a
file. `Debit` and `Credit` count as one column. A second sign is refused, and so is a combination that no convention has.
The combination is checked only when a sign is learned, so a chunk that is parsed in parallel gives the sequential result.
Sales whose charges may exceed their proceeds, and trades at a negative price, are not compared. Financing has one sign
for each book, so a book whose position changes its sign needs those amounts left empty. The first version took the size
check's tolerance of 0.5 for a charge, and so missed the reversal of a sale of 0.02; the tolerance is now relative.

Cost: a dividend without a quantity and with a negative amount is refused, although it is right for a short position. The
reader does not know the position, and the row may as well reverse a dividend of a long one. One sign for each book was
considered and not built, because it accepts a reversal whose dividend is in an earlier night.

A reversal still passes if its file has no other trade of its side, or has unsigned amounts: such a file equals a valid one.
`24,A,buy,8,3` is, byte for byte, an ordinary purchase with an unsigned amount. An earlier file of the input with the same header
does tell them apart, so its convention now carries over. Two sources with one header and different signs need their amounts aligned.

Tests: `AmountSignTest`; `KnownIssueInputTest.AReversalThatIsTheOnlyTradeOfItsSideIsAccepted` shows what remains.
