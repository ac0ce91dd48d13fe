# An identifier in another letter case counted twice if both files mixed cases

**Found by** an independent model tester of the reader's fixes. The wrong books had status 0.

`TRD-ab12` and `TRD-AB12` were two trades, because only a file with a single letter case showed that a tool had changed it.
Such rows are now also refused if they have equal values and may have one time. That held only within 65,536 rows until
[all identified rows](trade-in-two-converted-files.md) were compared (`SharedTradeTest.AChangedLetterCaseIsFoundInDistantRowsOfCsvFiles`).

Cost: two real trades of that kind need `--ignore-column`. The lookups were not timed.

It was a wrong guess that no reader can tell without times. A system with case-sensitive identifiers issues `Ab` and `aB`, and two fills of one order have equal values,
so `IdentifierTest.CaseSensitiveIdentifiersAreDistinct` requires that such files are accepted. But those files show it: one of them has the identifier in two letter cases.
Rows without times and with equal values are now refused unless a file does.

Cost: two real equal trades without times whose identifiers differ only in case, each alone in its file, need `--duplicates keep`.
Only rows of one book and side are compared, so a pair in other books is no evidence. An independent model tester of trade files saw this refusal for two files of 1,500 rows with consecutive base-62 identifiers.
No fix was attempted (`KnownIssueInputTest.EqualTradesWithCaseSensitiveIdentifiersAndNoTimesAreRefused`).

Tests: `IdentifierTest.EqualValuesAndTimesRevealAChangedLetterCaseInFilesWithBothCases` and `SharedTradeTest.EqualValuesRevealAChangedLetterCaseInFilesWithoutTimes`.
