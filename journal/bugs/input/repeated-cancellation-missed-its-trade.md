# A repeated cancellation missed the copy of its trade

**Found by** an independent model tester of trade files, with `--duplicates skip`.

| Symptom, with status 0 | Cause | Now |
|---|---|---|
| Two exports overlap in a trade and its cancellation, and only the first has `ExecRefID`. The position is 12 instead of 7. A regression of the fix for mixed links | The copy was sought only among the trades that were cancelled without a link | Refused |
| An overlap of 40,000 rows has a trade, and 30,000 rows later its cancellation. The position is 5 instead of 0 | The first copy was no longer recent when the cancellation repeated | Refused |
| Identifiers restart each day. Today's `T1` equals yesterday's, and is cancelled and booked again. The position is 5 instead of 10 | The earliest trade with that identifier was removed, so the rebooking counted as a duplicate | Open |

**Fix of the first two.** A cancellation records the key of its trade. If its repetition removes nothing, although that file has a live trade with this key, the input is refused.
Removing that trade instead would need its time too, and was not built, because a refusal cannot give wrong books. Cost: the first input was read correctly before the regression.

A second tester found one correct input in 29 long ones that is now refused: cumulative exports with an unlinked cancellation and an unchanged rebooking.

**Failed attempt at the third.** Commit `881ee08` removed the latest trade instead. In 5,444 generated conversions, one went from wrong to right, one from refused to right, and no other changed.
But an independent model tester of that commit built the mirror image, in which the earlier trade is the cancelled one. It gave 5 instead of 10, and 17 instead of 12 even with default options, so the change is undone.
Neither order is right for both. The reader would have to compare the cancellation's date, and refuse a later repetition if several candidates remain.

**Tests.** `ConvertedCancellationTest.AnOverlapThatLacksTheLinkOfACancellationRestoresNoTrade`, `ALongOverlapRestoresNoCancelledTrade` and
`KnownIssueCancellationTarget.ACancellationRemovesTheTradeOfItsOwnDay`.

**Open,** both shown by `KnownIssueCancellationTarget`, and with no fix tried:

- Only the second export has the link, and there are two equal trades. The input is refused with a false message about 65,536 rows. It was read correctly before the fixes for distant copies.
- A file that is converted alone has a trade, and an unlinked cancellation of an equal trade that precedes a split in an earlier file. Its own trade is removed. Such a file equals a valid one.
