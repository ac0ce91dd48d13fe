# Damaged or foreign derived data failed jobs and their resumes

Model testers found those with an id, and the README listed the rest. The trade files were intact in every case.

## Events without an intact copy (N10, O6)
One damaged byte in `OUTPUT/events` failed every resume. The loss of all hosts with a part failed the job after `--recover-timeout`.

**Cause.** A resume accepted the set by its index files. Within a job, only the tasks of one `write_data_set` could be repeated, and those of the stage `pack` need all earlier stages.

**Fix.** A resume verifies the events and the conversion's checkpoints when it opens them (`verifies_cells`), and converts again unless each partition has an intact copy.
Within a job the leaders [repeat the conversion](../../decisions/repairing-events.md). L8, the same for a recomputable set, was already fixed.

**Tests.** `LostEvents.*`. In 48 further jobs all events were removed or truncated, and a rank or host was killed, paused or drained during the second conversion. All gave the right books.

**Cost.** A resume reads all copies of its events once. Each epoch with a data set has one more call of one word. Neither was timed.

**Limit.** The events of release 0.4.0 have other bytes, so the job fails and its resume converts all of them.

## Parsed rows on a host without the trade file (N12)
A host was preferred for its stored rows by their name, which lacks the file's hash. If they were stale or damaged, it could not parse the file again, and failed the job with "cannot open".
It now requests a recovery, and from then on offers such rows only after it has verified them. One recovery covers any number of files.
Tests: `Resume.TheParsedRowsOfAFileThatOnlyOtherHostsNowHaveAreIgnored` and `Resume.DamagedRowsOfAFileThatOnlyOtherHostsNowHaveAreIgnored`.

## Directories of several attempts (N15, O13, L16)
Attempts that start on separate disks get another `group_host_count`, or after an upgrade another run id. Their blocks cannot be mixed, and `check_same_start` refused the directory.

**Fix.** The job selects one attempt: one whose id covers the whole identity, then the latest checkpoint, then the most directories. It supersedes the others as it does a run without an identity:
the manifest is renamed, and all files stay. A reader takes the furthest attempt whose output is complete, which costs one more read of mixed directories. Without one it fails, because `records --local` would omit records.

**A second cause.** Readers matched a commit record's files by name, in any directory. A superseded directory keeps a `part-00000` with the name of another host's listed file, so the match now includes the directory's index.
Files that were copied into another directory are therefore verified when they are opened.

**A third cause,** which showed when the attempts also had other rank counts: the default of `--steps` depends on `-n`, and the step count is a part of the identity. Without `--steps` and a surcharge no book depends on it,
so the replay names it as `variable_step_count_name`, and a job that has a run supersedes one that differs only in it. It takes the count of the attempt with the greatest share of saved steps, instead of the greatest count.
Readers still refuse such a mixture, and so does an export whose directory has the other attempt's export.

**A wrong guess.** The reader first kept the other attempts' directories by path. The model disks of the unit tests all have one path.

**Tests.** `Resume.ADirectoryOfAnAttempt*`, `Resume.AReaderRefusesTwoIncompleteAttempts`, `Replication.ADirectoryOfAStartWithOtherGroups*` and `ChangedInput.AnEarlierRunsDirectoryJoins*`.

## Missing and damaged manifests
A damaged manifest had to be deleted by hand. A directory that was removed during a loop got copies but no manifest, and failed a later restart with "already holds a run".

**Fix.** A damaged manifest counts as missing, so the other files must belong to the run. It is renamed, and only if its first or last member, or a prefix, shows that it was one. The writer of each checkpoint restores a missing one,
and a running job accepts a directory without one. Tests: `Resume.AJobContinuesItsOwnDirectory*`, `Resume.AJobRefillsItsDirectory*` and `SavedOutput.AManifestThatTheDeviceCorrupts*`.

**A wrong first fix** also created a missing directory again. Three existing tests failed, and were right: a directory that disappears may have been on a disk that is no longer mounted, so it still evicts its host.

**On NFS** an exclusive rename is a link and a removal, and that removal could hit the manifest of a concurrent job. It is now a rename to a private name, which is undone if it has taken another file.
`FileSystem.ARenameByLinkRemovesOnlyTheFileThatItHasLinked` shows the interleaving on a local disk; it was not run on NFS.

## Conversions and data sets

| Bug | Cause | Fix | Test |
|---|---|---|---|
| O19: distributed shards could not be converted or extended | A task read only its own directory | The leaders open them as a data set, or import the shares of release 0.3, before the parse | `Resume.ShardsOnLocalDisks*`, `Resume.TheSharesOfAnEarlierRelease*` |
| A `convert --nodes` that was killed between two commit records was refused | It never resumed | It resumes if a host has files without a record | `KeptFiles.AConversionThatWasKilled*` |
| A job with `--nodes` replaced a concurrent job's events | It replaced any, in case a late host brought old ones | `replaces_other_set` now needs only the hosts that have the set, so each launcher decides by what it saw at its start | `ConcurrentReplay.AJobWithSeveralLaunchers*` |
| A job removed another's temporary set while that set's leader was replaced | Only the leader locked the claim | The deputy locks it too, once the set is committed. A host with one rank, and a set inside `run_on_leaders`, still have only the leader's lock | `DataSetOrigin.ATemporarySetStaysClaimed*` |
| A subgroup refused its own set after its mark | Only the job's marks reset the counts of calls | A subgroup with marks counts its own calls, under a key that differs for a later subgroup of the same members | `DataSetOrigin.ASubgroupThatReturnsToItsMark*` |

## The sweep
`tests/history/damage_sweep.py` has about 700 jobs: a finished night and three killed ones, five kinds of damage to each kind of file, on one host, on all and in a shared directory, and ten rearrangements. Its first whole run passed 696 of 708, and the last all of 693; the count depends on the files that a kill leaves.

It found one further bug. An empty or missing `.rankscan-export/id` on one host failed every resume on all hosts. The marker, or else the names of the recorded plans, now show whose export it is, and the file is written again.
The test is the sweep's sample, `history.damage`.

**A file that the user may not read is not treated as damaged.** On one host it evicts that host. On all hosts the job fails and names it, and the sweep checks that the resume after `chmod` succeeds.
An unreadable manifest or marker can be another run's, so a job must not replace it. Ignoring unreadable files of the other kinds would be safe, and was not built.

The sweep omits the closing file, which is refused and kept if it is no longer recognisable, and the launchers' state.
One job of an earlier run failed because its resume started while a killed agent still had the rendezvous port. The sweep now waits for the killed processes.

## Still open
- **A reboot of all hosts with a part of the output, between a loop's return and the job's end,** fails the job; a resume succeeds. A new launcher would have to prove that it has the earlier one's disk, for each
  committed output: its state directory can be as old as the disk. That needs a change of the final audit and its model, which was not attempted. Test: `KnownIssueReturnedHost.OutputSurvivesARebootOfAllItsHosts`.
- **A night of release 0.4.0 with a zone in a column's name** has stored other times than a new conversion gives, so its records cannot be continued without its events. The refusal is correct.
