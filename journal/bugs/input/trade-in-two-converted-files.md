# A trade counted twice if one of two overlapping files was converted

**Found by** the model that fixed [the same fault for splits](converted-files-lost-their-checks.md). The wrong books had status 0.

Two files listed the trade with the identifier 2 on 2031-03-14. As CSV files they were refused. With the first one converted, the position was
121 instead of 111. A converted file stored no identifiers, and time ranges reveal no overlap within one date.

## First fix: a sample (version 5)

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

## Second fix: all identifiers (version 6)

An independent model tester of the reader found that a row with another letter case, form of its date or price had another hash, and passed. So did a short overlap of
a file with n > 65,536 identifiers, since each shared row was sampled with a probability of 65,536 / n.

A converted input now stores every identified row with its values and time, in compressed blocks (`IdentifierTable`). `check_no_shared_trade` sorts them by identifier
on disk, and applies the rule for CSV files under each reading of a date. The objection in the first table was a wrong guess: no host's manifest needs the rows, because
a share cannot be read together with another file. Cancelled trades are stored too, or a trade that only the later of two overlapping files cancels would remain.

| Considered | Why not |
|---|---|
| The first and last 65,536 rows, beside the sample | Misses files that are sorted differently within a date |
| The same, and a refusal if the omitted rows' times and identifiers may meet another file's | Refuses a long morning and afternoon with dates and textual identifiers |
| Storing the entries of `IdentifierLog` | Their hashes include one reading of the day, and cannot be compared with a row without a date |

Cost of `rankscan convert` for two files of 1.5 million timed rows each, in three alternating runs on 3 cores of a loaded machine:

| Identifiers | Input | Seconds before | Seconds after | Peak MiB before | Peak MiB after | Output after (72.8 MB before) |
|---|---|---|---|---|---|---|
| Ascending | One CSV file | 0.66 to 0.81 | 0.84 to 1.07 | 175 to 189 | 191 to 193 | 68.9 MB (36.8 before) |
| Ascending | Both CSV files | 1.42 to 1.50 | 1.90 to 2.06 | 197 to 202 | 215 to 230 | 137.9 MB |
| Ascending | Both converted | 0.09 to 0.13 | 1.19 to 1.28 | 15 | 19 | 137.9 MB |
| Random | One CSV file | 0.86 to 1.10 | 1.23 to 1.37 | 138 to 147 | 161 to 183 | 85.5 MB (36.8 before) |
| Random | Both CSV files | 1.89 to 1.97 | 3.99 to 4.19 | 161 to 165 | 187 to 204 | 171.0 MB |
| Random | Both converted | 0.11 to 0.12 | 2.82 to 3.01 | 15 | 31 | 171.0 MB |

With the [row indices](cancellation-of-a-distant-trade.md) that came later, both CSV files took 2.16 to 2.19 s and 144.9 MB with ascending identifiers (before: 1.37 to 1.42 s),
and 3.47 to 3.69 s and 178.6 MB with random ones (1.61 to 1.85 s).

The replay of one converted input reads none of these rows. Converted files that reuse an identifier on one date, or without dates, are now refused as their CSV files are.

## What remains

A file of version 5 has only its sample, which is still compared, and earlier versions have no identifiers. No reader can recover them; convert the CSV files again.

Tests: `SharedTradeTest`, `RowListTest`, `RowTableTest.AConvertedFileDoesNotRepeatAnIdentifiedTrade`, `ALongConvertedFileSharesNoTradeWithAnotherFile` and
`AConvertedFileSharesNoTradeThatAnotherFileWritesDifferently`. `KnownIssueRowList` shows what remains.
