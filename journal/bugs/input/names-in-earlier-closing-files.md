# A name in an earlier closing file opened a second book

**Found by** an independent model tester of the reader's fixes.

Once symbols omitted `NULL`, the next night's `A` no longer matched the opening book `A NULL NULL`, so its split applied to position 0, with
status 0. That was a regression. Likewise the account `1.23457E+11` passed in any file with the closing format.

`SymbolTable::check_legacy_names` refuses a new book whose name equals such a stored name without its placeholders, or after rounding.
Refusing these names outright was considered, but earlier closing files must still open. Cost: `A` beside a stored `A NA` needs
`--symbol-case distinct` if they are two books.

A subtotal before the last row of a file in the closing format still becomes a book. It changes no other book, and an earlier version
can have written the same bytes. Commit `573733a` wrote exactly the file of `KnownIssueOpeningSubtotal` from a night in which a book `Total` had
the trades of both `A` and `B`. Every closing file must open, so no reader can refuse it.

An independent model tester of the operator's tools found the converse: a real closing file is refused if its last book is named `TOTAL` and equals the sum of the others.
Its bytes are those of a file with a final row of sums, which is far more common. The message gives the way out, which is to move that row to the top.

Tests: `OpeningAgreementTest.APlaceholderOrARoundedNumberInAClosingFileOpensNoSecondBook`; `KnownIssueOpeningSubtotal` shows what remains.
