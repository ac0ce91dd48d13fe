# A trade with two identifiers was known by only one

**Found by** an independent model tester of the latest fixes. The wrong books had status 0.

A repeated or corrected `Trade ID` counted twice if only one of its rows had an `Exec ID`. A cancellation's `Original trade ID` was
compared with the `Exec ID`, so it was refused, or removed another equal trade. Parts of both were regressions of the separate
numbering of the two columns. The cause was that a row recorded only its first identifier.

## Fix
A row records both. `IdentifierLog` gets a second entry for the trade identifier, and compares entries by their kinds, so the check
holds at any distance. The log includes the day, so the recent rows are also searched for a copy that lacks its date. A reference
is compared with the column that it names. The kinds also end a false refusal, of an `Exec ID` that equals a distant `Trade ID`.

Two shortcuts were considered. Refusing all equal rows whose identifiers are in different columns, as `--duplicates skip` does, would refuse
two brokers' files by default. Accepting a trade whose `Original trade ID` is its own `Trade ID` would add a correction to its trade.

## Cost
A row with both identifiers takes 48 bytes in `$TMPDIR`, not 24. `rankscan convert` of 2 million rows on 3 cores of a loaded machine,
in three alternating runs with equal fingerprints, with the other reader fixes of that day:

| Identifiers | Before, s | After, s |
|---|---|---|
| Ascending numbers | 0.85, 0.91, 0.92 | 1.02, 1.04, 1.05 |
| Random hexadecimal | 1.25, 1.32, 1.15 | 1.49, 1.34, 1.39 |
| Two columns | 1.21, 1.19, 1.23 | 1.61, 1.62, 1.62 |

Tests: `IdentifierTest`.
