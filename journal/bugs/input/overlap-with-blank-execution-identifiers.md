# An overlap restored a cancelled trade with a blank `Exec ID`

**Found by** a differential check of generated overlaps, in 3 of 7,000 histories. 2d48c31 has the bug too; 573733a read the smallest case correctly.

**Symptom.** A first export had only blank `Exec ID`s, a trade, and a cancellation with its own `Trade ID`. A second export repeated both, and had an `Exec ID` in another row.
With `--duplicates skip` the cancelled trade applied, with status 0.

**Cause.** The `Trade ID` was unique in the first file but not in the second, so the two copies had different keys. `remove_repeated_trade` did not find the copy, although its cancellation was skipped.

**Fix.** Such a row is refused if it has the identifier, the values and possibly the time of the cancelled trade. Skipping it was not chosen, because in one of the files the identifier does not prove a repetition.

Cost: such exports must be given without their overlap.

Test: `ConvertedCancellationTest.AnOverlapRestoresNoCancelledTradeWithABlankExecutionId`.
