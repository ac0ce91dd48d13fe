# Comments and subtotals were data, and an accounting zero was none

**Found by** an independent model tester of the operator's tools. The first two gave wrong books with status 0.

| How it showed | Cause | Fix |
|---|---|---|
| The row `#2024-01-02,A,buy,20,1` was applied | Dates and sides are read without their punctuation | All rows begin with `#` or `//`, or none |
| Each account's `Total` in an opening file became a book | Only a grand total in the last row was tested | Any labelled row is compared with the sums of its account, its section and the file |
| ` $-   ` was refused | The dash was parsed as a number | It is 0 |

Skipping such rows was considered, but tickets and some brokers' symbols begin with `#`. For that reason a row that begins with the symbol `#A` is
refused only beside a book `A`; without one it equals a valid row. Requiring the mark on all symbols or none would refuse a
statement with `EURUSD` beside `#AAPL`, so no reader can tell the two.

Tests: `SkippedRowTest.ARowThatMayBeCommentedOutIsRefused` and `BooksFileTest`.
