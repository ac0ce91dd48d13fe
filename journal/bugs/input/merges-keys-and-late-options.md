# Six faults where files, options and exports meet

**Found by** model testers; M4 on 64 machines.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--row-order file --merge-by time` moved a split before an earlier row of its file | The option turned off the check that the merge relies on | A merge always checks times. Sequence numbers stay waived | `TimeMerge.NeverReorders…` |
| Two equal dividends of one account with different times were refused (M4) | A venue or ignored column might name two owners, even beside an account | With accounts, only rows whose times may be equal are refused | `BookValues.EqualEventsOfAnAccountNeedDifferentTimes` |
| The export had the byte 0x1F in `key` (I14) | It took the first file's key columns | It takes the longest list | `test_export.py` |
| The runbook's query failed on a night without trades | No event had a time, and no book a name | Such an export has those columns | `test_export.py` |
| `--ignore-column account` or a fee role had no effect on a converted file | Only some options were refused, by a list | A conversion stores the hashes of its declarations, and any other is refused. For earlier files only the account is | `StoredInput.RefusesADeclaration…` |
| A date and the same date at midnight, as Parquet's `DATE` and `TIMESTAMP` give, were two books or two keys | The checks of spellings did not know that form | They do, and refuse it | `BookValues.ADateAtMidnight…` |

**Cost:** two owners within one account whose equal events have different times are no longer noticed; declare that column as an account too. Keys with a
date at midnight take the hashed join, which is slower.
