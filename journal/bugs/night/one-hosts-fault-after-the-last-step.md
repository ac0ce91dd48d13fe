# One host's fault after the last step failed the night

**Found by** model testers of the night (N2, N3, N6, N11) and of trade files (I19, I20, I21), and by a model reviewer (the removals).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A full disk at the export's start or publication failed all hosts | Only a task's exception evicted its host | The stages treat any error of a host alike. The export no longer hides such errors in streams and `error_code` calls | `ExportHostFault.AFullDisk*`, `AFailedDiskInTheAudit` |
| So it did under `records --export` | Each rank checked the directory before it connected | The stage checks it | `ExportHostFault.AFailedDiskUnderTheRecordsCommand` |
| A blocked export directory or Parquet process hung all hosts | Nothing watched them | Each access and each wait for the child is a watched operation | `ExportHostFault.ABlockedWrite`, `ParquetProcessFault.ABlockedWriterCostsOnlyItsHost` |
| With that deadline, all hosts failed instead | A failed disk counted only in a recovery. A stage inside `on_finish` joins its blocked threads before its rank can begin one | A host with a timed-out operation asks for a coordinator, as a slow host does | The same two |
| A killed Parquet process failed the job | Its death counted as an error of the input | It is started again once. A reader skips the frames that it has delivered, and a writer repeats its file | `ParquetProcessFault.AKilled*`, `AReaderThatIsStartedAgainRepeatsNoRow` |
| Its read error did too, as "may be truncated or corrupt" | Arrow reports both by one exception | The child sends the `errno` of Arrow's status | `ParquetProcessFault.AReadErrorCostsOnlyItsHost` |
| One host's closing file failed all hosts, in every resume | Any writer's exception ended the loop | See below | `ReplayOutcome.AClosingFile*`, `ABlockedClosingFile*`, `ExportHostFault.TheLauncherWritesAClosingFileThatTheRanksCouldNot` |
| Removing the only copy of a part during the export failed the job | The task's error ended the loop before it checked its output again | After the last copy, all ranks request a recovery, at most three times | `RemovalInTheExport.TheOnlyCopyOfAPartIsRecomputed`, `BothDirectoriesAreCreatedAgain` |
| So did removing the export directory | Only the publication and the audit expected that | A task reports it, and all hosts repeat the export | `RemovalInTheExport.TheExportDirectoryIsCreatedAgain` |

The sweep of file faults and a second reading then showed these:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After one error at the export's start, the evicted host exited with 0 without a marker | Its launcher took the changed but empty directory for one that a script had moved | What a failed opening leaves counts as use. A launcher that cannot write the marker exits with 1 | `LauncherWithAgreedMarker.WritesItIntoADirectoryThatItsRanksHaveFailedToOpen` |
| `records --export` failed on all hosts if one lacked its output directory, or could not read it | That is a usage error on one machine, and of a type that the export did not expect | Such a host exports nothing | `ExportHostFault.AHostWithoutOutputUnderTheRecordsCommand` |
| With the first fix, a host exited with 0 if its closing file was removed, and a later attempt could not write it | Its launcher trusted the earlier attempt's flag, and then its receipt, which excuses a file that a script has moved | After an error of the ranks, the file must exist | `ExportHostFault.AClosingFileOfAnEarlierAttemptDoesNotCount` |
| With the first fix, a stale mount failed all hosts | Each attempt took it for a removal | The fourth is an error of the host | `ExportHostFault.AStaleMount` |
| A blocked disk hung a launcher that recomputed the books | Its watchdog sees only a process whose threads all sleep, and those of a conversion poll | Its operations have deadlines too | `ExportHostFault.ABlockedDiskEndsTheLaunchersRecomputation` |

A reader that dies twice of SIGSEGV, SIGABRT or SIGFPE counts as an error of the file. As an error of the host, one malformed file would evict each host that has it.

A task does not create a missing directory itself, although that would save the other hosts' work. A paused process would then recreate a directory that a script has moved after the job's end.

## The closing file

| Option | Verdict |
|---|---|
| Evict the host, as for any other error | No other host can do its work. The eviction would rewrite its share of the export and its copies for nothing, fails a job of two hosts, and evicts all hosts in turn if a shared path is full |
| Continue without its file, and let its launcher try again | Chosen. The launcher already does that for a host without ranks, and exits with 1 if it fails. The ranks pass it the books |

A [later fix](faults-that-a-tester-found-at-the-end-of-a-night.md) also evicts the host where that cannot fail the job, so that the hosts with status 0 have the whole export.

The job still fails if no host can write the file, because the export's marker would otherwise show a night without books.

**Cost.** A host's marker can exist without its closing file until its launcher has tried again. If that fails, the launcher removes the marker, unless the
directory is shared: the deployment guide takes it for proof of a complete night. A blocked path delays the other hosts by `--io-timeout`, and its own host twice.

## A log on the blocked disk

The builder found this by a mistake: a test's pattern for the export directory also matched the log. With `2> night.log` on the disk that blocks, the monitor of file operations blocked in its own
warning. All hosts then waited until that host's agent logged a line too, and fell silent: about 35 s in one run with `--io-timeout 6s`. The sweep keeps its logs on another disk. The monitor now prints on a detached thread, and waits up to 2 s for it. The test is `ExportHostFault.ABlockedDiskThatAlsoHasTheLog`.
