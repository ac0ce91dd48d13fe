# A host exited with 0 beside a stale marker or missing export files

**Found by** a model tester of the night (N9), model reviewers of the tests and the journal (R4, J3), and model testers of the operator's tools (the marker before the books; the closing file's group).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A host without ranks at the end kept an earlier marker, or had none | The launcher completed only the closing file | The outcome has the marker if it compresses to 4 KiB, and else its hash. The launcher writes it, or removes a marker that is older than the launcher or that its own ranks wrote | `NightWithLateHost.ItGetsTheMarkerOfTheJob`, `LauncherWithoutRanks.Retires*` |
| It had the corrected books beside the uncorrected records and export | Only ranks compared a directory with the run | The outcome has the run's identity. The launcher exits with 1, says that the job is complete, and keeps the files | `NightWithLateHost.ItFailsAlone*` |
| It replayed a whole night alone for its closing file | No bound | Above 10 million events it exits with 1 at once | `LauncherWithoutRanks.DoesNotRecomputeTheBooksOfALargeNight` |
| Files that were lost after their rename stayed listed, or failed the job | Nothing looked at them after the marker, and `records --export` did not notice a lost host | Before and after the marker, each process counts its own files. If the sum is short, or a marker is missing, the export is repeated, and reuses what is intact | `LostExport.*`, `Night.ExportFilesThatAreLostWhileTheBooksAreWrittenAreWrittenAgain` |
| A stopped night had a marker but no books | The marker came first | The closing file is written between the files and the marker | The same test |
| A replaced closing file kept its mode but not its group | Only the mode was copied | It gets the group, or if that is not permitted, the group gets the rights of other users | `BooksReplacement.TheGroupKeepsItsRightsAndNoOtherGroupGetsThem` |

A disk that is lost after the ranks' last call cannot be noticed, as for one that is lost a second after the exit.

**Wrong guess.** The first version gave no marker to a host that was evicted for a full export disk. Its own staged files had filled that disk, so the launcher now removes them first.

**Cost.** One more stage without tasks, and two all-reduces. The outcome grows by up to 4 KiB of marker and the run's identity, both in hexadecimal.
