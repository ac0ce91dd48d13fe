# An independent check of the trade reader

An independent model tester checked the schema reader and the reconciliation, which it had not written. Each find has a
file beside this one. All feeds were written from memory of their layouts; none is a real delivery.

| Method | Count | Result |
|---|---|---|
| Small files through release 0.3 and the new reader | 86 | 12 that the release refused now gave books; 11 of those were wrong. See [lost refusals](lost-refusals.md) and [needless refusals](needless-refusals.md) |
| The inputs of the release's deleted unit tests, recorded by a patched test helper, through both readers | 1,965 | 44 refusals were lost and 11 results differed. After the first two rounds of fixes, 17 and 9 |
| Layouts of Interactive Brokers (statement and Flex), Binance, Coinbase, Kraken, TAQ, TRACE, RTS 22 and FIX tags, and odd amendments | about 45 | Four [wrong books](amendments-and-values.md) |
| Random feeds of three nights against an oracle in Python's `decimal`: FIX chains, `CANC` with `NEWT` or `AMND`, reversals, fees, multipliers, currencies, dividends, mixed zones and quoted line breaks. Written by Python, DuckDB and PyArrow, as files, directories, gzip, reversed or overlapping | 220 seeds, of 10 to 90,000 steps a night | After the first fixes: 215 equal, and 5 refused because a filter left no row. No night could be applied to its own closing file |
| Every prefix of six files, with `--expect-events` | 348 | Three wrong books, all with a delimiter at the end of the header |
| `variants` of one sample | 73 | No misreading |
| Five documented limits | 5 | Held |

Replaying the deleted tests' inputs found more in a minute than reading them would have, and is worth repeating whenever
a reader is replaced.

## What remains
Most of the 9 differing results come from accounts that now have books of their own. The 17 lost refusals include new features
(corrections, multipliers, accounts). These still give wrong books, although release 0.3 refused them:

- An ignored column other than `account` names two owners, and their equal splits or dividends have no date or different
  dates. So does a second file without the ignored account column.
- `--where` selects by a column without a role, and omits cancellations whose word is unknown, such as `Rückbuchung`.
- A key of 1000 is written `1.000` in a second file, which is also how a data frame writes 1.
- Keys restart each day, and a cancellation with the opposite side equals a trade of an earlier day with its key.
- A file has the newest row first, and beside its `Date` a `Timestamp` that is that of the report.

[Facts that the reader assumed](undeclared-facts.md) describes the later fixes of these.

## The removed tests
The replacements of `row_list_test`, `opening_agreement_test`, the two combination tests of `StoredFormats` and the three
cases of `input_test` are as strict for what the product still does. Most removed opening tests were of columns that are
now refused as unknown. No test shows that a host's share checks declared amounts; a manual run showed that it does.
