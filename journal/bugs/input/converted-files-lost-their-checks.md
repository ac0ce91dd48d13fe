# A converted file lost the checks of its CSV rows

**Found by** independent model testers of trade input and of the operator's tools, and then known issues. The wrong books had status 0.

| How it showed | Cause |
|---|---|
| A split in two overlapping files applied twice if one was converted by itself | An event was stored without its date, identifier and netted account |
| A converted dividend of 4.8 cents on 500 units paid 2,400, although its row stated 24 | Only the replay has the opening position, and the amount was not stored |

## Fix

Trade files and manifests of version 5 have a **row table**, which conversions and launchers read, and ranks do not.

- Each amount is stored with its position as factor × opening position + offset. The replay of a CSV file uses the same table, so its
  further pass over the events is gone. Keeping that pass was considered, but a host with a share of the shards lacks most events.
- The first and last 65,536 dated or netted events other than trades keep their details, and pass through `BookEventLog` again when the file is read.
  Equal identifiers no longer distinguish two such events: between CSV files another check had refused those.

A new version number costs no more code than a change of version 4, whose files still open. The first attempt bound the table's header to the
fingerprint. A partly overwritten file then failed when it was opened, where an existing test expects the error at the event, so only the contents are bound.

## Cost

The table was [bounded](unbounded-row-table.md) after these measurements.
`rankscan convert` of 3 million rows with timestamps and amounts, three alternating runs on 2 cores of a loaded machine:

| Dividends without a quantity | Seconds before | Seconds after | Peak MiB before | Peak MiB after | Output after (72.0 MB before) |
|---|---|---|---|---|---|
| 2% of the rows | 1.12 to 2.16 | 1.24 to 1.34 | 244 to 281 | 246 to 305 | 80.9 MB |
| Nearly all rows | 1.34 to 1.58 | 2.99 to 4.17 | 193 to 210 | 865 to 877 | 326.7 MB |

A converted statement that begins with open positions is now refused without `--opening`, as its CSV file is. Files of earlier versions have no table,
and must be converted again to get these checks.

Tests: `RowTableTest` and `OpeningAgreementTest.TheAmountOfAConvertedInputMustFitPositionTimesPrice`.
