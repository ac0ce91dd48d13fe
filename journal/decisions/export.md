# The export

## The problem
One thread printed the night's records for ten minutes, without keys, times or prices, and only with the directories of all hosts at hand. The budget is about 100 ns
of CPU time a record, on the hosts that store the output.

## Speed
10 million rows of `generate_trades`, 18 or 19 columns, four cores of a virtual Xeon with a load of 35 to 200 on 32 cores. Times are user and system time of both processes, two runs each.

| Writer | ns a record | Bytes |
|---|---|---|
| PyArrow's `write_table` of the decoded table, which is the writing alone | 1,140 to 1,360 | 68 |
| DuckDB's `COPY` of that table, likewise | 1,190 to 1,340 | 64 |
| Own dictionary and PLAIN pages, Arrow's delta encoder and page checksums, uncompressed | 590 to 610 | 75 |
| The same with Snappy | 700 to 710 | 42 |
| With LZ4 | 710 to 740 | 42 |
| With zstd | 870 to 920 | 34 |
| Snappy; own delta encoder; no page checksums; no search in wide decimals; faster runs | 395 to 420 | 47 |
| **No search in keys either; keys split once** | 307 to 430, in all runs | 47 |

The third to seventh rows have one kept column more, and the load differed between rows. In four alternating runs the keys' compressor alone gave 318 to 381 ns against 304 to 397, which shows
no gain, although its share of the profile fell from 7% to 2%. So the budget is missed by a factor of three to four on that machine; an idle one was not available. No function has more than 6%.
From profiles, Snappy's search took 130 ns, Arrow's delta encoder 70, and its CRC 22. The marker's checksums cover the files instead of that CRC.

Arrow frames the pages and writes the footer. The helper gets columns through shared memory and returns bytes, so one piece of code writes, hashes and synchronises both formats.
A decimal of 38 digits is 16 big-endian bytes, of which the first 5 to 10 repeat the sign. Emitting a Snappy copy of the previous value's leading bytes needs no search, and costs
5 bytes a record more than the search did. The three states take about 34 of the 47 bytes. A narrower type would make the schema depend on the values.

I expected the first CSV writer, with `std::string` and the existing decimal formatter, to match the old printer. It took 460 ns against 270. With digits in words it takes 280 to 300, decoding included.

On 64 virtual machines of two cores, the stage took 11 s for 3 billion records. In the last tenth of that night, 27% of the cores' time was idle, and 19% cleared new pages of the page cache.
The files are now written directly from one reused buffer, and two threads for each core cover the waits. On the development machine, where pages are cheap, that gains nothing: 2.5 to 3.1 s against 2.5 to 2.7
on two cores, in four alternating runs. Its gain on those virtual machines has not been measured yet.

### Pages in the exporting process
On 64 machines the copy of each batch to the helper was the third entry of the profile, and the helper's first reads of it seemed to miss the cache. So the page encoders, which used
nothing of Arrow but its page headers, moved into the command. The helper now writes only footers, and compresses the rare page that needs a real Snappy search. Its shared memory is gone, and
it loads its libraries while the first file is encoded.

I expected a fifth less CPU time. On a loaded machine, in two alternating runs, it was 292 and 300 ns a record against 295 and 317, and the files grew by 4% because pages are shorter.
The encoders were not waiting for the cache. Keys take about 55 ns in five functions, and no other column more than 12. It stays for the simpler protocol.

The launcher now passes Arrow's version to its ranks, since starting the helper to ask took 0.3 s of the plan and again of the first task. Files are half as long, because the stage's tail was 1.4 s.

## Tasks
Ranges cannot be derived from the step and partition counts: after a takeover, no host has all steps of a partition. So one host that has the commit record groups
partitions and steps by the directories that store them, and its plan is a task's summary. It also has the metadata, so a host without a directory can take part.

## The commit
| Option | Fault |
|---|---|
| Each task renames its file | A host that is replaced keeps visible duplicates, however early it was lost |
| A second stage with one renaming task for each directory | It waits forever for a lost host |
| That stage, with tasks that any holder may repeat | Idle hosts repeat files needlessly |
| **A callback on every host at the end of the stage, repeated after a recovery** | A host that is cut off during its renames can keep duplicates |

No protocol removes the last case on local disks, so the marker decides. In a shared directory, a paused process could still delete the marker or a later job's files. Every change is therefore a
rename into or out of the job's staging directory, which the commit revokes. File names have a hash of the plan and of the encoder's version, so equal names have equal bytes.

## Types
A timestamp that is adjusted to UTC becomes DuckDB's `TIMESTAMPTZ`, which has microseconds. So times have no zone, and `time_base` says what they are.
A user's record type is NumPy's `dtype.descr`, which is already JSON, so Python needs no helper.

## Finds
A fault campaign killed a rank during a replay's export, and the job failed with a missing file. Inside a loop, a recovery unwinds the export and calls it again with the finished
tasks' results, but the first call had removed its staged files. My tests had run the export only after the loop. The commit now depends on the results alone, and the tests run both ways.

The first plan counted offsets only if the metadata named no events. A migrated run of 0.1.0 has new metadata and old extents, so its export failed. The manifest's version now decides.

## The cost of a record

| Format | Bytes a record | CPU time a record |
|---|---|---|
| Parquet | 47 | 0.31 to 0.45 µs |
| CSV | 154 | 0.58 to 0.65 µs |

These are for `rankscan records --export` of 10 million rows of `generate_trades` with 64 books, fees and 18 columns, on two to four cores of a virtual Intel Xeon, while other jobs were running.
A file has about half a million rows, and is written past the page cache.
