# The first night after the upgrade could apply the previous one twice

A model tester closed Monday with release 0.4.0, and replayed the same file with this release. The time column was `Time (JST)`, and the night had `--row-order file`. The position was 34 instead of a refusal, with status 0.

**Cause.** The hash of a book's last event includes its nanoseconds. Release 0.4.0 dropped the zone in a column's name, and this release subtracts its offset. The opening times were adapted, but a hash cannot be.

**Fix.** For a book that 0.4.0 has closed, the search of the events also tries the local time. The checks that compare only two summaries cannot do so, so the search also runs for such a book if it has no dates or has reversals.
The opposite case, events that 0.4.0 has converted against a new closing file, tries the offset of the book's last time.

**Test.** `SuccessiveNights.TheLastEventOfAnEarlierReleaseIsNotRepeatedUnderAZonedColumnName` and `EventsThatAnEarlierReleaseHasConvertedWithoutTheirOffsetAreNotRepeated`.

**Cost.** A feed with an offset has its events read once more, while a book with a reversal or without dates has had no trade since the upgrade.

## Two leads of the same tester
- A refusal advises adding `last_trade` to a closing file of 0.4.0. `--closing` then no longer replaced that file, so its night could not be repaired. Both headers with that column now count (`AClosingFileWithTheAdvisedColumnCanBeReplaced`).
- After a late batch, 0.4.0 moved `last_time` backwards, and the reversal of a trade after that time is refused as "not in the input". The refusal stays: the file has lost the time of the earlier batch's end, and that batch may have settled the fees.
  The message now names the cause and the edit (`TheReversalOfATradeBeforeALateBatchOfAnEarlierReleaseHasARemedy`).
