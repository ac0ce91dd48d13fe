# An amendment's effect depended on a filter, or on the division into files and nights

A model tester compared chains of nights, filtered replays and converted files with one replay of all rows. Each case below gave other books with status 0. The common mistake: the join decided from the rows that
it saw, and took a missing row for one that does not exist. Each is now refused, with a remedy. The tests are in `ambiguous_amendments_test.cpp`.

| How it showed | Cause | Refusal |
|---|---|---|
| A negated reversal with an undeclared key doubled tonight's trade | The opposite side was checked only if the row's own side had a trade | Also without one, unless `original-time` differs |
| The reversal of a filtered or skipped trade was booked as one of an earlier night | Only corrections were compared with the omitted keys | The second parse also looks for the keys of booked reversals without an `original-time` |
| One reversal in two files, as `0001102` and `1102`, was booked twice | The spelling check got only trades | It gets reversals too |
| With `--merge-by time`, an older correction in a later file won | Keys are matched in the files' order | A correction that is older than an amendment in an earlier file |
| A reversal with the fee 0 refunded the fee in one replay, and nothing in a chain | A cancellation may state 0, but a booked reversal refunds what it states | Another fee than that of a trade in an earlier file |
| A reinstatement on the next day restored the trade before a split in one replay, and followed the split in a chain | A closing file has no cancelled keys | A reinstatement in another file and on a later day |
| A filter omitted a trade and its cancellation, so its reinstatement in another account became a new trade | Hidden cancellations were compared only with earlier kept trades | Also with a later one |
| A later file corrected a converted trade, and the dividend after it kept its stated amount | The stored limits of the position assume the stored trades | An amendment of a trade that precedes such an amount |

An opening position of `$18,725.00`, or under `Position (%)`, was read as units. Both are refused, as in a trade file (`BooksFileTest.APositionIsNoAmountAndNoPercentage`).

A second model tester reached the same books by an older cancellation, an older correction into an omitted account, and an `original-time` that is only a date. The refusals now cover those.
So they do a merge in which a negated reversal is in a file before its trade, and the reversal of the key `9` beside tonight's trade `0009`.
One refusal is needless, and stays: the second parse does not know whether a skipped row with the reversed key follows the reversal.

## Cost
A night with a filter or skipped rows is parsed twice if it has a keyed reversal of an earlier night without an `original-time`. The first parse no longer collects the omitted keys.
A feed that writes the fee 0 in reversals is refused when the trade is in another file; its reversals of earlier nights were wrong before.

## Options for a reinstatement
Booking a row of a later day as a new trade would make one replay equal the chain without a refusal. It would also change the books of an input that 0.4.0 accepted, with no message, so I chose the refusal.
Refusing each reinstatement in another file would refuse ordinary nights of hourly files.

## A second reading
A model that had not written these refusals read them, and found two that refuse ordinary nights.

| Needless refusal | Cause | Fix | Test |
|---|---|---|---|
| A reversal whose copy is excluded by a filter on a status, such as `pending` | The second parse took every excluded row for a trade | A row whose action is a cancellation or a reversal defines no key | `AmbiguousReversal.AnExcludedCopyOfItIsNoTrade` |
| With `reinstate_cancelled`, an earlier night's trade is reversed in an omitted account and booked in a selected one | Every hidden reversal counted as the cancellation of an omitted trade | It counts only if the second parse finds that trade | `AFilterOmitsAReversalOnlyIfItsTradeIsOfAnEarlierNight` |

## A reinstatement after a split, on one day
Two replays of one day gave 100, and one replay 200, if a split lay between a trade and its reinstatement in the second file. The join now records, for each book, the range from its first such trade to its last such reinstatement.
If there is one, the stage `check reinstatements` reads the events again, and refuses a split, dividend, financing event, close-out or fee settlement in that range: by row, or by time with a merge
(`ItIsInALaterFileThanASplitAfterItsTrade`). A cancellation and a reinstatement in one file need no range, because a replay of that file alone refuses the cancellation.

A field in each book's summary would have saved the stage, but a merge loses the rows' edits, and every night would pay for it. One range for each book bounds the memory; it also refuses a split between two such reinstatements.
The two closing files still differ in their last times and hashes if no such event lies between, because one replay keeps the trade's time and index. Their amounts are equal (`KnownIssueChainOfOneDay.*`).

## The hashes of a merged chain
A merge sorts a reversal that has its trade's time among the events of that trade's night, so it was the book's last event only in a chain. Sorting it later cannot work: one replay does not know where the nights divide.
Comparing its time with the opening book's does not either, because a closing file lacks the time of the last trade. Now such a reversal leaves the hashes as they would be without it: if it is booked it adds none, and if it
cancels its trade it stands for that trade (`MergedChain.*`). The list of reversals still refuses a second delivery. Release 0.4.0 had no such list, so its books are searched for the reversal's hash.

## What remains
A reversal cannot state a rebate, because a negative fee may be a negated one. The message now names a remedy that works.
