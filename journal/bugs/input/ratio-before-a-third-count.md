# A third count hid a reverse split

**Found by** an independent model tester of the reader's fixes. `Split 1 share for 10 to 50 shares` was applied as a split of 10, with status 0.
The [previous fix](ratio-among-words.md#words-instead-of-terms) ignored any pair of counts that `for` or `to` and a number followed, in order to accept `900 shares for 2 for 1 split`.
It also refused the correct `Split 2:1, 1000 shares for 50 USD each` and `Exchange 500 shares for 1000 shares`.

That exemption is removed. If the description states the quantity as `2:1`, `2 for 1` or `2 to 1`, a second count without a unit or `every` is a term only if the pair is a fraction
of the quantity. An initial `Exchange` is read as `exchanged` between the counts is. Undoing the previous fix was considered, but would apply `2 new for 3` as a split of 2 again.

`Split 100 shares for 200 shares` and `Split: exchange of 50 shares for 100` stay refused as splits of 2, although earlier versions accepted them: with the new shares first, both are reverse splits.

Tests: `BookEventTest.OnlyAStatedRatioExplainsAThirdCount` and `KnownIssueInputTest.ACorrectSplitWithTheOldPositionFirstIsRefused`.
