# Two books became one, and one became two

**Found by** an independent model tester of the operator's tools. The wrong books had status 0.

| How it showed | Cause | Fix |
|---|---|---|
| One ticker with two ISINs was netted | The column was not compared | The trades of a book have one ISIN, CUSIP or WKN |
| One client's trade changed another's opening book | Only the opening book's currency was compared | Its account is too |
| `#N/A` and `1.23457E+11` were names, and `'0700` a new book | Only identifiers were checked for a spreadsheet's damage | Names are too, except in closing files, which must still open |
| A share got the book `A NULL NULL NULL` | Only `N/A` was omitted from a symbol | All placeholders are. `NA` may be a venue, so only among contract terms |
| `--where account=001001` skipped the account `1001` | Filters ran before the check of spellings | A number that differs from a filter's only in its spelling needs a filter of its own |

Cost: an instrument whose ISIN changes needs `--ignore-column`, and an opening book such as `A NULL` must be renamed.

Tests: `BookIdentityTest`, `BooksFileTest.ASubtotalOrARoundedAccountIsNoBook` and `OpeningAgreementTest.AnOpeningBookHasTheAccountOfItsTrades`.
