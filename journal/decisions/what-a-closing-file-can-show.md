# What a closing file can show

## The problem
The runbook says that trades which the opening books include are refused. Testers booked a night twice, a cancelled trade once and a reversal
twice, all with status 0. One replay of the same files refused each, because it has all keys. A closing file has a row for each book.

## What it records
Each field is a summary that combines over blocks, files and nights alike, so a chain of nights and one replay write the same file.

| Field | It shows |
|---|---|
| `last_time`, with removed trades and reversals | Any row that returns with its own time |
| `last_event` | An overlap under `--row-order file` |
| `last_trade`: key, quantity and price | An overlap under another `--date`, and a whole night of several books with new times |
| `reversals`: the 32 greatest ids, which begin with the trade's time | A reversal that returns with any time. If the list is full, a row without a time of its own and with a lower id is refused, so none passes twice |

| Option | Why not |
|---|---|
| All keys, or a Bloom filter | At least a bit for each trade, for ever: see below |
| The range of each book's keys | Keys that restart each day overlap as a redelivery does |
| The next night's first few trades against the last one, without reading events | It misses a long overlap, and any cumulative file |
| A minimum hash of each book's trades | A hash of each key in the conversion, and a short overlap rarely has the minimum |
| Every reversal | A feed that marks all cancellations as `reverse` would grow the file each night |
| No exemption for a reversal with its trade's time | It refuses every such feed, and the override hides the redelivery too |
| A new version of the converted formats | Release 0.4.0 ignores an unknown attachment, and then checks what it did before |

## What it cannot show
**Any key.** Take n possible trades of one book with equal values and times before a fixed last trade. Let a night have any half of them. All these
nights have the same books, and any two differ in some trade. Its reversal is right after one and wrong after the other, and so is its delivery with a later
time. A file that always decides correctly therefore differs for all of them, and needs about n bits. A bounded file must either accept a wrong row or
refuse a right one. Refusing would mean all reversals and all later trades. So these pass:

- rows that state later times, unless all of several books end with their last trade again;
- rows under a later `--date`, without their book's last keyed trade;
- the reversal of a trade that never existed, or was cancelled, corrected, or reversed before the last 32 if the row has a later time of its own.

A converted file has the same limit for the keys that it has cancelled: such a trade with a later time is a new one.

**Four faults of the input itself.** For each, a right input has the same bytes, so no reader can refuse only the wrong one.

| Fault | The right input with those bytes | What was tried or considered |
|---|---|---|
| A plain file is cut at a line end, or within an ignored last field | A shorter night | A size that is a multiple of 4,096 suggests a cut, but one complete file in 4,096 has it too. Only a count, a trailer or a compressed frame adds information |
| A schema is false | The feed that it describes | An ignored column's `values` make a new code an error. Guessing from words was deleted in 0.4.0, for its own wrong books |
| Keyless rows repeat scattered rows, and no time decreases | Equal fills at one time, in two files | `--duplicates skip` refuses every equal row of two files. As a default it refuses most divided files without exact times |
| Release 0.3 skipped a column when it converted (J9) | The feed in which that column means nothing | Two files that differed only in a column `flag` gave identical binary files with that release. Refusing them all would end the promise that they open, so a replay now warns |

## The properties
`night_property_test.cpp` generates feeds with all events, chains of corrections, cancellations and three forms of reversal. Its oracle knows each amendment's trade.

| Property | Seeds in the one sweep | In CI | It found |
|---|---|---|---|
| Any division into files, converted files and nights equals the whole, and is refused only if it separates a trade from its amendment or converts a reversal | 2,880 | 48 | Two needless refusals in the new code, for a book whose only rows were a trade and its reversal |
| A redelivery changes nothing or is refused | 2,880 | 48 | [A stale correction](../bugs/input/values-of-amendments.md) |
| A filtered replay, also of several nights, has the whole's books or is refused | 2,880 | 48 | [A hidden correction](../bugs/input/values-of-amendments.md) |
| Both key joins give the same events or error | 1,200 | 60 | Nothing |

`RANKSCAN_SEED_FACTOR` multiplies the seeds.

## The cost of a conversion
User and system time of `rankscan convert --ranks 4` on files of `generate_trades`, in five alternating runs on four cores of a machine with a load of 35:

| Input | Release 0.4.0 | Now |
|---|---|---|
| 16 million rows, 64 books | 3.86 s (3.80 to 4.22) | 3.98 s (3.95 to 4.25) |
| 8 million rows, about 50,000 books | 6.67 s (5.56 to 6.95) | 6.33 s (6.30 to 6.84) |

The medians differ by +3% and −5%, which is within the noise. The new build also has unrelated fixes. A night under `--date` that opens with a
closing file has [a further cost](../bugs/input/keyed-trades-under-another-date.md).
