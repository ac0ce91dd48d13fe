# Opening files were not read as trade files are

**Found by** two model testers (I15, I17, I23 and three later finds). The reader of books had its own copy of several rules.

| How it showed | Fix |
|---|---|
| Short rows after an empty row were skipped as a footer, and their books started at zero | Without `book_count`, a footer with a number as a field or as its last word is refused. `Page 1` passes |
| `--symbol-case upper` changed only the symbol, and the refusal advised that option | One function changes the whole name for both files |
| `--date-order` did not apply to `last_time` | It does |
| With `--decimal-separator comma`, a closing file with CRLF or a byte-order mark had 1125 for 1.125 | Those marks do not count. Any other file that may have been a closing file is read both ways, and refused if they differ |
| `NULL` became a currency or an account | Null markers apply, except to the names of a closing file or one with `book_count` |
| 250 was cut to 25 | A last value needs its line end, or `--allow-missing-line-end` |

**Cost:** refusals of a footer such as `Copyright 2031`, of a typed file without its last line end, and, with decimal commas, of a closing file of 0.3 whose
fractions all have three digits.

**Tests:** `BooksFileTest.{NoBookIsSkippedAsAFooter,TheOptionsOfTradeFilesApply,AClosingFileKeepsItsDecimalPointOrIsRefused,ANullMarkerIsNoValue,ALastValueWithoutALineEndMayBeTruncated}`.
