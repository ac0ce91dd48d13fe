# A formula after a semicolon

An independent model reviewer found that the symbol `X;=1+1;Y` gave a formula cell when the closing file or the records
were split at semicolons, as a spreadsheet in a European locale does. The quotes that were meant to prevent that count only
at the start of a field, which with that delimiter is the start of the line.

An apostrophe now also follows each semicolon that precedes `=`, `+`, `-`, `@`, an apostrophe or a quote, and `--opening`
removes it. The quote is included because `;""=1` is an empty quoted string followed by the formula. An earlier closing
file whose symbol contains `;'` before one of these characters is read without that apostrophe.

Test: `BooksFileTest.TextStaysTextInASpreadsheetThatSplitsAtSemicolons`.

## That reading opened a second book

An independent model tester of the operator's tools opened a night with such a file of 573733a. `A;'-B` became `A;-B`, and the night's split applied to a new, empty book, with status 0.

The two releases write the same bytes for those two names, so no reader can tell which one a file means. Names that differ only in apostrophes after a semicolon now count as two spellings of one name, and are refused together.
Cost: two such books need `--symbol-case distinct`. The earlier release's output for a night with that opening book does not resume until the apostrophe is doubled in the opening file.

Test: `OpeningAgreementTest.AnApostropheAfterASemicolonInAnEarlierClosingFileOpensNoSecondBook`.

An independent model tester of trade files found that the first message led back to the second book. It advised spelling both alike, although both files had the same text, or `--symbol-case distinct`.
It now says to add an apostrophe in the opening file in that case. Test: `OpeningAgreementTest.TheAdviceForAnApostropheAfterASemicolonIsToEscapeIt`.
