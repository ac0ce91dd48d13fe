# A paused rank overwrote a later job's closing file

**Found by** an independent model tester of storage, who checked [the fix for hosts without ranks](late-host-overwrites-a-closing-file.md).

**Symptom.** A host was paused as the job began to write its closing file. The others finished, and a second job replaced the file. The host then continued, wrote the
first job's books over it, and exited with 0, in 7 of the tester's 35 runs.

**Cause.** The rank read the file's version directly before writing, so after the pause it took the second job's file for the one to replace. A pause between the
version check and `rename` had the same effect. We had wrongly called that unfixable, because `rename` cannot be conditional on its target. It is conditional on its source.

**Fix.**
- A rank reads the version before a collective call. That call succeeds only if the job was still running after the read.
- A writer creates its temporary file, removes those of writers with other books, checks the version, and renames. Of two concurrent writers, one therefore loses its
  temporary file or sees the other's version. A writer that has lost its file starts again, including the check. The name contains a hash of the books, so the hosts of one job do not fence each other.

**Rejected.** Passing the launcher's initial version to the ranks is simpler, but would fail a whole job if anything touched the file while it ran.

**Tests.** `LocalDisks.ARankThatPausesBeforeItInspectsTheClosingFileKeepsThatOfALaterJob` and `BooksReplacement.*`. The tester's script passed 12 of 12 runs.

**Cost.** At least one more all-reduce for each replay, and one directory listing for each writer; neither was timed. Temporary names are 16 characters longer.

**Former gap.** A writer could not fence if it might not list the directory. [A new protocol](../../decisions/closing-file-protocol.md) has replaced this fix, and lists a directory of its own.
The test is `BooksReplacement.AWriterFencesInADirectoryThatItCannotList`.
