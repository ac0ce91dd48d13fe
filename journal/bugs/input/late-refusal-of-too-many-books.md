# Too many books were refused only after the whole parse

**Found by** a model tester (S5). Ten million names took gigabytes before the refusal of line 65,538.

**Cause.** The books were counted only in `match`. Until then, each parser kept all its names, and each range stored its rows.

**Fix.** A part's parse ends with the batch in which its own rows exceed the limit. A row that a filter skips is not counted, and a cancelled trade keeps its
book, so no later row could make the input valid. The numbering then names the first row beyond the limit, as before. The tester's file is refused after
0.5 s and 297 MiB. A speculative range that ends in an error no longer stores its last block or sends its names, which no stage read.

With `--row-order reverse`, the first row is at the end of the file, so the message names only the file. If no part exceeds the limit by itself, the count is
known only in `match`, whose tasks keep at most twice the limit.

**Tests.** `ResourceUse.TheRowsAfterTooManyBooksAreNotStored` and `ResourceUse.TooManyBooksAreRefusedUnderAMemoryLimit`.

**Cost.** One more insertion for each book and part.

**Wrong guess.** That the first range's error could cancel the others. They run at the same time, and a recomputed task must give the same bytes.
