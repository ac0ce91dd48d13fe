# Ordinary columns were refused

An independent model tester of clients and connectors found this regression of the fixes in
[words-in-column-names.md](words-in-column-names.md).

## Symptom
Opening books with `Exchange` or `SH/PRN` = `SH`, `Day buy qty`, `Day sell qty`, `Buy commission` or `Long margin` were
refused as possibly short, and trades with their amount in both `Debit` and `Credit` as reversals.

## Cause
Any name with `BUY`, `SELL` or `LONG` was a flag, and `SH` was a side in any unknown column. Each amount column gave a sign.

## Fix
Columns of listings, of a period's trading and of a long position's charges are no flags. An amount that is both a debit
and a credit has no sign.

Three reported files stay refused, because each also has a reading with other books:

| File | Other reading | Way to the result |
|---|---|---|
| A dividend with only a `Timestamp`, later than the next row's `Execution time` | Both are in one zone, and the trade was booked late | `--time-column Timestamp`; the message now names both columns |
| No sides, and `Dividend` in a fund's name in only some rows | Those rows are the fund's dividends | `--ignore-column` |
| The remark `IOC remainder canceled` | The quantity is that of the whole order | Remove the mark, or `--ignore-column` |

Tests: `BooksFileTest.AnExchangeAUnitOrTheTradingOfADayMarksNoShortPosition`,
`AmountSignTest.AnAmountThatIsBothADebitAndACreditHasNoSign`, `ColumnRoleTest.TheOrderErrorNamesTheColumnThatReplacesAnEmptyTime`,
`ColumnRoleTest.AnAmbiguousRemarkIsRefusedUnlessItsColumnIsIgnored`.
