# An independent check of the column converter and of Parquet input

The checker, a model, had written none of this code.

## Method
A script drew feed layouts of 40 to 25,000 rows, and compared each record's position, cash, fees, names, key, source row and time
with Python's `Decimal`. It varied the column order, delimiters, quotes, padding, line ends, eight forms of time, decimal commas,
fees, multipliers and cancellations; and for Parquet the decimal and timestamp types, doubles, dictionaries, page sizes and row groups.

| Instruction set | Files | Equal to the oracle |
|---|---|---|
| Native | 475 | 462, of which 214 were Parquet. The other 13 have times on 1969-12-31, which is read as the placeholder of a time without a date: their books were right, or they were refused |
| At most AVX2 (`qemu-x86_64 -cpu max`) | 60 CSV | 60 |
| Baseline (`-cpu SandyBridge`) | 60 CSV | 60 |

The tests of `csv/` and `schema/`, and the three CSV fuzzers with 3,000 inputs each, ran with the parser under AddressSanitizer and
UndefinedBehaviorSanitizer, which reported nothing. `rankscan-parquet` and the reconciliation were not instrumented.

## Finds
About 40 single Parquet files then probed the types.

| Symptom | Cause | Fix |
|---|---|---|
| `--where-not date=2031-03-15` on a data frame's timestamp column, and `--where-not bust=1` on a boolean one, omitted nothing, with status 0 | A filter compares text, and a user cannot see that of a typed value | A filter on such a column needs the form of its values |
| A date column of midnights in Tokyo, beside a time column, dated each trade a day early | Parquet stores the instant in UTC | Such a column must be at midnight in UTC. Only its first values are checked |

Not changed: a duration has no Parquet type, so it is read as a number, and 34,200 s as a spreadsheet's day. That changes the exported time, and no book.
