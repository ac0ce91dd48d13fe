# The export removed files by their prefix, and trusted copied identifiers

**Found by** model testers of the night (N1, N5), of the operator's tools (O3, O10, O16, and a damaged marker) and of the clients (another run's files), and a model reviewer of assumptions (A4, A7, A8).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A resume deleted gathered files, another night's files and whole subdirectories | Every `part-*` entry that this directory had not written was obsolete | The directory records each plan of its export before that plan's first file. Only a regular file with the exact name of such a plan is removed, only after the new marker, and never an intact listed one | `RepeatedExport.KeepsAllFilesThatItHasNotCreated`, `ExportDirectory.AnExportIsRemovedOnlyAfterItsReplacementIsCommitted` |
| After `cp -a` of a directory, every resume failed | Equal directory ids counted as one shared directory | Each process vouches only for its own files. Sharing is shown by a probe in the job's new staging directory, and only saves hashing | `ExportJob.ARerunKeepsAnExportThatWasGatheredInOneDirectory` |
| Hosts with different runs wrote one export | No host compared its output with the plan | Each host computes the export's id again | `ExportJob.HostsWithDifferentRunsExportNothing` |
| A program's corrected records kept the old files | The id covers the identity, digest and carry, which need not cover the records | The plan and the marker have a hash of all extents, from the commit record. Without one, no file is reused | `ExportJob.TheExportOfARunWithAnEqualIdentityAndOtherRecordsIsRefused` |
| A damaged count of the marker was copied into the next, or failed each resume | The marker had no checksum | It has one. A damaged marker counts as missing | `RepeatedExport.RepairsEachDamagedNumberOfTheMarker` |
| After `rm export/*`, the corrected night failed after its last step | The hidden state still named the earlier export | A directory without visible files or a staging directory is assigned again | `RepeatedExport.AnotherRunMayUseADirectoryWhoseVisibleFilesWereRemoved` |
| Invalid UTF-8 in a trade file's name became U+FFFD | The manifest's JSON replaced it first | The name is escaped before it is stored | `RepeatedExport.EscapesTheInvalidBytesOfAFileName` |
| New ancestors were not durable, and `EINVAL` from a directory's `fsync` failed the export | The export had its own code | It synchronises all ancestors on its file system, with the closing file's function | `RepeatedExport.SynchronisesEachAncestorWhereTheFileSystemCan` |
| On NFS, the loser of the race for the marker could miss the winner's | A cached negative lookup; `ESTALE` | It lists the directory first, and shares `try_rename` with the closing file | None: there was no NFS to reproduce it on |

Keeping the listed files was not enough. The plan depends on the host that makes it, and another plan has other names, so the gathered files would all become obsolete. The planning host therefore reuses
the committed plan, which the record has. If that is no longer feasible, or a gathered copy is damaged, a directory that had all files gets a warning to gather them again.

`ExportJob.AKillAtAnyFsyncLeavesACompleteExportAndAllForeignFiles` kills a replacement at each of its `fsync` calls.

The probe follows the protocol of the output and the data sets, but not their code: the replay links only the public API, and their collective calls are internal.

The id and the file names are those of 0.4.0, so its exports are reused (`RepeatedExport.ReusesTheFilesOfAnEarlierRelease`). A file that 0.4.0 renamed but never listed has no record, and stays with a warning.

**Cost.** A replaced export needs space for both until the commit, as before, since the new files were staged first. A resume hashes gathered copies. Two hosts can now keep equal files of one name.
