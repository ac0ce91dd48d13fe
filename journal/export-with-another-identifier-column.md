# A converted day and its export with another identifier column both applied

**Found by** an independent model tester of trade files. Two exports of 1,000 trades had `Exec ID` and `Trade ID`. With the first converted, all books doubled with status 0, even under `--duplicates skip`.

**Cause.** A regression: [the signature](incomplete-file-signatures.md) of a converted file had gained its least identifier, but not the column's name. Any other identifier made it another file.

**Fix.** That change is undone. Cost: a distinct file with the events and the earliest time of a converted one is refused again (`KnownIssueFileSignature`).

Test: `IdentifierTableTest.AnExportOfAConvertedFileWithAnotherIdentifierColumnIsRefused`.

**Still open.** Such an export of only a part of a converted file applies twice, as it did before the regression, although `--duplicates skip` refuses the CSV files.
Storing and comparing the column names was not attempted for lack of time. Test: `KnownIssueInputTest.SkippingDuplicatesAcceptsAPartOfAConvertedFileWithAnotherIdentifierColumn`.
