# A trade counted twice if one of two overlapping files was converted

**Found by** the model that fixed [the same fault for splits](converted-files-lost-their-checks.md). The wrong books had status 0.

Two files listed the trade with the identifier 2 on 2031-03-14. As CSV files they were refused. With the first one converted, the position was
121 instead of 111. A converted file stored no identifiers, and time ranges reveal no overlap within one date.

## Fix

`IdentifierSample` keeps the 65,536 smallest hashes of identifier, values and day. A repeated row has one hash, so both files keep it if it is small.

| Considered | Why not |
|---|---|
| Storing every hash | 12 bytes a trade are 36 GB for 3 billion, in each host's manifest |
| Storing the first and last rows | They are disjoint in two files that share a long day |
| Refusing converted files that share a date | Morning and afternoon files do |

Cost: up to 786 KB for each converted input. Converting 3 million identified rows took 1.65 to 2.09 s instead of 1.43 to 1.65 s, in three
alternating runs on 2 cores of a loaded machine. A CSV file that cancels a converted trade and books it again with the same identifier, values
and date needs `--duplicates keep`, or one conversion of both CSV files.

A later tester found that `--duplicates keep` stored no sample, and that the hash included the kind of the column. The sample is now always stored. It has
both identifiers of a row, and their kinds decide which entries are compared, since equal executions may share a `Trade ID`. Such a row takes two entries.
Tests: `RowTableTest.AConversionThatKeepsDuplicatesStoresItsIdentifiers` and `ATradeIsFoundInAnotherIdentifierColumn`.

## What remains

A row with another letter case, form of its date or price has another hash (`KnownIssueInputTest.AConvertedFileCanShareATradeThatAnotherFileWritesDifferently`).
Omitting those from the hash would refuse case-sensitive and daily identifiers. Storing them beside it was not tried.

If the longer file has n > 65,536 identified rows, each repeated row is found with a probability of about 65,536 / n, so a short overlap can pass.

Tests: `RowTableTest.AConvertedFileDoesNotRepeatAnIdentifiedTrade` and `ASampleRevealsAnOverlapOfLongFiles`.
`KnownIssueInputTest.ALongConvertedFileCanShareATradeWithAnotherFile` shows what remains.
