# A stale export restored a cancelled trade

**Found by** an independent model tester of trade files. One conversion had a trade, the next added its cancellation, and the third an exact copy of the trade's row. The position was 5 instead of 0.

**Cause.** A regression: since [the cancellation is stored](rebooking-in-a-rolling-conversion.md), any later row with that identifier counted as a rebooking.

**Fix.** The row is stored with its own state, `kStoredAsCancelled`. A later row with its identifier, values and time is refused again; a corrected one is accepted.
Cost: a real rebooking that changes nothing is refused too. CSV files in one command still take such a row as a rebooking.

Test: `IdentifierTableTest.AStaleExportDoesNotRestoreATradeThatARollingConversionCancelled`.
