# Words in names depended on capitals and separators

An independent model tester of clients and connectors found this. The wrong books had status 0.

## Symptom
`IsCancelled` was refused but `iscancelled` was booked. `UTCTime` was shifted by a zone column, which let a split pass out
of order. In opening books `Side description` = `Short position` was read as long, while `Consideration` and `Shortable`
were refused. Remarks such as `Cancels T2` were booked. `Pacific/Marquesas` was read as a month, and `Session type`,
`Algo type` and `Off-book` were refused.

## Cause
Some checks split a name at separators and capitals, and others searched it for a substring. The first misses joined
words, and the second finds `SIDE` in `Consideration`. Only the first word of a remark could be a mark.

## Fix
`WordList::occurs_in_name` serves flags, UTC, currencies and the sides of opening books. A word needs a boundary on both ends if it has
up to 4 letters, at its start if it has 5 or 6, and none otherwise. A boundary is a separator, a capital or a common word
of column names. A plain substring search was rejected because it finds `STORNO` in `Investor No`. Opening books classify
each column once, and then judge the words of its values. A participle or a verb is a mark anywhere in a remark. A zone
identifier is one word, so `Australia/West` and `Etc/GMT+5` are no longer misread either. The types of a session or an
algorithm are remarks, which are still checked for marks.

Cost: every word of a remark is now read. With that and the [signs of amounts](amount-signs.md), 1 million rows with two
amounts and a description of 6 words took 0.58 to 0.61 s against 0.46 to 0.47 s (4 shared cores, 3 alternating runs).

Tests: `ColumnRoleTest`, `BooksFileTest.TheWordsOfANameAndAValueShowWhetherAPositionMayBeShort`.
