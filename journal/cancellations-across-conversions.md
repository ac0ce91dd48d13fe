# Open bugs of cancellations across conversions

**Found by** an independent model tester of trade files. No fix was attempted for lack of time. Converting the CSV files in one command avoids all four. The last two are regressions against f9e72a1.

| Symptom | Cause | Test in `KnownIssueInputTest` |
|---|---|---|
| A CSV file and a later converted file share a trade, which a third cancels. The position is 5 instead of 0 | The CSV row becomes cancelled, so the converted copy counts as a rebooking. Rows do not record where their cancellation is, which would distinguish the two | `ACancellationHidesAnOverlapWithALaterConvertedFile` |
| A cancellation with its own `Exec ID` and an earlier file's `Trade ID` removes an equal trade of its own, separately converted file. After a split, the position is 20 instead of 10 | `remove_cancelled_trade` stores only the `Exec ID` | `AConvertedCancellationWithItsOwnExecutionIdRemovesAnotherTrade` |
| A rolling conversion refuses the second of two days' equal cancellations with one identifier | `check_pair` matches it with the first day's cancelled row | `EqualCancellationsOnTwoDaysAreRefusedInARollingConversion` |
| A rolling conversion refuses a rebooking if `Exec ID` equals `Trade ID` | `get_blocks` counts the trade's two stored rows as two matches, so both stay live | `ARebookingWithEqualExecutionAndTradeIdsIsRefusedInARollingConversion` |
