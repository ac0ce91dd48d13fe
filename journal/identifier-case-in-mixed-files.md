# An identifier in another letter case counted twice if both files mixed cases

**Found by** an independent model tester of the reader's fixes. The wrong books had status 0.

`TRD-ab12` and `TRD-AB12` were two trades, because only a file with a single letter case showed that a tool had changed it.
Such rows are now also refused if they have equal values and may have one time. That held only within 65,536 rows until
[all identified rows](trade-in-two-converted-files.md) were compared (`SharedTradeTest.AChangedLetterCaseIsFoundInDistantRowsOfCsvFiles`).

Cost: two real trades of that kind need `--ignore-column`. The lookups were not timed.

Without times no reader can tell. A system with case-sensitive identifiers issues `Ab` and `aB`, and two fills of one order have equal values;
`IdentifierTest.CaseSensitiveIdentifiersAreDistinct` requires that such files are accepted.

Tests: `IdentifierTest.EqualValuesAndTimesRevealAChangedLetterCaseInFilesWithBothCases`; `KnownIssueInputTest` shows what remains.
