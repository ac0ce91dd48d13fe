# After the upgrade from 0.4.0, a reversal could cross a split or apply twice

A model tester ran nights of release 0.4.0, and continued them. The first two came from this release's assumption that the last event of such a book may be a fee settlement.

| How it showed | Cause | Fix | Test in `SuccessiveNights` |
|---|---|---|---|
| After a late batch in 0.4.0, a reversal crossed a split: 117 instead of 107 | The assumption replaced the split's time by `last_time`, which 0.4.0 had moved backwards | The later of both counts, and an unknown order gives `unknown` | `ASplitThatAnEarlierReleaseHasClosedBeforeALateBatchKeepsItsTime` |
| An operator who followed a refusal's advice emptied the time of a split, or waived the settlements of other books | The advice named only settlements, and only one book | It names all five kinds of event and all books, and asks for a time instead of an empty field | `AReversalDoesNotCrossASettlementOfAnEarlierRelease` |
| A converted file of 0.4.0 that was compressed or converted again let a reversal apply twice | The mark of that release was a missing attachment, and each conversion adds it | Such a conversion adds the attachment `incomplete-histories-1` | `AReversalThatAnEarlierReleaseHasConvertedIsNotRepeated` |

A second conversion of this release's own file refused a reversal at its trade's time as an overlap, because it took the book's times from the stored events, in which a reversal is a trade.
It now keeps the stored times (`AFurtherConversionKeepsTheTimesOfABookWithAReversal`).
