# One host's disk hung or failed all hosts in a stage

**Found by** model testers (N6, N7, L10, L11, L20), and by the sweep of file faults. [deadlines-and-error-scopes.md](../../decisions/deadlines-and-error-scopes.md) has the design.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| N6: a frozen disk hung the conversion without a warning | Tasks and callbacks had no deadline, and the conversion's data sets ignored `--io-timeout` | The process's monitor | `ConversionFault.ABlockedWriteEvictsItsHost`, `ABlockedWriteFailsAJobOfOneHost`, `ABlockedOperationBetweenStagesEvictsItsHost`, `IoDeadline.*` |
| L11: a blocked read of a loop's input was noticed after 329 s | The blocked thread was the one that checked the deadline | The same | `DataSetWait.ABlockedReadOfALoopsInputTimesOut` |
| L20: a temporary set on a frozen disk hung | Its directory was created outside the watchdog | `Directory::create_temporary` | `DataSetWait.ABlockedCreationOfATemporarySetsDirectoryTimesOut` |
| N7, L10: a full or failed disk at the start of a data set failed all hosts | Only errors after the first task asked for an eviction | Every host error that leaves a stage does | `ConversionFault.AFullDiskAtTheStartOfADataSetCostsOnlyTheFirstHost`, `HostError.*` |
| Unreadable temporary cells failed the job | They were recomputed onto the same disk, eight times | A host is evicted after three losses | `ConversionFault.TheOtherHostsRecomputeTheTemporaryCellsOfAFailedDisk`, `AHostThatCannotReadAnyCellsIsEvicted` |
| A full disk under a subgroup's loop or data set failed the job | A subgroup cannot move ranks, and told nobody who can | The rank reports the disk to the job, and waits 10 s for its eviction. That needs an explicit `--takeover-after`, because a subgroup's rank cannot know whether the defaults still allow a move | `SubgroupDisk.*` |
| An error between two stages of the replay failed all hosts | Nothing caught it | The rank asks for its eviction | `ConversionFault.AnErrorBetweenTwoStagesCostsOnlyItsHost` |
| A blocked binary trade file was evicted only after `--timeout` | An eviction failed no epoch outside loops and stages | It does for a rank that has timed out | `ConversionFault.ABlockedBinaryTradeFileEvictsItsHost` |
| Found by reading: an I/O error in the survey made a file look absent, or gave it the size 2^64 - 1 | The error codes of `std::filesystem` were ignored | `system/path_operations` throws a host's errors | The sweep |

N13 and N14 had been fixed earlier; their scripts pass.

**The sweep**, on the ranks' operations on the trade files, the opening books and the events, with the first of each kind:

| Faults | Host | Passed |
|---|---|---|
| One error, a failed disk, a full disk | The first | 550 of 552. The other two were read errors of `rankscan-parquet`, which the export's change has since fixed |
| One block, a blocked disk (CSV input) | The first | 230 of 230 |
| A kill, one error, a blocked disk (every third job) | The second | 257 of 257 |
| A full, failed or blocked output disk (every sixth job) | The only one with a trade file | 8 of 8, 20 of 20, and 6 of 20 |

In the last 14, the recalled host still listed its data sets' directories, and was evicted again when that blocked.
[A later change](recalled-host-with-a-failed-disk.md) hides those directories.

**Cost.** One thread in each rank that uses files, and 85 ns of CPU time, measured in a loop on a loaded machine, for each file operation.
