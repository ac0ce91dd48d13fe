# New checks of the reader missed similar files

**Found by** an independent model tester of the reader's fixes.

Each gave wrong books with status 0. The first was a regression.

| Accepted | Cause | Fix |
|---|---|---|
| The trade `1E+05` in two files | It counted as no identifier | It is read as `1e+05` is |
| `ACME Inc. 1-for-10` as a split of 10 | Any period disabled the comparison | Only the numbers beside "for" are parsed |
| A credit for a short position's dividend or close-out | Only magnitudes were compared | Signs are too, in columns whose purchases are negative |
| A price in cents beside a listed tax or an exchange rate | The tax was not subtracted, and a rate disabled the check | Both enter the comparison |
| A negative debit in a second file | Written signs did not carry over | They do |
| An overlap in `Trade ID` after a column `Match ID` | The first column was taken | `Trade ID` is preferred, and a file that only the other column identifies is refused beside it |
| An overlap of two days under `--row-order file` | The second file overwrote the first one's entry | Entries are kept by day and by file |
| Netted accounts' splits under two column names, and close-outs at two prices | The key had the column's name, and close-outs were exempt | Accounts are compared by value, and successive close-outs by price |
| `#` in an otherwise empty first column | Empty fields set no convention | A bare mark is compared with them |

Cost: each compared amount is a heap allocation, which was not timed.

Tests: `OpeningAgreementTest`, `BookEventTest`, `IdentifierTest`, `AmountSignTest` and `SkippedRowTest`. `KnownIssueInputTest` shows three
gaps that remain. The row `#B,buy,2,10` equals a valid one. A split in two converted files has no date there; a fix was not tried.
Nor was one for a description column that holds only `1.5 for 1` and is taken as the date, which a new test revealed.
