# Currencies, accounts and symbols that were compared only within one spelling

An independent model tester of trade input found these. One book netted two currencies or accounts, or one symbol had two books, with status 0.

| Case | Cause |
|---|---|
| Pence and pounds | `GBp` and `GBP` were compared without letter case |
| Currency not compared | A column, a price's sign, the opening cash and converted files each had their own state, or none |
| Netting across files | `Currency` and `Ccy`, or `Account ID` and `account_id`, were different properties |
| Symbol case ignored | `--symbol-case upper` did nothing for one uncompressed binary file |

## Fix
Each book has one currency and one owner, whichever column or sign states them. A sign takes precedence over a column,
which may have the account's currency. `$` and `¥` fit each currency that uses them. Trade files and manifests of version
4 store both. The option is refused for a stored input that it would change, because the ranks read that input as it is.

Comparing all owner columns by role would refuse a file with both `Account` and `Portfolio`, so each file contributes one,
and the others are still compared by name. The stored owner is a hash, which keeps the table's entries of fixed size.

Cost: 32 more bytes for each book, in a file and in each reader. Earlier binary files and closing files state no
currency, so nothing can be compared with them.

Tests: `BookPropertiesTest` and `ReplayInput.OpeningBooksHaveTheCurrencyOfTheirTrades`.
