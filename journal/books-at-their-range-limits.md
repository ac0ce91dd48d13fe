# Two needless failures at the limits of a book's 128 bits

**Found by** an independent model tester of the replay's arithmetic, with a big-integer model. Both are open, and neither gives a wrong result.

- A close-out, a dividend or a financing event fails with "overflow" if position × price overflows, although the new balance would fit. The kernel and the sequential
  reference both check the product. The fix is a wider intermediate in both; it was not tried.
- A cash balance of exactly −2¹²⁷ units is written to the closing file, but the parser reads magnitudes, so the file is neither an opening file nor replaceable.

Both need amounts above 10²² in the book's currency. `KnownIssueRangeLimit.*` shows them.
