# A file without the netted column repeated a split

**Found by** an independent model tester of the reader's fixes. With `--ignore-column account`, account X's split and the same split in a file without
that column gave 400 units instead of 200, with status 0. Only a file with the column reported accounts.

If `--ignore-column` names an account column, the rows of a file that lacks it now count as rows without an account.

A file that is read by a command without that option is still not compared. No fix was tried: it would index the dated events of every input, netted or not.

Tests: `BookEventTest.AFileWithoutTheNettedColumnHasRowsWithoutAnAccount`; `KnownIssueInputTest.AFileThatIsReadWithoutNettingCanRepeatANettedSplit`.

An independent model tester of consecutive nights found a regression: with `--ignore-column "Account manager"`, two files with one `Account no` counted as two accounts,
and their dividends were refused. A file with an account number now ignores the absence of a column that only describes an account.
Test: `BookEventTest.AnIgnoredDescriptionOfAnAccountNumberIsNoSecondAccount`.
