# The files of unfinished writers were replayed (I6, I12)

**Found by** model testers of the connectors and of the operator's tools.

**Symptom.** With status 0, the replay booked the parts of a Databricks job that had not committed, the files below `_temporary` and rsync's temporary
files in the runbook's list, and a price that was cut where a gzip or zstd member ended.

**Cause.** `_started_*` and `_committed_*` were omitted unread. Listed files had none of a directory's checks. Compressed files were exempt from the check of the last line end.

**Fix.** `writer_marks.cpp` pairs the markers and reads the commits. It applies to the directories of listed files too, as far as an entry cannot be unrelated.
The runbook's command omits temporary files, and the replay refuses its list while one exists, since the list would lack that file's trades.
A compressed file needs its last line end as any other does: its first member cannot be told from a whole file.

**Not verified.** The layout of Databricks' markers is the tester's, from the vendor's description. No Databricks job was run.

**Tests.** `FileListTest.OnlyTheFilesOfCommittedTransactionsAreRead`, `FileListTest.TheRunbookListsLinkedFilesAndNoTemporaryOne`, which runs the page's commands,
and `FileFormats.ACompressedFileMayBeTruncatedAfterAMember`.
