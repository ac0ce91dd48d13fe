# Dropped rows, opening files and damaged input

An independent model tester of trade input found these; the manual stated the last two as limits.

| Case | How it showed | Fix |
|---|---|---|
| First table dropped | A table above a header with more known names was a title | An earlier header with rows is an error, unless it lists holdings |
| Opening books dropped | Books above the header were a title if their last field was empty | Any row with a position is a book |
| Typed row as a footer (a lead) | `ACME sell 50 11` was skipped | A short line with a side and numbers is no text |
| Opening file formatting | A footer or a trailing delimiter was refused | Both kinds of file use `TableShape` |
| Opening decimal comma | The option was ignored for every comma-delimited file | Only the exact form of a closing file is exempt |
| `Long/Short` column (a lead) | A short position was long | Refused |
| Exponent with the other separator | `1.234E-05` lost its point as a group separator | A number with an exponent has no groups |
| Second symbol column | The tickers `DAY` and `IOC` were omitted | Only in a column of contract terms |
| Version 2 overwrite | Half of another file passed its checksums | The fingerprint is recomputed before the first step, which reads the file once more on each host |
| Truncated input | `187.25` cut to `18` passed `--expect-events` | That option requires a line end after a used last field |

Testing whole records above the header for a side and numbers failed on a title with an unclosed quote, whose record is
the whole file. Only its first line is tested.

## What no reader can tell
A pipe whose writer fails after a row delivers the bytes and the end of file of a complete, shorter input. The writer of
`<(...)` is the shell's child, so its status is not ours to read. Without `--expect-events`, a trade file or an opening
file that is cut within its last number likewise equals a typed file without a final line end, which editors write and
which must be read. Compression or `--expect-events` detects both for trade files.

Tests: `SkippedRowTest`, `BooksFileTest`, `NumberTest`, `InstrumentTest.OnlyAnExpiryColumnOmitsATimeInForce` and
`ChangedInputTest`; `KnownIssueInputTest.PlainCsvThatIsTruncatedWithoutAnExpectedEventCountIsAccepted`.
