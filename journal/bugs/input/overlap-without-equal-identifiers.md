# Overlapping exports applied a trade twice

An independent model tester of clients and connectors found this. The wrong books had status 0.

## Symptom
With `--duplicates skip`, the common trade of two exports counted twice if one of them had no identifier for it, wrote 102
as `102.0`, or had the same `Transaction ID` with only the date.

## Cause
The search for a row that may be a repetition ran only for a row without an identifier in a file with an identifier column,
and compared identifiers for equality. An identified row needed the exact time.

## Fix
With `--duplicates skip`, every row that is kept is compared with the recent rows of earlier files, and is refused if one has
its values, possibly its time, and no other identifier. Without the option this applies to an equal `Transaction ID`.
`OverlapIndex` replaces the linear search, which would have taken 65,536 comparisons for each row.

The first fix was incomplete: 5 of 20,000 seeds of the new property test showed that an identified copy of a cancellation
without an identifier removed a second, equal trade. It is now refused, and all 20,000 seeds pass.

Further probes showed the same double count for `'1102` and `1,102`, for times that had lost their decimals, and for a
`Trade ID` in one file and an `Exec ID` in the other. The notations are now one identifier, and the other two are refused.
Identifiers that differ in letter case stayed distinct [at first](spellings-of-an-identifier.md), because some systems issue such identifiers.

Cost: 20 files of 50,000 rows without identifiers, with `--duplicates skip` on 4 shared cores, took 0.84 to 1.03 s and
41 MiB against 0.44 to 0.55 s and 15 MiB (3 alternating runs).

Tests: `RepetitionTest`, `ReformattingTest.OverlappingExportsGiveTheSameEventsOrARefusal`.
