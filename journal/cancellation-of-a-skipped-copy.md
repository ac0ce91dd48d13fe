# `--duplicates skip` discarded a first cancellation

**Found by** an independent model tester of trade files, in 573733a and 2d48c31 too.

**Symptom.** A morning export had 40,000 rows. A full-day export repeated them, and cancelled the first trade. The position was 5 instead of 0, with status 0.

**Cause.** The trade was more than 65,536 rows before its cancellation, but its skipped copy was not. `cancel_trade` took any row that is not live for a cancelled one, so the cancellation counted as a duplicate.

**Fix.** The cancellation is refused if the latest row with its identifier is a skipped copy, and no recent cancelled trade has it. Ignoring the copy would remove another equal trade, and the original has already been emitted.

Cost: such exports must be given without their overlap.

Test: `ConvertedCancellationTest.TheSkippedCopyOfADistantTradeMakesNoCancellationADuplicate`.
