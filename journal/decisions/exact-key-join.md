# One exact join for cancellations, corrections and repetitions

## The problem
The earlier reader matched a cancellation within the last 65,536 rows, by identifier or by equal values, and refused every correction.
Repetitions were found by five mechanisms (a window, an identifier log, a sample, a table in the converted file, and a comparison of
shared trades), each with guesses about letter case, rounding, restarts and columns. Eight known ways to wrong books came from those
guesses, and a clearing house's ordinary files were refused: late cancellations, and any correction. The matching was also serial.

## The design
1. Each batch of rows is packed and spooled. The hash of each key goes to one of 1,024 partitions.
2. Each partition finds the hashes that occur twice. Those rows, and all amendments, are read again.
3. They are sorted by their exact keys, then along chains of corrections, then by trade. The result is at most one edit for a row.
4. A last pass applies the edits, and summarises each batch for the [checks of order](batch-summaries.md).

An entry of step 1 takes eight bytes: 40 bits of the hash, and 24 for the row within its run. The partition adds 10 bits. At 3 billion
rows, 50 bits give about 4,000 false pairs, which step 3 separates. The property test truncates the hash to 0, 2 and 6 bits.

## Options
| Option | Why not |
|---|---|
| Send whole rows to the partitions, in one pass | About 60 bytes a row instead of 8, which is the whole network budget of a distributed night |
| Use the general external sort for all hashes | Not built. The sort turned out to cost microseconds for each row; partitioning and a hash table cost 25 ns |
| Spool the batches as they are in memory | 92 bytes a row. Fixed widths for each column take 44 with the key and its hash, and still let step 2 read single rows |
| Book a correction at its own row, and remove the trade | It needs no chains, but a split or dividend between the two rows would then miss the trade |
| Follow chains serially, or in memory | Unbounded if most rows are corrections. Pointer jumping takes 12 rounds for a chain of 3,000 |
| Compare identifiers after folding case and rounding, as before | That was the source of the wrong books. Keys are bytes |

A key that is known only by its column's name stays scoped by book and side, as before, because a clearing house lists both sides of a
trade under one identifier. A declared key is global, so that a correction can move a trade to another account.

## Skipping duplicates
"Trade, cancellation, equal trade" is either a stale overlap or a rebooking. A real overlap is a consecutive range, so it repeats the
cancellation too. The rule is therefore that the last row of a trade must be, or repeat, its last amendment. It replaces a dozen special
cases, and also covers a correction back to an earlier value in a file without times.

Not supported: a cancellation followed by a correction under the same key, as MiFID's CANC and AMND. With AMND declared as a trade, it
needs `--duplicates keep`, and a second amendment of that key is then refused.

## Where no key can tell
Files without keys are compared in three ways: by a sum of their events' hashes; by polynomial hashes of each suffix of one file and
each prefix of the next, and of each window with the next file's length; and by the same join on values and times, for corporate actions,
for files with different key columns, and with `--duplicates skip`. The plan was to compare only the last and the first row. That misses
every overlap of two rows or more within one date, and the general form is 30 lines. All three only refuse, so a collision cannot change books.

## Stored input
A stored input is read as rows with keys, so the join needs nothing else. It lacks the rows that became no event, and a stale export
could restore a cancelled trade. Storing those keys was rejected as a second mechanism: such an input needs disjoint times instead.
The first version also combined files of earlier releases if their times were disjoint. That was wrong, because their converter could
leave an account or a contract out of a book's name, and only the deleted tables knew it. They are refused.

## Measurements
Generated files of 8 accounts and 8 symbols, with one cancellation in 4,096 rows at distances of up to the whole input; `-O3`, 3 cores
of a virtual machine at a load average of 15 to 60 on 32 cores. A specialised parser that takes 98 ns a row on the idle machine took 143 to 150
here. Three runs each; CPU time is user and system time.

| Input | CPU a row | Time | Peak memory |
|---|---|---|---|
| 3 million rows in one file, near cancellations, earlier release | 2,690 to 2,900 ns | 4.1 to 4.2 s | 180 MiB |
| The same, now (equal fingerprint) | 860 to 900 ns | 1.0 to 1.1 s | 132 to 139 MiB |
| 3 million rows in 3 files, far cancellations | 810 to 880 ns | 1.3 to 1.4 s | 132 to 141 MiB |
| 30 million rows in 30 files | 840 to 960 ns | 9.5 to 12.1 s | 158 to 161 MiB |
| 10 million rows on 1 core | 730 to 1,070 ns | 7.4 to 11.0 s | 133 to 140 MiB |
| The same on 3 cores | 880 to 1,110 ns | 3.3 to 8.1 s | 116 to 143 MiB |
| 3 million rows with 49,578 books | 1,370 to 1,440 ns | 1.7 to 1.9 s | 184 to 200 MiB |

The closing books of the 30 million rows and of the 49,578 books equal the generator's own.

**The target of 300 ns a row is missed**, and 8 cores were not measured. A profile at 740 ns has about 430 in the parser, 150 here (packing
25, partitioning and comparing hashes 25, unpacking 20, summaries 15, the rest copies and system calls), and 110 in the writer.

| Change | Gain |
|---|---|
| Unpack by column instead of by row. An empty `std::optional` was cleared with `rep stos` for each row | 86 to about 45 ns in profiles under different loads |
| Concatenate batches on the encoder threads | 37 ns less serial work a row, and 30 remain in the last pass. No change of the time on 3 cores |
| Sort pointers to rows | A million rows given twice: 17.0 to 11.9 s of CPU, one run each |

A skipped repetition still costs about 5 µs for each of its two rows, twice the earlier reader's cost: whole rows of 300 bytes pass two
sorts, with a lock for each. Memory stays bounded: 92 MiB for 1 million repeated rows and 95 MiB for 3 million, without the writer.
With many books a batch has a summary for almost each row, and merging them is serial. Partitioning the books would remove both the cost and the limit.

Comparing two conversions byte by byte showed that the padding of a source row entered the stored history. A test now compares the bytes.

The change deleted 11,564 lines of source, with the earlier parser, and added 3,679.
