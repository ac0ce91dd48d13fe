# One host's disk hung or failed all hosts in a stage

**Found by** model testers (N6, N7, L10, L11, L20), and by the sweep of file faults. [deadlines-and-error-scopes.md](../../decisions/deadlines-and-error-scopes.md) has the design.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| N6: a frozen disk hung the conversion without a warning | Tasks and callbacks had no deadline, and the conversion's data sets ignored `--io-timeout` | The process's monitor | `ConversionFault.ABlockedWriteEvictsItsHost`, `ABlockedWriteFailsAJobOfOneHost`, `ABlockedOperationBetweenStagesEvictsItsHost`, `IoDeadline.*` |
| L11: a blocked read of a loop's input was noticed after 329 s | The blocked thread was the one that checked the deadline | The same | `DataSetWait.ABlockedReadOfALoopsInputTimesOut` |
| L20: a temporary set on a frozen disk hung | Its directory was created outside the watchdog | `Directory::create_temporary` | `DataSetWait.ABlockedCreationOfATemporarySetsDirectoryTimesOut` |
| N7, L10: a full or failed disk at the start of a data set failed all hosts | Only errors after the first task asked for an eviction | Every host error that leaves a stage does | `ConversionFault.AFullDiskAtTheStartOfADataSetCostsOnlyTheFirstHost`, `HostError.*` |
| Unreadable temporary cells failed the job | They were recomputed onto the same disk, eight times | A host is evicted after three losses | `ConversionFault.TheOtherHostsRecomputeTheTemporaryCellsOfAFailedDisk`, `AHostThatCannotReadAnyCellsIsEvicted` |
| Found by reading: an I/O error in the survey made a file look absent, or gave it the size 2^64 - 1 | The error codes of `std::filesystem` were ignored | `system/path_operations` throws a host's errors | The sweep |

N13 and N14 had been fixed earlier; their scripts pass.

**Cost.** One thread in each rank that uses files, and two uncontended mutexes and a clock reading for each file operation.
