# A recalled host used its failed disk

A model tester found these by injecting faults into nights on emulated hosts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The job failed after `--recover-timeout` if the output disk of a trade file's only host blocked | The recalled host stored nothing, but each read of a data set first listed its own directory. That blocked, and evicted it on all three recalls | While the epoch counts its disk as failed, `storage::Directory` makes no system call under `events` and `events.tmp` (`system/hidden_directories`) | `ConversionFault.TheOnlyHostWithATradeFileParsesItDespiteABlockedDisk` |
| Lost events were not converted again if that host's output disk had failed | The recall's recovery discarded the request for the recomputation. So the loop opened its output first, which evicted the host again. The repair also locked its scratch directory, and let the first host restore the commit record whatever its disk | The request lasts until the recomputation has ended. The repair uses the conversion's conditions, and the first host with a disk writes the record | `LostEvents.AHostWithAFailedDiskParsesItsTradeFileAgain` |
| One EACCES in `stat` was reported as "has changed while it was read" | The survey took the file's size for 2^64 - 1 | A file that the host has offered to read gives a host's error | `ConversionFault.OneForbiddenLookUpIsNoChangeOfATradeFile` |
| The last line of a host without its closing file did not say that its export files are needed | Only an earlier warning did | The error has that text | `ExportHostFault.AClosingFileOfAnEarlierAttemptDoesNotCount` |

**Drains.** Hiding had been rejected once, because a drain would miss that host's only copies. But `needs_draining_hosts` already assumes that a draining host
which looks empty has every partition that the others lack. That is from reading: no test drains a recalled host.

**What is not hidden.** The loop opens the output directory after the conversion. A disk that works again then serves the steps, and one that still blocks costs
a second `--io-timeout` and an eviction. Shards are not hidden either, because they are input.

**Wrong guess.** One invariant seemed to cover the first two rows, but the second also needed the request to last.

**Cost.** One atomic load for each operation of a `storage::Directory`, and one more `open` of each trade file in the survey. Neither was timed.
