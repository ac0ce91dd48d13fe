# Rows that counted twice, and cancellations of the wrong trade

An independent model tester of trade input found these; the manual stated the first and the last as limits.

| Case | Cause | Fix |
|---|---|---|
| Distant identifier | Only 65,536 rows were compared | All identifiers go to a temporary file in 1,024 partitions, which are sorted at the end |
| Copy with another date format | Both readings of a date had to be equal | One equal reading suffices |
| Repeated file; repeated file of cancellations | The signature had cancelled trades, and lacked skipped rows and cancellations | It is a sum over the file's own events, from which cancellations subtract |
| Dividend in an overlap | A row without an identifier was applied again | It is refused before the file's first new identifier |
| Overlap with a cancellation (a false refusal) | The repeated trade was checked as a new one | Its file must cancel it again instead |
| `--row-order file` drops trades | Times were not read, so identifiers that restart daily were duplicates | Times are read, and only their order is not checked |
| Signed cancellation | Its sign was compared with the candidate itself | With identifiers, only the linked trade may have the opposite sign |
| Cancellation ignores the identifier column | The key included the time | The identifier alone is compared |
| Cancellation removes the latest equal trade | `ExecRefID` was not read | It is; without a link, an event between equal trades is an error |

An earlier entry rejected a set of all identifiers for its memory. On disk it takes 24 bytes a row, and sorting one
partition takes a 1,024th of that. Entries have 96 bits of hash: with 64, three billion rows would collide with a
probability of about 0.2. The day is part of the hash, because large daily files whose numbers restart were read
correctly before. A distant repetition is refused and not skipped, since its event has been written by then. The times and
the memory are in [unused-columns.md](unused-columns.md).

The first fix of the overlap waited for the path that skips a repeated cancellation. A cancellation with its trade's
identifier takes the ordinary path, which the test showed.

## What remains
Without a side column and without identifiers, `-8` followed by a cancellation of `8` removes the sale. Files negate the
quantity in this way, and the same two rows could cancel a purchase of an earlier night. The rows are equal in both
cases, and refusing them would refuse every cancellation in such files. Accepting only a repeated quantity is no safer: in a file that negates,
`8` and a cancellation of `8` belong to different trades.

Two kinds of evidence had been overlooked, and now cause a refusal: a file that repeats one quantity and negates another, and a
cancellation that is older than all rows of its book. Without them the bytes are those of a valid file.

Tests: `RepetitionTest` and `CancellationTest`; `KnownIssueInputTest.ASignedCancellationWithoutIdentifiersRemovesAnOppositeTrade`.
