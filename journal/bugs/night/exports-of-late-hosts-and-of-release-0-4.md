# Exports of late hosts, and of release 0.4.0

**Found by** a model tester of the fixes in [export-removed-files-by-their-prefix.md](export-removed-files-by-their-prefix.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A paused spare wrote Monday's marker into the directory that a script had moved and created again, which failed Tuesday | The launcher only tested that the path exists | It leaves alone a directory that has changed since its start, and has no file and no staging directory | `LauncherWithAgreedMarker.DoesNotWriteIt*` |
| With `--closing` in the export directory, a host without ranks exited with 1 | It took its own books for a foreign file | It relies on the check at its start | `LauncherWithAgreedMarker.WritesItBesideItsClosingFile` |
| Such a host kept the replaced files of 0.4.0 | It did not record the earlier marker's plan | It records it, and also removes a file whose checksum has changed | `LauncherWithAgreedMarker.RemovesTheFilesOfRelease04ThatItReplaces` |
| A resume kept files of 0.4.0 with 13 columns under a marker with 17, and with an unescaped formula | Two fixes had changed the bytes, but not the names | A file of 0.4.0 without records, or with a line break in a CSV field, is written again | `RepeatedExport.WritesTheFilesOfAnEarlierReleaseAgainIfTheirBytesDiffer` |
| The repair of host 0's disk removed a gathered export | Host 0 planned, and had no marker from which to keep the plan | Hosts with a committed plan are preferred | `GatheredExport.ItOutlastsTheRepairOfThePlanningHost` |

**Options that were rejected.** A comparison of the directory's inode misses a script that moves only the files. A new export version would have replaced every gathered export of 0.4.0.

**Cost.** The first resume of a CSV export of 0.4.0 reads each file twice. A file that is written again keeps its name, so the earlier marker has a wrong checksum for it until the new one is committed.

**Open.**
- An export of 0.4.0 has no record of its plan, so a repair of the planning host still replaces its gathered files, with a warning (`KnownIssueGatheredExport`). Its marker lacks the ranges.

The stale marker of a host without ranks under `rankscan run` has [its own entry](../../decisions/notices-to-idle-hosts.md).
