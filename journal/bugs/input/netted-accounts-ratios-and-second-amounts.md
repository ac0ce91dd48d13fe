# Relaxed checks of netted accounts, ratios and second amounts accepted wrong files

**Found by** two independent model testers of the reader's fixes. All but the two overlaps were regressions of
[the previous fix](valid-files-that-new-checks-refused.md).

| Wrong books with status 0 | Cause | Fix |
|---|---|---|
| Two netted accounts' financing at 00:05 and 22:00 | Only a distance below 18 hours was refused | An equal date is too |
| A second account's dividend one day later, in file order | A later dividend had replaced the entry | The 14 days on each side are looked up, under each reading of the date |
| Another account in an opening file's `Account code` | The list of names was too short | Any account column counts, except names, percentages and other attributes |
| `CA-2031-1-for-10` or `(1) for (10)` as a split of 10 | Any joined numbers counted as a date | Only three do, and more punctuation is skipped |
| A missing opening position beside `Amount per share` | One fitting amount sufficed | An amount near the price is ignored beside a greater one, and all others must fit position 0 |
| One split in two files, under `Exec ID` and `Trade ID` | Any two identifiers distinguished rows | They must be in columns of one name |
| One dividend in two files, with and without its quantity | The key had the quantity | A dividend without one matches any quantity |

| Needless refusal | Fix |
|---|---|
| Two trades with the identifier `2E+12` | From the exponent 11 on it is a spreadsheet's rounding, and no identifier |
| `received 900 for 100 held` as a split of 10 | After "received", the number may be that of the additional units |
| An opening file's `Account manager` or `Account group`, after the fix above | They count as attributes |
| `#` among tickets such as `#1` | A bare mark is compared only with unmarked fields |
| A tax in the amount's currency | It is also converted with the amount |

Letting an empty `Portfolio` name no other account was tried and undone. The next tester netted an account with its subaccount, and a split that both
listed applied twice. Such a file is refused again.

Costs: two different events of equal values and time, in files whose identifier columns have different names, need `--duplicates keep`.
The further lookups were not timed. The peak resident memory of a replay on one rank was 289,708 to 316,716 KiB for 1 million dividends with one
amount, and 470,040 to 488,284 KiB for 3 million, in three runs each. The medians differ by 88 bytes for each row.

Tests: `BookEventTest`, `IdentifierTest`, `SkippedRowTest` and `OpeningAgreementTest`.

## What remains

`KnownIssueAmbiguousRow` shows these.

- An exchange rate for 100 units is refused, since the row equals one with a price in cents.
- A dividend on one unit beside a greater amount is refused, since the row equals one with an amount per share and a missing position.

Accepting either would accept wrong books, so both stay refused. Later entries cover [ratios](ratio-among-words.md),
[letter case](identifier-case-in-mixed-files.md), [unrelated amounts](unrelated-amount-confirmed-a-price.md),
[account columns](one-account-column-hid-another.md) and [empty account fields](empty-fields-of-netted-accounts.md).
