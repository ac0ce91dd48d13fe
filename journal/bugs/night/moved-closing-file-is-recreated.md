# A host without ranks recreates a closing file that was moved

**Found by** an independent model tester of storage.

**Symptom.** Host 0 ran `rankscan replay ... && mv closing.csv opening.csv`. An idle spare on the same file system recomputed the books and wrote `closing.csv` again,
in 7 of 8 runs. The books were those of its job. A paused host can do so after a later job, whose file was moved too.

**Cause.** An absent file means either that the path is local, so that this host must write it, or that another host's file was moved.

**Rejected options.**

| Option | Why not |
|---|---|
| Never create the file on a host without ranks | Each host with `--closing` and a local disk is promised the file |
| Refuse if the file existed at the launcher's start | In the reported case it did not |
| Compare the directory's modification time | Any other file in the directory would fail a healthy spare |
| Leave a permanent marker beside the closing file | It would work, but adds a file to the user's directory for each closing path |

**Fix.** [A new protocol](../../decisions/closing-file-protocol.md) leaves a receipt for each running launcher. The tester's script passed 4 of 4 runs.

**Tests.** `LocalDisks.AHostWithoutRanksDoesNotRecreateAFileThatWasMoved` and `BooksReplacement.NoLateWriterRecreatesARemovedFile`.
