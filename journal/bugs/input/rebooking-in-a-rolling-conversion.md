# A rolling conversion refused a trade that was booked again

**Found by** an independent model tester of trade files. One conversion had a trade, the next added its cancellation, and a third, which booked it again at a corrected price, was refused as an overlap.

**Cause.** The identifier of a converted trade was stored as live after its cancellation.

**Fix.** Such a conversion rewrites the stored identifiers and marks the row as cancelled. If a cancellation matches several converted rows, as with equal trades and identifiers that restart each day,
all stay live: marking them all would hide a later overlap. Booking such a trade again is still refused; `KnownIssueRebooking.*` shows it.

Cost: two more passes over the identifiers and a second temporary copy of them, only in a conversion that cancels a converted trade.

Test: `IdentifierTableTest.ARollingConversionStoresTheCancellationOfAConvertedTrade`.
