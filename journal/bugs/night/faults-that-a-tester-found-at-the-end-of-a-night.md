# Faults that a tester found at the end of a night

**Found by** a model tester of one host's faults, the commit record by the sweep of file faults, and the port by a builder's sweep of resumes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A slow reader of a `--closing` pipe got a part of the books and then all of them, with status 0 | The ranks gave up at `--io-timeout`, and the launcher began again. So would a restarted rank | The launcher's shared memory records that a write has begun. No process writes after that, and the host exits with 1 unless the first write has ended | `ExportHostFault.APipeGetsNoByteOfTheBooksTwice` |
| A host that exited with 1 for its closing file had the only copy of an export file | It kept its ranks | It asks once for its eviction, if it is the only such host and enough others remain for two or more copies. Otherwise its launcher says that the directory is needed | `ExportHostFault.AHostWithoutItsClosingFileLeavesItsShareToTheOthers` |
| One EIO in `faccessat` gave "no host has" a trade file | Each error counted as an absent file | Three attempts, unless the error is ENOENT | `ExportHostFault.OneFailedLookUpOfTheOnlyCopyOfATradeFile` |
| One EIO on a commit record failed all hosts with "release 0.3 or an earlier one has finished this run" | The output reads that record twice, and takes an unreadable one for an absent one | An export opens the output again if it has no record. A lasting error fails the first read, so that host exports nothing | `ExportHostFault.OneFailedReadOfACommitRecord` |
| One EIO in a binary trade file failed all hosts | The step loop read it for the manifest's metadata, outside the handler of a host's errors | That read is guarded too | `ExportHostFault.OneFailedReadOfABinaryTradeFile` |
| An evicted host's launcher deleted a gathered export of release 0.4.0 | The other hosts had made another plan, and it removed all files that their marker did not list | It keeps the files and their marker, and exits with 1, if that marker names several directories | `LauncherWithAgreedMarker.KeepsAGatheredExportThatItWouldReplace` |
| A resume removed the marker of a gathered export on a host that could not synchronise its closing file | The launcher took it for a stale one | It stays if this host's ranks have written no marker, as after the eviction above | The same |
| The watchdog ended a launcher that waited for a FIFO in a `--trades` directory, or for `--trace` or `--key-file` | It exempted only the input paths themselves | One function exempts all these | `ExportHostFault.ALauncherWaitsForAFifo*` |
| A job that started 70 ms after its predecessor was killed failed with "the UDP port ... is in use" | The old agent still had the port, and the new launcher bound another for good | A listed host tries its own port for 2 s first | `Rendezvous.WaitsForAPortThatIsAboutToBeReleased` |

**Rejected.** Continuing the pipe at an offset: a rank that is killed within `write` leaves the offset unknown. Counting a file as present after EIO: a host that lacks it would then report an error of the input.

**Cost.** One more one-word call in a night with an export. A launcher whose rendezvous port belongs to another program fails 2 s later. A run of release 0.3 is opened twice for its export.
