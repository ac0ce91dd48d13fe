# Synchronising the output of a conversion

Both faults came from a model's reading of the code against the kernel's documentation.

**A directory of mode 0300.** `convert` wrote its file, could not open the directory to synchronise it, and deleted the
complete output. It now calls `syncfs` on the file in that case, which also flushes other programs' data.
Test: `ReplayInput.ConvertsIntoADirectoryThatCannotBeRead`.

**`fsync` on a reopened descriptor.** Each shard was closed after each write, and opened again to be synchronised. The
kernel keeps a write-back error in the inode, which it may evict once the file is closed. We did not reproduce a lost
error. A shard now stays open until it is synchronised, and `convert` raises its limit on descriptors. If the shards
exceed half of that limit, each write is synchronised before its file is closed, which is slower; we did not time it.
`syncfs` on one descriptor was rejected, because it reports errors only since Linux 5.8, and then also those of other files.
Tests: `ShardTest.AShardStaysOpenFromItsFirstWriteUntilItIsSynchronised` and `ReplayInput.ConvertsToMoreShardsThanItMayOpenFiles`.
