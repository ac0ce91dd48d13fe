# The new checks of successive nights refused right input, and missed repetitions

**Found by** a model tester who compared them with release 0.4.0, and by the campaign `--amended`. Unqualified tests are in `SuccessiveNights`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The first night after a closing file of 0.4.0 was refused for `Time (ET)` or `USd` | That release dropped the zone, and wrote `USD` | Its books have `last_trade` = `unknown`, and take the zone and the minor unit of their next events | `AnUnchangedFeedContinues…` |
| The reversal of a book's last trade, with its key and time, was refused | The two rows have one hash | The list of reversals decides | `AReversalMayHaveTheKeyAndTime…` |
| A listed reversal was booked again beside 32 later ones | The input's summary kept only 32 too | It keeps all that reverse an earlier night | `AListedReversalIsFound…` |
| A reversal was booked again with a null, date-only or zoned `original-time` | The hash included the seconds | The id has the time's form. Times of different forms must be a day apart | `ARepeatedReversalMayState…` |
| A reversal crossed a split of its own late batch: 100 instead of 0 | The conversion knew only the split's own time | The summary has the earliest trade of such reversals, which must follow the opening book's last time | `AReversalDoesNotCrossAnEventOfItsOwnLateBatch` |
| A skipped duplicate of a reversal was taken for an overlap | It added its trade's time to the night's | A reversal adds only a time of its own | `ASkippedDuplicate…` |
| A cancelled trade with a mistyped year got all later nights refused | Its time became the book's last | A trade that is dated after its cancellation adds no time | `ATradeDatedAfter…` |
| A split that was listed for two ignored subaccounts, 1 ms apart, applied twice | Any two times counted as two events of an account | Splits need different days, and so does any such event if a column is ignored or kept | `BookValues.EqualEventsOfTwoSubaccounts…` |
| An opening book with the position `250-` or `2.5e-1` was skipped as a footer | Any later minus meant a date | A final minus and an exponent are removed first | `BooksFileTest.NoBookIsSkippedAsAFooter` |
| A host without ranks exited with 1 | `last_trade` and `reversals` raised 300 compressed books from 10.5 to 36.7 KB, above the outcome's 16 KiB | That limit applies without those columns, and one of 64 KiB with them | `ResultSummary.TradeAndReversalHashes…` |

**Costs and limits**
- A feed that changes its zone or its unit on a book's first night after 0.4.0 is not noticed. A time with an offset must be on a later day, as a converted redelivery rarely is.
- The summary of a book grows by about 24 bytes for each reversal of an earlier night.
- Hashes do not compress, so shorter columns could not have kept 16 KiB. The outcome is hexadecimal, and the largest one now has about 140 KB; that was not measured on a cluster.
