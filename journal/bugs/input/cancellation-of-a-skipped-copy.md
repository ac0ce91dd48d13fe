# `--duplicates skip` discarded a first cancellation

**Found by** an independent model tester of trade files, in 573733a and 2d48c31 too.

**Symptom.** A morning export had 40,000 rows. A full-day export repeated them, and cancelled the first trade. The position was 5 instead of 0, with status 0.

**Cause.** The trade was more than 65,536 rows before its cancellation, but its skipped copy was not. `cancel_trade` took any row that is not live for a cancelled one, so the cancellation counted as a duplicate.

**Fix.** The cancellation is refused if the latest row with its identifier is a skipped copy, and no recent cancelled trade has it. Ignoring the copy would remove another equal trade, and the original has already been emitted.

Cost: such exports must be given without their overlap.

Test: `ConvertedCancellationTest.TheSkippedCopyOfADistantTradeMakesNoCancellationADuplicate`.

## That fix was incomplete

The tester then found three cases in which another row hid the copy.

| Case | Symptom |
|---|---|
| A recent sale had the identifier of the distant purchase | The sale was removed, with status 0 |
| Two equal executions of one `Trade ID` were both cancelled | The second cancellation was skipped, with status 0 |
| The cancellation had its own `Exec ID` | The message advised removing "both rows", which left the original in the earlier file |

A skipped copy now records the distance to its trade, until that is cancelled. `check_no_distant_target` refuses a cancellation that would remove the trade if it were recent.

Cost: with the fix for [ordinary overlaps](cancellations-across-conversions.md#two-regressions-of-those-fixes), 8 bytes for each recent row, or 1 MiB. Cancelling a trade with a skipped copy takes one more pass over the later rows, which was not timed.

Test: `ConvertedCancellationTest.TheCancellationOfADistantTradeWithASkippedCopyIsRefusedDespiteOtherRows`.
