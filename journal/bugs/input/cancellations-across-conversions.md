# Cancellations across conversions

**Found by** an independent model tester of trade files, except the three marked †, which the differential check below found. All wrong books had status 0.

| Symptom | Cause | Fix |
|---|---|---|
| A CSV file and a later converted file share a trade, which a third cancels. The position was 5 instead of 0 | The CSV row became cancelled, so the converted copy counted as a rebooking | `IdentifierTable` records which converted files precede the cancellation. An equal row there is refused |
| † With identifiers that restart each day, the cancellation of a converted trade removed the CSV row of an earlier day, before a split | Only the CSV row has its identifier in `RecentEvents` | The same, on any date |
| A cancellation with its own `Exec ID` and an earlier file's `Trade ID` removed an equal trade of its own, separately converted file. The position was 20 instead of 10 | Only the `Exec ID` was stored | The `Trade ID` is stored too, unless the removed trade has it. It is refused if the search for equal trades missed all that have it |
| † `--duplicates skip` skipped the cancellation of a converted rebooking | It had the identifier of the first cancellation, and the rebooking had none | It is refused if an equal converted trade follows the first cancellation |
| † `--duplicates skip` skipped the cancellation of `T2`, also in one CSV file | An unlinked cancellation had removed `T2`, the latest equal trade, instead of `T1` | It is refused while an equal trade remains |
| A rolling conversion refused the second of two equal cancellations with one identifier | It matched the first one's rows | Those are ignored if a live trade follows them, and the two cancellations have different times |
| A rolling conversion refused a rebooking if `Exec ID` equals `Trade ID` | `get_blocks` counted the trade's two stored rows as two matches | It counts lines |

The first version of the first fix was a condition in `may_be_same_trade`, which compares only rows of one date, so it missed the second case.

Cost: no stored format changes. A file that was converted alone, and whose cancellation has an earlier file's `Trade ID`, is refused even if no split lies between the equal trades.

Tests: `ConvertedCancellationTest`.

## Differential check

A script generated histories of 3 to 9 rows with cancellations, rebookings, a split, restarting identifiers and several identifier columns, and cut them into files, some of which overlapped.
It converted each as CSV files, in mixes of converted and CSV files, and incrementally, and compared the books with those of the history.

The last run had 2,000 new histories and 20,941 conversions, and includes the fix for [identifier columns](export-with-another-identifier-column.md).

| Result in 2d48c31 | Result now | Conversions |
|---|---|---|
| Wrong books | Refused | 132 |
| Wrong books | Wrong books | 31, all overlaps in identifier columns of different names without `--duplicates skip` |
| Refused | Right books | 330 |
| Right books | Refused | 219, of which 169 have CSV files that were refused too |

No conversion newly gave wrong books. An earlier run also found the second case below, once.

## Four more cases

The tester found these after those fixes. Each gave wrong books with status 0, in 2d48c31 too, and is now refused.

| Symptom | Cause | Fix |
|---|---|---|
| The cancellation of a converted sale removed a CSV purchase with its identifier, or was skipped as a repetition of that one's cancellation | A linked CSV row was preferred, even of the opposite side | `IdentifierTable` records such a cancellation. It is refused if a converted row of its own side has its identifier |
| With `--duplicates keep`, the cancellation of a converted trade still removed an earlier day's CSV row | The option disabled all comparisons by identifier | It leaves `check_cancelled_csv_rows` enabled |
| A CSV row's copy in a later converted file was cancelled there, and a second cancellation removed the CSV row instead of an equal execution | Only a live copy counted | A cancelled copy counts if it may have the same time |
| `--duplicates skip` skipped the rebooking of `T1` after an unlinked cancellation, also in one CSV file | The cancellation had removed `T2`, the latest equal trade | The earlier equal trades are marked, and their repetition is refused |

Refusing the first case for any equal converted trade was not chosen: a file may negate its cancellations, and equal opposite trades are ordinary.

Cost: one more pass over the stored identifiers if the first case may apply, and with `--duplicates skip` one more over the recent rows for each unlinked cancellation. Neither was timed.
The second case is refused even if no split lies between the trades.

## Two regressions of those fixes

An independent model tester of trade files found both.

**Ordinary overlaps were refused.** Any repetition of a marked trade was an error, so an overlap failed if it had two equal trades and a cancellation with its own `Exec ID`.
It was a wrong guess that this is rare: with round lots, 32 of 60 such generated nights failed. An overlap repeats the trade before the cancellation, whereas a rebooking follows it.
A marked trade now records its first such cancellation. Its copy is skipped, and the file is refused only if it does not repeat that cancellation afterwards. All 60 nights have the right books.
Test: `ConvertedCancellationTest.AnOverlapMayRepeatEqualTradesWithTheirUnlinkedCancellation`.

A differential check showed that the refusal had hidden two older bugs, for equal trades with both linked and unlinked cancellations. Each left a cancelled trade in the books, with status 0.
A repeated unlinked cancellation removed the copy of a trade that a linked one had cancelled; it now considers only trades that were cancelled without a link. A new linked cancellation of a trade that an unlinked one had removed
was skipped if it found a copy of that trade first; it is now refused, as without the overlap. Test: `ConvertedCancellationTest.AnOverlapWithLinkedAndUnlinkedCancellationsRestoresNoTrade`.
After these fixes, 9,000 generated overlaps with both kinds of cancellation gave no wrong books.

**The advice to convert the CSV files in one command led to wrong books.** Identifiers restarted each day, and the cancellation of today's purchase `1` was written as a sale. It removed yesterday's equal sale `1`,
in 2d48c31 too, because a cancellation prefers its own side. It is now refused if the latest trades of the two sides with its identifier have different dates, unless it has the date of its own side.
Preferring the cancellation's date was not chosen, since the row may cancel yesterday's sale. Cost: that valid input is refused too.
Test: `ConvertedCancellationTest.ANegatedCancellationRemovesNoOppositeTradeOfAnEarlierDay`.

The differential check was repeated against 2d48c31 with 700 new histories, and with 1,300 of the tester's generators. No conversion newly gave wrong books.

## What remains

- A converted file has a trade, its cancellation and an unchanged rebooking. A later file's cancellation is refused, because the first one's time is not stored, and the row may repeat it
  (`KnownIssueSecondCancellation`). Accepting a time after the rebooking's is unsound: a rebooking may have the original time. The CSV files pass if the cancellations have different times.
- A file that is converted alone has a cancellation whose identifiers no trade has, and an equal trade. That trade is removed, although the row may refer to an earlier file's.
  Such a file equals a valid one.
- One file has the purchase of a cross. A second has the sale and the cancellation of the purchase, and is converted alone. That removes the sale, with status 0 (`KnownIssueCancelledCross`; found by the same tester, in 2d48c31 too).
  By itself, the file equals one that negates its cancellations, and a linked cancellation is not stored. Storing it would change the contents of converted files and of their shares, and was not attempted.
- A file of version 6 does not have the `Trade ID`s of its cancellations.
- The `identifiers` files of versions 6 and 7 differ for such a cancellation, and for a row with a fallback identifier. Shares that the two versions converted from one such CSV file cannot be gathered and converted;
  the message advises converting them again.
