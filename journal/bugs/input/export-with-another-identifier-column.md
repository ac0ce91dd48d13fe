# A converted day and its export with another identifier column both applied

**Found by** an independent model tester of trade files. Two exports of 1,000 trades had `Exec ID` and `Trade ID`. With the first converted, all books doubled with status 0, even under `--duplicates skip`.

**Cause.** A regression: [the signature](incomplete-file-signatures.md) of a converted file had gained its least identifier, but not the column's name. Any other identifier made it another file.

**First fix.** That change was undone, so a distinct file with the events and the earliest time of a converted one was refused again. An export of only a part of a
converted file still applied twice, although `--duplicates skip` refused the CSV files.

**Fix.** Format 7 stores a hash of the name of each CSV file's identifier columns.

- Other identifiers distinguish two files with equal events only in columns of one name. Two such CSV files used to apply twice.
- With `--duplicates skip` and columns of several names, `check_no_shared_trade` also groups rows by their values alone, and refuses two that may have one time.
  For a file of version 6 it knows only whether the column is one of executions.

| Considered | Why not |
|---|---|
| Refusing equal values and times whatever the column | Equal trades on one date with consecutive identifiers are ordinary |
| The headers that version 6 stores for the signs of amounts | They belong to no file, and do not show which columns were ignored |
| Trying version 7 and then 6 on the row table | The new fields are not at its end, so its zeros might decode under both. It has a suffix instead |
| Treating the unknown column of a version 6 signature as another one | A differential check showed new refusals of short files |

Cost: a new version of trade files and manifests, which earlier builds refuse, with 32 bytes for each CSV file and 8 for each signature. Two CSV files with equal events and earliest times
but other identifier columns need `--duplicates keep`. The comparison by values is one more key for each row; it also includes cancelled trades, which CSV files are not refused for.
With `--duplicates skip`, a converted file and a CSV file of a million rows each took 2.70 to 3.12 s instead of 1.17 to 1.38 s if their columns differed, and otherwise 1.09 to 1.26 s
against 1.18 to 1.33 s (three alternating runs on 4 cores of a loaded machine).

Tests: `IdentifierTableTest.AnExportOfAConvertedFileWithAnotherIdentifierColumnIsRefused`, `AnExportOfAWholeFileIsRefusedUnlessItsIdentifierColumnHasTheSameName`,
`SkippingDuplicatesRefusesAPartOfAConvertedFileWithAnotherIdentifierColumn` and
`StoredFormats.TheIdentifiersOfFormatVersion6AreChecked`. The [differential check](cancellations-across-conversions.md#differential-check) covers this too.

## Two regressions of that fix

An independent model tester of trade files found both.

**A copy with altered identifiers applied twice, with status 0.** Format 7 at first stored a converted file's least identifier again, now with its column. It was a wrong guess that one column name makes
the identifiers comparable: a spreadsheet keeps 15 digits or turns `1.10` into `1.1`, and an `ID` column may have row numbers. That part is undone for the second time, so no identifiers distinguish a file from a whole converted one.
Exempting short files or identifiers that end in 0 was not tried, since each covers only some alterations. Test: `IdentifierTableTest.ACopyOfAConvertedFileWithAlteredIdentifiersIsRefused`.

**Files with one header were refused for their columns.** One row with only a `Match ID` changed the hash of the whole file's columns. Each stored row now has a bit for a column that is not the first of its kind,
in a byte whose other bits were 0, and the file has a hash for each of the two. Hashing only the first column would have accepted that row's repetition with a `Trade ID`.
Three columns of one kind can still be refused needlessly. Test: `IdentifierTableTest.SkippingDuplicatesComparesTheIdentifierColumnOfEachConvertedRow`.

## What remains

A distinct file with the events and the earliest time of a converted one is refused (`KnownIssueFileSignature`). Two CSV files with equal events and altered identifiers in columns of one name apply twice, since they equal valid files.

Without `--duplicates skip`, a partial export with other identifiers looks like another broker's equal trades, also in CSV files (`KnownIssueInputTest.APartialExportWithAnotherIdentifierColumnAppliesTwice`).
With it, a converted trade without an identifier is not compared, since its time is not stored (`KnownIssueInputTest.SkippingDuplicatesAcceptsAPartOfAConvertedFileWithoutIdentifiers`).

That includes a row with a blank `Trade ID` and a `Match ID` in a file that 573733a converted, because that version read only one identifier column. An overlap applies the row twice, with status 0, also under
`--duplicates skip` (`KnownIssueInputTest.ARowWithABlankTradeIdInAFileOfVersion5AppliesTwice`). An independent model tester of trade files suggested the case. The file lacks the identifier, so no fix was attempted; convert its CSV file again.
