# ThreadSanitizer took reused addresses for races

**Symptom.** The storage tests gave reports in which two I/O threads of different servers wrote one address in `BlockBuffer`.

**Cause.** A buffer grows with `mremap`, which ThreadSanitizer does not intercept. It clears its record of a range only in `mmap` and `munmap`, so a buffer that
moved to the addresses which another had left inherited that one's accesses.

**Proof and fix.** The buffer now maps its new range first, and moves its pages there with `MREMAP_FIXED`. Nothing else changed, and the reports ended. The only other
report was a test's own `bool`, which two I/O threads set. The `tsan` stage now runs the tests of the store and of the replication. The fault sweeps take too long for it;
one of them, the sequences of faults with two copies, ran once without a report.
