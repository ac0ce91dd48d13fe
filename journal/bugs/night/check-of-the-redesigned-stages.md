# An independent check of the key ranges, the leaders' stages, the groups, early suspicion and the Parquet pages

A tester that wrote none of this code ran release builds on a machine with a load of 110 to 250 on 32 cores. It found no wrong result and no loss.
`tests/history/check-night` repeats a sample of the first four rows.

| Promise | Check | Count |
|---|---|---|
| Keys are compared byte by byte at any distance; a refusal names the earliest row; both exports have the model's records | `model_campaign.py` | 516 nights, 10 million rows: 366 accepted, 141 refused, 9 outside the model |
| A fault changes no record, closing book or exported row; any one directory may be missing or corrupt; each record has two local copies | `replay_campaign.py --night` | 114 jobs |
| The same with all stages of the key join | `--amended` | 120 jobs. In 62 the check of local copies did not run, because it selected a book that their input lacked |
| The same with a slow host, and Parquet | `--slow-host` | 30 jobs |
| A shared export is exactly the marker's list, even if a paused host continues after the end | One pause of 0.3 s or more, mostly in the export | 28 jobs |
| Differing copies of a file are refused, also by a resume after a kill in any stage | One row changed; in 15 nights the size was kept | 27 nights |
| A resume works on other host and rank counts, without manifests, and with cells that are damaged during the steps | Three jobs in a row, with opening books and a surcharge; then `--offset` and `--count` | 43 nights; see below |
| Parquet equals CSV in PyArrow and DuckDB | Null times, invalid UTF-8, texts of 300 KB, empty selections, two row groups, filters | 40 nights |

After the fix below, commit 75d52119 passed 50 jobs of `--night`, 50 of `--amended` and 18 of `--slow-host`, with about 520 faults, and two series of resumes with 3,000 partitions.

## A resume was refused because a returned host had earlier events

Five of the 43 nights ended with `output/events on host 3 has another data set: the partition count is "21", but "11" was expected`.
A resume on fewer hosts had lacked some events, and had converted the files again for its own `-n`. A later resume with the absent hosts
found two committed sets with one identity, and so did every further one. Nothing was lost, but the message named no fix.

`open_data_set` now treats such sets as absent. The conversion then runs, reuses the set that has its partition count, and replaces the other.
Choosing one of them would save that conversion, but only the caller knows whether its identity determines the content for any partition count.
Test: `ChangedInput.AResumeReplacesTheEventsThatAReturnedHostHasForAnotherRankCount`.

## A false alarm of the campaign

In `--slow-host` seed 121, a host was cut off for 5 s between its last call and the agreement on the outcome. It printed no result, so the check left out its
directory, and then a second one. Its records alone had the expected hash, and the export was complete. The check now includes such a directory.
That launcher was still running 10 s after the others had exited with status 0.

## The changed tests

| Test | As strict as before? |
|---|---|
| `IngestJob.ALaterJobRepeatsNoStageBeforeTheLastCheckpoint` | No job was killed in `pack` any more. Restored |
| `PackedBatch.ReturnsEveryValueInEitherDirection` | The currency column was no longer unpacked. Restored |
| `RecordCodec.*` | No event index or offset was large, although a night's exceed 2^31. Restored. The bound of 12 bytes a record with stored events has no successor |
| `record_codec_fuzzer` | Extents have no round trip, since the encoder needs the books. Their digest is checked instead |
| `Quarantine` with `--kill-after 60s`; `ChangedInput` with `--books 3`; `ModelJob`; the wait for voters in the campaign; the metrics ports | Yes: the preconditions changed, and no assertion |
| `BlockMessage`, `ReportSummary`, `KeyJoinProperty`, the typed causes, `generated_loop`, `partition_test` | Yes, or stricter |
| `stored/0.4.0/file-run` | The last release does not have it |

## A host that joins as the job ends
A later campaign from shards passed 304 of 305 jobs, on 9511eed3. In seed 347 a drained host started again while the outcome was being proposed, and exited with 1; the other hosts' records were right. A launcher
takes no outcome that precedes its first report, because it might belong to a later night. But it prints "waits as a spare" before that report has arrived. The same race failed
`LocalDisks.AHostWithoutRanksWhoseClosingFileBlocksFailsAlone` once, now that a job ends faster. Two fixtures that end a job right after that message now wait until `status` lists the spare. That wait never ended in `ReplacementStepCount`, which keeps the race. The launcher is unchanged.
