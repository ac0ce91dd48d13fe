# An exported file stayed on two hosts

The night campaign found it in 2 of 60 nights, once its checker no longer accepted equal files of one name. A query over all
hosts' export directories then counts those rows twice. The marker was right.

## Cause

A host published a file and was then killed or paused, so another host wrote it again. [An earlier fix](export-removed-files-by-their-prefix.md)
keeps every intact copy of a listed file, because an operator may have gathered it. It could not tell such a copy from the
host's own.

## Fix

Before a host publishes a file, it creates an empty record with the file's name and inode in the hidden state directory. A data
file without such a record may have been gathered. If a directory has none, the commit removes the files that the marker lists
in other directories. Otherwise it keeps them all, because the host's own files belong to the gathered export too.

The test is `ExportJob.AHostRemovesItsOwnFilesThatTheMarkerListsElsewhere`. The cost is one empty file for each exported one,
without an `fsync`: a lost record only keeps a copy.

## What remains

A host without ranks at the job's end keeps its copies. It has no probe that proves that it does not share the directory in
which the marker lists them, and a mistake would remove the only copy. The campaign accepts an equal copy on such a host only.
