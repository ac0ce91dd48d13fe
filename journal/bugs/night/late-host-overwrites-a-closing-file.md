# A paused host overwrote a later job's closing file

**Found by** an independent model tester of the operator's tools.

**Symptom.** A host was paused or cut off, and the others completed the job. A second job replaced the closing file on the shared file system. The host then returned, learned that the first job was complete,
and wrote that job's books over the file. All launchers exited with 0, and the next night opened with the wrong books.

**Cause.** A host without ranks took any file with another hash for one that its job had not written yet.

**Fix.** The launcher reads the file's modification time at its start, and later replaces only that version. Otherwise it keeps the file and exits with 1. A hash of the contents would miss a later job that restores them.

**Tests.** `LocalDisks.AHostWithoutRanksKeepsAClosingFile*` and `LocalDisks.AHostWithoutRanksReplacesTheClosingFileOfAnEarlierJob`.

**Cost.** Such a host also exits with 1 if someone has only touched an earlier file meanwhile.

**Gaps.** This fix missed [a paused rank](paused-rank-overwrites-a-closing-file.md) and [a file that was moved](moved-closing-file-is-recreated.md).
