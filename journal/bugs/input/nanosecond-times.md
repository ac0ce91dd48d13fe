# Times less than 238 ns apart counted as equal

**Found by** an independent model tester of the operator's tools. A split that preceded an older trade was accepted, and `--duplicates skip` dropped one of two fills with one `ID`, with status 0.

A time was a double of seconds since 1970. It now also has its nanosecond, which decides only between two equal doubles.
Integer times were considered, but would change three stored tables, and still need floating point for a spreadsheet's day numbers.

At first the nanosecond was not stored. A tester of the reader's fixes found that a file could then begin 40 ns before the end of a converted one, so a purchase followed a later split.
The row table now has it for the first and last time of each book, in 8 bytes (`RowTableTest.AConvertedFileKeepsTheNanosecondsOfItsTimeRanges`).
Identified rows are stored without it, so two such rows with one `ID` and equal values are refused if one is converted.

Test: `TimeOrderTest.NanosecondsOrderAndDistinguishTwoRows`.
