# A split, dividend or financing event was applied twice

**Found by** an independent model tester of the operator's tools. The wrong books had status 0.

| How it showed | Cause | Fix |
|---|---|---|
| The advised `--ignore-column account` applied each account's split to the netted position | An ignored column was absent before any check | Two accounts with one kind of such event in a book are refused |
| A split in two overlapping exports counted twice by default | It has no identifier, and only `--duplicates skip` compared such rows | `BookEventLog` refuses an equal event of one date in two CSV files |

Applying only the first account's row was considered, but a file that is sorted by account has the other account's trades after it.
Files without dates are not compared, since a daily financing charge equals its repetition. [Converted files](converted-files-lost-their-checks.md) were covered later.

Cost: two files that really have one event twice on a date need `--duplicates keep`. Tests: `BookEventTest`.
