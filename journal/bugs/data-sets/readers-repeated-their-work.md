# Readers repeated their work (S4, S6, M1)

**Found by** a model tester at the limits, and by timing the runbook's command on 64 machines.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `compare files` took 0.5 s for 2,500 files without keys, and 50 s for 25,000 | Each reader sorted all chunks of the set into a block plan | The readers of a set share the plan | `Scaling.TheReadersOfASetShareOneBlockPlan` |
| It then took 0.06 and 2.2 s | Each load still visited all chunks of its block | The plan indexes them by partition: 0.03 and 0.23 s | `Scaling.ABlockPlanFindsExactlyTheChunksOfAPartitionRange` |
| `--verify` took 233 s of a night of 282 s | A reader loaded blocks of many steps, and read ahead, for a task that needed few steps | [Each host verifies its own partitions](../../decisions/verification-on-the-storing-host.md) | `ResourceUse.VerificationReadsTheEventsAtMostTwice`, `BoundaryVerification.*` |
| A rearrangement of 200 MB of shards read 3.8 GB | The same | `DataSetReaderOptions::scanned_cells`, which every sequential reader of events sets | `ResourceUse.ARearrangementReadsTheEventsAtMostFourTimes`, `RemoteRead.AScanTransfersItsRangeOnceInFewRequests` |

**Wrong guess.** I took the first fix for the whole one, because the tester's script passed. It compares the stage with the parse, which hid a factor of 36 for
ten times the files.

**Cost.** A plan has 16 more bytes for each chunk, and lives as long as its set. A rearrangement still reads the chunks at its tasks' ends twice. Larger tasks would
avoid that, but the division into tasks is a part of a set's fingerprint.

**A changed test.** `RemoteShards.DamagedCopiesGiveAVerifiedResultWithoutARecovery` damaged pieces that only the old verification read. It now damages a piece of each
host's own partition, and requires the warning of both hosts instead of either.

**A flaky bound.** The test of the rearrangement allowed a total of 5 times the shards' size, and failed once under the sanitizers. In 112 runs the total was 4.4 to 5.3 times,
and it also exceeded 5 in the release build on one core. The bound is now 6; the bug read 19 times the size. The likely cause of the spread, which was not confirmed, is that
a chunk at a task's end is read again when another rank takes the next task.
