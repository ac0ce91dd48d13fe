# Opening books of another account were accepted

**Found by** independent model testers of the reader's fixes. The wrong books had status 0.

| How it showed | Cause | Fix |
|---|---|---|
| `Client no` and `Group account number` were not compared. Two values of `Client no` in one trade file were netted | Lists of whole names, and of words that matched anywhere | A name identifies an owner by its last noun, which a word such as `no` or `code` may follow |
| An equal `Account manager` hid another `Account code`, and an equal `Account` another `Subaccount` | One column of each file was compared | The [row table](converted-files-lost-their-checks.md) has all account columns, and each is compared with the one of its name |

A column that only describes an owner counts only if no identifier is compared, because an account's manager may change overnight.

The first attempt compared an opening file's `Client no` with the trades' `Account` although the trades had a `Client no` too, which would have
refused valid files. It also let `Portfolio` displace `Account name`, which was then compared with nothing.

Cost: `Client no` in one file and `Account` in another are refused if they differ, as `Client ID` already was. A converted input stores the text of its accounts.

Tests: `OpeningAgreementTest.AnyNumberOfAnAccountOrAClientIsTheOwner`, `AnEqualColumnHidesNoOtherAccount`,
`ASecondAccountColumnOfTheTradesIsComparedByItsName`, and `RowTableTest.EveryAccountColumnIsComparedAcrossConvertedFiles`.

## Regressions that a later tester found

| How it showed | Cause | Fix |
|---|---|---|
| Trades with `Account` and `Account #` were refused with any opening file | Names were matched without punctuation, so the file was compared with itself | An exact name has priority, and punctuation counts if it distinguishes two columns or is `%` |
| An equal `Portfolio` hid another `Account holder`, with status 0 | A portfolio counted as an identifier of the owner | It does so only for descriptions of the portfolio. `Fund` and `Book` are always compared |
| A changed `Account status`, and the trades' `N/A`, were refused | Both counted as accounts | Neither is compared as a further column, and nor is a manager |

Tests: `PunctuationMayDistinguishTwoAccountColumns`, `AnEqualPortfolioHidesNoOtherOwner` and `NeitherAStatusNorAPlaceholderNamesAnAccount`.

An independent model tester of consecutive nights then found that the trades' portfolio `NA` and client `Nan` matched any opening file, with status 0. The fix for `N/A` had cleared
every null value. It now uses `is_absent_name`, which keeps possible names. Test: `OpeningAgreementTest.ANameThatResemblesAPlaceholderIsCompared`.

## Roles instead of names

Only one pair of columns with different names was compared, so an equal `Portfolio` hid `Client ID` 7 and `Client no` 8, also between two trade files. And the exemption
of descriptions had narrowed the manual's promise: two brokers may each have an account 1, with different holders.

`SymbolTable::check_owner_roles` now runs after each file, and compares all columns with one noun, whatever their suffix or synonym. The exemption and its special cases
are gone; only a status, a manager and a measure such as a weight are not compared with the opening file. Comparing all identifiers with one another was considered, but a
client's number differs from that of the account. `Client` Kim beside `Client no` 7 is accepted, since a name cannot contradict a number.

Cost: an account whose name or holder changes overnight needs the new value in the opening file. Two numberings of one client need `--ignore-column`.

Tests: `ColumnsWithOneRoleAreComparedWhateverTheirNames`, `TwoTradeFilesHaveOneClientUnderTwoColumnNames` and `AnEqualAccountNumberHidesNoOtherHolder`.
