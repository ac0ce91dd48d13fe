# New checks of the reader refused valid files

**Found by** an independent model tester of the reader's fixes.

| Refused | Cause | Fix |
|---|---|---|
| A fitting amount beside a greater `Notional` | Only the greatest amount was kept | One of all amounts must fit |
| An opening file with `% of Account` or `Account name` | Any such name was the owner | The column has the name of the trades' column, or that of an identifier |
| Two netted accounts' dividends of March and June | The check had no dates | It is in `BookEventLog`. Financing passes on another day, a split or dividend after 14 days, since brokers may book one event on different days |
| An `Original trade ID` that holds an `Exec ID` | Only trade identifiers were compared | Execution identifiers are too, if no recent trade identifier equals it |
| The account `Stock Dividend Growth`; `10:1 for 100 shares`; the ratio `10-1` | They were read as a type, or as another ratio | Accounts are exempt, and whole numbers are parsed |
| A linked cancellation of a trade without a time | It preceded all times of its book | Only unlinked cancellations are compared |
| The CUSIP `37833100.0` | A data frame had added `.0` | It is removed |

The identifier `1e+06` under `--duplicates skip`, and equal trades `1.23457e+06` and `1.234571e+06` in two files, stay refused:
`%g` writes 1000001 and 1234571 like that, so accepting them would lose or repeat a trade.

Cost: a converted file stores no column name, so an opening file's `Portfolio` or `Account name` is compared only with CSV files.

Tests: `OpeningAgreementTest`, `BookEventTest`, `IdentifierTest` and `BookIdentityTest`.
