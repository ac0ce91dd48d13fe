# A slewed clock looked like congestion, and `EOPNOTSUPP` like a cache miss

An independent model reviewer of platform assumptions found both. They cost only speed.

**The clock.** The congestion detector lets two clocks drift by 500 ppm, and chrony slews `CLOCK_MONOTONIC` by up to 83,333. Allowing that much drift would
hide a queue that grows by 83 ms a second. Transit times now come from `CLOCK_MONOTONIC_RAW`, which is never slewed. The kernel's timestamp only supplies the
time that a datagram has spent in the socket. The cost is one more clock reading for each received batch, which was not measured. The machine's clock
could not be slewed, so `ClockSlew.DoesNotCountAsQueueingDelay` replaces `clock_gettime` in a program of its own.

**The cache.** overlayfs and tmpfs refuse a read with `RWF_NOWAIT`, so cached shards were read with direct I/O. `mincore` now answers in that case. Taking
"unsupported" for "cached" would have turned direct I/O off for every such file. Test: `File.KnowsThatAPageIsCachedWithoutNonBlockingReads`.
