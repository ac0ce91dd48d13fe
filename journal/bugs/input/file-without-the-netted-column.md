# A file without the netted column repeated a split

**Found by** an independent model tester of the reader's fixes. With `--ignore-column account`, account X's split and the same split in a file without
that column gave 400 units instead of 200, with status 0. Only a file with the column reported accounts.

If `--ignore-column` names an account column, the rows of a file that lacks it now count as rows without an account.

A file that was read by a command without that option was still not compared. `BookEventLog::check_unnetted_files` now refuses its split or dividend if a netted account has an equal one
within 14 days, or one of them has no date, unless the file names that account. The fear that this needs a further index was a wrong guess: equal dated events already had one.
Treating its rows as those without an account was considered, but would refuse one account's different dividends. Cost: two such events that are real need `--duplicates keep`.

Tests: `BookEventTest.AFileWithoutTheNettedColumnHasRowsWithoutAnAccount` and `AFileThatIsReadWithoutNettingDoesNotRepeatANettedEvent`.

An independent model tester of consecutive nights found a regression: with `--ignore-column "Account manager"`, two files with one `Account no` counted as two accounts,
and their dividends were refused. A file with an account number now ignores the absence of a column that only describes an account.
Test: `BookEventTest.AnIgnoredDescriptionOfAnAccountNumberIsNoSecondAccount`.
