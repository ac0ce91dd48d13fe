# An independent check of release 0.4.0

A tester that had written none of the code ran release builds of commit 15e6efe5, on 11 cores of a machine with a load of 130 to 230.
It found **no wrong result and no loss**. The campaign did not pass whole: 5 of its 560 jobs failed, because one host that had joined late exited with 1.
All records, closing books and exports of those jobs were right.

## Promises and checks

| Promise | Check | Count |
|---|---|---|
| A scan is exact, also provisionally; all live ranks get one outcome within the timeout; a failure leaves the buffers unchanged | `inject_faults.py`: all 52 scenarios, seed 404 with 20 faults and seed 405 with 40 | 104 runs, 3,377 faults; of the ranks' calls, 6,386,710 succeeded and 18,163 failed; 0 violations |
| A rerun gives the same bits; a short call keeps the round bound | The same | 236 reruns of a rounding operator |
| A loop gives the sequential result, and saved steps survive a kill; a launcher exits with 0 only if the job is complete | The same | 28 million applied steps |
| A fault changes no record; any one directory may be missing or corrupt; each record has two local copies | `replay_campaign.py`, from shards | 50 of 50, seeds 1-50 |
| The same from files, with the closing books and the export | `--night` | 109 of 110, seeds 2001-2110 |
| The same with all stages of the key join | `--amended` | 110 of 110, seeds 4001-4110 |
| The same with a slow host, and Parquet | `--slow-host` | 10 of 10, seeds 3001-3010 |
| A resume repairs damaged records, events and exports | `--amended --repair` | 59 of 60, seeds 6001-6060 |
| All kinds of events, fees, the surcharge, opening books and `--merge-by time` give the books of a model, from CSV, gzip and Parquet | `--venues --repair` | 158 of 160, seeds 1001-1160 |
| A shared directory has all records, and exactly the listed export | `--venues --shared --repair` | 59 of 60, seeds 5001-5060 |
| Keys are matched at any distance; a refusal names the earliest row; both exports have the model's rows | `model_campaign.py` | 300 of 300, seeds 1001-1300: 205 accepted, 91 refused, 4 outside the model |
| Differing copies of a file, or a resume with a changed one, are refused | By hand, on b41038b4: one price changed, with the same size and time | 13 of 15 attempts; see below |

The 500 jobs on local disks are the six rows from shards to `--venues --repair`. In 499 the check compared all records without one random host's directory, and again
with that directory corrupted. In the other one, a fault had erased a disk after the last recovery, and that counted as the missing directory.

The 560 jobs had 1,397 faults: 208 in `verify`, 199 each in `parse` and `steps`, 124 in jobs from shards, 129 in the export, 158 at the last steps, the commit or the
closing, and 9 to 78 in each other stage of the conversion. None hit `check` or `sample`, which are too short at this size.
In 13 jobs, a host that had been cut off or restarted near the end was still running 10 s after the others; the check accepts that.

Commit 3edc3330 has two later changes of the product. It passed 40 of 40 jobs of `--night` (from seed 7001), 58 of 60 of `--venues --repair` (from 7101), and 4 histories of 15 faults.

Not checked here: a real power loss or network file system, more than 9 hosts in a night, the MPI and C interfaces, the bound on applications, and all figures of speed.

## The failed jobs

| Seeds | What happened | State |
|---|---|---|
| 2009, 5042 | A host started again within about 0.1 s of the job's end, and exited with 1: "the job ended before this host had joined it" | Open. Its line had left the known issues, and is back |
| 1001, 1148, 6013; on 3edc3330, 7103 and 7156 | A host without trade files joined, got no ranks, and exited with 1 because it could not recompute its closing file | The job sent the books only after a recovery. [Fixed](#after-the-check) up to 16 KiB of them |

Six jobs were started twice, and count once. The tester interrupted seeds 14, 16 and 18-20 to limit its disk usage, and an exception of the driver ended seed 2010:
`pidfd_open` gave ENOENT for a process that it had paused, as it does if a thread has the pid. CI's histories use the same function, which now treats that as an exit.

## Other finds

- **A damaged commit record of the events kept a host out of the resume.** Its launcher exited with 2: "output/events has no committed data set". `DataSet::is_committed` had
  looked only at the file's name, and now needs an intact record. Catching the error in the launcher would have left shards with the same defect.
  Test: `ChangedInput.AResumeConvertsTheFilesAgainIfTheCommitRecordOfTheEventsIsDamaged`.
- A host that could not recompute its books printed only "cannot open" and a path. It now says that the job is complete, and where to get the file.
- Two launchers of one machine with the same `--output` count as a shared file system, so their records have one copy even if other hosts have disks. The manual now says so.
- The two attempts that were not refused had one binary trade file, whose copy differed on one of three hosts. Host 0 exited with 0 and the digest of the two equal copies.
  Such a file's hash is a part of the job's identity, so the third host presumably counted as absent; its log was not kept.

## The checker

The campaign had compared with the product's own run on one rank, and had no merge, opening books, shared directory or repair. It also accepted a rank that crashed and
restarted, any exit status but 1, an unverified result, a wrong closing file on a host without ranks, and an export that differed from its marker. Those gaps are closed.

Twelve planted defects each failed it: one copy, another fee, no `--verify`, a deleted part, a changed byte in a part, a changed digit in a closing file and in an export,
a repeated and a missing file of the export, SIGABRT of a rank, and the statuses 1 and 134. `test_check_*.py` plants defects in the other histories.

## The changed tests, from b41038b4 to 5e3876af

None needed restoring. The changes of a fault test's timing or workload are listed, although they keep the assertions.

| Tests | Change | As strict as before? |
|---|---|---|
| Drivers and fixtures | They wait for events, and kill a whole host at once | Yes |
| `DataSetTest.*`, `NameLookup.*`, the bounds on hangs | Longer timeouts | Yes: none asserts a duration |
| `DataSetFault.AHostCanBeLostRightAfterTheDrainOfItsPartner`, `Faults.ARankThatResumesNearTheDeadline...`, `Trace.HasAFailedCall...`, `ClusterStop.TheCommandReturns...`, `history.survivors`, `KnownIssueJobEnd.*` | Longer timeouts | The same assertions. They no longer cover an agent that has only tens of milliseconds to answer |
| The replay's fault tests | Fewer steps, with a link delay or a throttled disk | The same assertions, on smaller workloads. `AJobWhoseOnlyAgentWasKilled...` may now be killed before its first checkpoint |
| `NightFault.*` | It skips the export of a paused host with an earlier marker | It now also compares all other markers. The manual says to read only listed files |
| The storage model | A kill no longer counts as damage, and a torn block before the checkpoint explains a snapshot | The first is stricter and the second looser. It still requires that output is missing |
| `RecoveryPolicy.TheJobMayRecover...` | One assertion is inverted | That assertion was the defect |

## After the check
The job now always sends the books, if they compress to 16 KiB. The condition had been "only a recovery takes a host's ranks", which overlooks a host that never had any.
Seeds 1001, 1148, 6013, 7103 and 7156 then passed, once each. Their faults depend on timing, and only three of those runs had a joining host again. `ReplayOutcome.ASpareGetsTheBooksFromTheJob` is the test.
