# A split's ratio was hidden by words or taken as a date

**Found by** independent model testers of the reader's fixes. The first two gave wrong books with status 0.

| Description of a split of 10 | Cause | Fix |
|---|---|---|
| `1.5 for 1` was accepted | Its three numbers made the column the date, which was not checked | The date column is compared with the split too |
| `1 (new) for 10` was accepted | The numbers had to adjoin `for` | Any words may lie between the only two counts, if they are coprime and the greater is the quantity |
| `Mar 14 for 100 shares` was refused | The day was a term of a ratio | After a month, 2 to 31 is a day if the other number exceeds 31 and neither is the quantity |

Rejecting dates with unknown words was considered, but `2031年3月14日` has them. Skipping any words without the condition on the counts would
refuse `900 shares received for 100 held`.

Cost: `Ratio 10 applied for 7 shares` needs `--ignore-column`. A real ratio of 14 for 100 directly after a month's name is no longer refused, unless the
quantity is one of its terms. `2 new for 3` with the quantity 2 still passed, since it has the form of `Ratio 2 applied for 3 shares`.

Tests: `BookEventTest.NeitherWordsNorTheFormOfADateHideARatio` and `ADayOfAMonthBeforeAPositionIsNoRatio`.

A later tester found that `1 old share for 10 new shares` was refused, and that `10 old shares for 1 new share` and `3M Co 1 new for 10 old` passed.
The order of the counts was assumed, and a third number disabled the check. Now `old`, `new`, `held` and `exchanged` give the order. Beside a third number,
or after a letter or month, a count needs a word such as `new`, `share` or `every`. Test: `BookEventTest.TheWordsOfARatioNameItsOldUnits`.

## A suggested order accepted reverse splits

An independent model tester of consecutive nights found that this fix applied `1 share exchanged for every 10 shares` and `1 share of Old Mutual for every 10 shares`
as forward splits, with status 0. It was a wrong guess that `exchanged` or `old` anywhere before `for` gives the order.

Such a word now only causes a refusal. `1 ... for 10` passes in two forms: `1 old ... for 10 new`, and `Each 1 share exchanged for 10 shares` without other words.
Cost: other correct descriptions with the old units first are refused again. Test: `BookEventTest.ARatioWithAnUncertainOrderIsRefused`.

## Words instead of terms

`2 new for 3` and `50 new shares for every 100 held` passed as splits of 2. The first does not have the form of `Ratio 2 applied for 3 shares` after all: a unit follows its
first count, and `for` directly precedes its second. Such a pair is now a ratio whatever its terms, and must give the quantity as all new units or as the additional ones.
A bare second number above 100 may be a symbol or an account, so it still counts only if one term is the quantity.

The same tester found that `2 for 1 share split for holders of record on May 2` was refused. A day beside a month is no second term now, and the `1` of `2 for 1 share split` no first one.
`May 10 for 1 new share for 10 old` is still refused. Tests: `BookEventTest.TheWordsOfARatioRevealAnyTerms` and `ADayOrAPositionAfterARatioIsNoSecondRatio`.

## What no reader can tell

`10 shares of Old Dominion for 1 share` stays refused. It differs from the reverse split `10 shares of Old Acme for 1 share` only in which companies exist.
`2 given for 3` passes as a split of 2, since it has the form of `Ratio 2 applied for 3 shares`. `KnownIssueInputTest` shows both.

## Both positions, and other notations

An independent model tester of trade files found these. All gave wrong books with status 0.

| Description | Cause | Fix |
|---|---|---|
| `Exchange: 50 shares received for 500 shares` passed as a split of 10 | An initial `Exchange` reversed the order, whatever the verb | It does so only if the unit, or the unit and `of` with a name, precedes `for` |
| `10:1 split, 5 new shares for 50 existing` passed too | Only `held` made the second count a term | The existing list of words for old units does |
| `10:1 split, 5 new for 50` passed too | A stated ratio excused any bare second count | It does not excuse one that is the ratio times the first count |

Cost: `2:1 split, 25 shares for 50 USD` needs `--ignore-column`.

Tests: `BookEventTest.AReverseSplitThatStatesBothPositionsIsRefused` and `AStatedRatioHidesNoReverseSplit`.

## Needless refusals that remain

`KnownIssueInputTest` shows both.

- `Received 300 shares for 4.0 for 1.0 split`, and the forms `4 : 1` and `4 for one`, are refused as a split of 4, because `states_plain_ratio` compares text. Comparing values was tried and undone:
  the tester found that `Split 10 to one: 5 shares for 50` then passed as a split of 10. The rule above would still have let `10 : 1 split, 5 new for 53` pass.
- `Exchange 50 shares in ACME for 500 shares` is refused, as are `shares common stock`, `shares surrendered` and `of Acme Limited`: 9 of the tester's 18 phrasings. A list of the verbs that reverse the order
  would give wrong books for each one that it lacks, such as `rcvd`. Accepting `in` would do so for `Exchange: 50 shares in return for 500 shares`.
