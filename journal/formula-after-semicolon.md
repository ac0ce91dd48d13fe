# A formula after a semicolon

An independent model reviewer found that the symbol `X;=1+1;Y` gave a formula cell when the closing file or the records
were split at semicolons, as a spreadsheet in a European locale does. The quotes that were meant to prevent that count only
at the start of a field, which with that delimiter is the start of the line.

An apostrophe now also follows each semicolon that precedes `=`, `+`, `-`, `@`, an apostrophe or a quote, and `--opening`
removes it. The quote is included because `;""=1` is an empty quoted string followed by the formula. An earlier closing
file whose symbol contains `;'` before one of these characters is read without that apostrophe.

Test: `BooksFileTest.TextStaysTextInASpreadsheetThatSplitsAtSemicolons`.
