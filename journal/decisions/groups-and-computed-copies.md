# Groups of partitions, and copies without their input

## The problem
On 64 machines a byte on the network costs 7 to 9 ns of CPU time, and the second copy of the output sent all of it: 18.3 bytes a record with fees, and 15 without. An
extent has 37 records of about 28 books, so half of it was [each book's first state](event-runs.md#records). The other half repeated a cell of the events' data set, which two machines already had.

## The states
| Option | Result |
|---|---|
| A lane merges its ranks' extents | It needs shared memory, and extents whose partitions change with each recovery. Not built |
| Each extent omits the books that its group has touched | A partition cannot know those without a further field in the scan. Not built |
| States as differences from the previous step | Estimated to save a third, since 2,300 trades of a book lie between. Not built |
| **A group's first extent lists all books** (chosen) | A dense state already has them. The other extents store 9 bytes and their events |

The encoder no longer sees a record. It had stored each record's difference from a prediction, so a wrong prediction only cost bytes. Now the decoder's arithmetic must equal the
kernel's. Each extent has the digest of the kernel's records, which the replay computes anyway, so a difference is an error and never a wrong record. A test compares both on random events.
With over 256 books an extent lists the books of its own events, as before, but their states before the events.

A continuation is unreadable after a predecessor of another form, such as an array of release 0.3, or one from a job with other groups. I first planned a group size in each block, and the
largest one in each range. That broke on exactly those mixtures. So the groups belong to the run: the manifest has them, every block repeats them, and a block with others is foreign. A resume without any
manifest takes them from the blocks. The price is that a run keeps the groups of its first job's machine count, and that two starts with different counts cannot be merged.

The groups are the chunks of a takeover, because the input's second copy lies in those. I had read "eight partners" and computed 3.2 bytes for groups of 8, a miss. The chunks are quarters, so groups have 16 partitions.
The weights of slow hosts later moved whole groups, and their input follows.

## The events
| Option | Result |
|---|---|
| The output refers to the data set's cells | It would also save two writes and two reads of 8.8 bytes. But "saved" would depend on a second layer's copies, which are not read back, not replaced when damaged, and restored only if there is room. Shards would need links, the commit record and the export's locality both layers. Not built |
| **The receiver completes a block from its own cells** (chosen) | Files, readers and the rule for "saved" stay as they are. A missing or different cell fails the block's checksum, and costs one more message |

The cluster's disks write 2.8 GB/s, so the bytes that the first option saves are cheap, apart from the receiver's reads of the input.

## Measurements
Five emulated hosts with 64 ranks each share four cores, and replay 40 million rows without fees from shards; extents and groups are those of the full night. Other work loaded the machine. Two alternating runs
each; the CPU time includes ranks that spin. Bytes are those of the network namespace, of which 0.54 are the scans'.

| Version | Sent bytes a record | Stored, one copy | CPU ns: no output | One copy | Two copies | `records --check`, ns |
|---|---|---|---|---|---|---|
| Before | 15.52 | 14.9 | 235, 213 | 432, 417 | 485, 478 | 58, 59 |
| Groups, and copies without input | 1.74 | 10.4 | 229, 217 | 309, 345 | 408, 357 | 40, 47 |

The two halves landed together. By the stored size, the groups alone take the copy from 15.0 to 10.4 bytes, and omitting the cells, the index and the padding from there to 1.2. States grow by a few bits
over the full night. On 64 machines all traffic of the steps, scans included, was 143 MB a host, or 3.0 bytes a record.

## The calls and the lag
On the cluster a call of all ranks took 55 ms, a round trip to a busy host up to 275 ms, and the copies of a lost host lagged by 4 s.

| Change | Effect, counted and not timed |
|---|---|
| The ranks' `fsync` overlaps the last transfers; disks, drains and changes share calls | The commit takes 8 calls instead of 13 |
| After `on_finish`, each leader compares its ranges with its committed ones | 2 calls instead of 13 |
| A checkpoint asks whether each leader has what the latest plan gave it | No pause, which drained all batches in flight, but one more phase. The plan comes from `compute_coverage`, so "saved" still has one definition |
| A disk counts as behind only after 2 MiB | A short stall pauses nobody |
| A block is closed at its age even if the same turn has just submitted one | It had grown by further batches, all of which a loss repeats |
| Scans repeat by themselves every 100 ms | They had waited for the next batch |
| One message for each target and pass, and four receiving threads | 1 round trip in a thread's pass instead of 16 |

The overlap first kept a host with a blocked `fsync` from being evicted. The other ranks slept between their calls, and so looked as busy as that host.

## Reading ranges
An export's cursors read 284 MB of 157 MB of files, because each read ahead beyond its range, and all of it entered the page cache. They now stop at the range's end, and read 32 KiB and more
directly: 166 MB. In three alternating exports of 16 million records the system time fell from 0.38 to 0.41 s to 0.25 to 0.29 s. The wall time did not change on that machine, where fresh pages are cheap.

## Restoration under churn misses its target
8 emulated hosts on 4 loaded cores replayed 1.5 billion generated rows in 150,000 steps, once each: 24.6 s without faults, and 89.6 s with a host replaced every 3 s (29 losses). That is 3.65 times, against
the target of 2.5. The digest was right. Some ranges lost both copies, and the passes that recomputed them took about the last 35 s. A run from files, beside a campaign on the same cores, failed because a
partition of the input lost both copies. The steps do not wait for restoration: `are_copies_behind` leaves it out. Including it is the next thing to try.

## A fault of the storage model
The sweep of killed ranks once found a committed block missing after a power loss. The model applied a killed process's interrupted `fsync`, which discards dirty pages, whenever that thread next ran. On a loaded
machine that was after its successor had verified the pages. A random delay of up to 8 ms there failed every sweep; with the restart waiting for the exit, as a launcher does, 12 of 12 passed with that delay.
