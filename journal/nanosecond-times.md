# Times less than 238 ns apart counted as equal

**Found by** an independent model tester of the operator's tools. A split that preceded an older trade was accepted, and `--duplicates skip` dropped one of two fills with one `ID`, with status 0.

A time was a double of seconds since 1970. It now also has its nanosecond, which decides only between two equal doubles.
Integer times were considered, but would change three stored tables, and still need floating point for a spreadsheet's day numbers.

The nanosecond is not stored. The order of a converted file and another file is therefore checked only to the double's precision, and two such rows with one `ID` and equal values are refused.

Test: `TimeOrderTest.NanosecondsOrderAndDistinguishTwoRows`.
