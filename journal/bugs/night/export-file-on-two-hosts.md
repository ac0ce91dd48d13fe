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

The test is `ExportJob.AHostRemovesItsOwnFilesThatTheMarkerListsElsewhere`. The cost is one empty file for each exported one.

## A host without ranks

The first fix left such a host's copies, and the campaign excused them. That host has no probe to prove that it does not share the directory in which the marker lists them,
and a mistake would remove the only copy. If the marker was too long for the outcome, which is the case in a full night, it kept all its files.

The audit now leaves a **receipt** in each directory that has the marker, and the outcome names it. A listed file is always in such a directory. So a launcher that finds no receipt
removes all files that its host has published, unless it has gathered ones. That needs neither the marker's text nor free space. The campaign now accepts no data file on such a host.

| Rejected proof | Why |
|---|---|
| The directory lacks the job's marker | A script may move the marker of a shared directory as soon as one host has exited |
| The marker's `host` and `directory`, or a receipt named by its hash | Containers can have one name and one path, and then every assignment of the files gives the same marker |

A second reading found four more ways to keep a duplicate, also on a host with ranks:

- A record was removed before its file was replaced or removed, was not synchronised, and was created without a check for errors. A kill, a power failure or a full disk then made an own file look gathered.
- A host that had written all files of the earlier marker counted as gathered, although it had the records.
- The files of release 0.4.0 have no records. Those that its marker lists on this host and in this directory now get one, unless it lists all files so.
- A read error of the marker or of a plan counted as a missing file, and a failed listing as an empty directory.

The tests are `IdleHostExport.*`, `LauncherWithPublishedFile.*` and `ExportDirectory.AFailedListingIsNoAnswer`. The cost is three more `fsync` calls on each host, and one empty directory for each job.

## An interrupted export of release 0.4.0

That release recorded no plan, so files that it had published without a marker stayed beside those of another plan. It leaves its staging directory, whose modification time is that of its last
publication, and it had removed all other data files before. So a data file that was written after the state directory's creation, and has not changed since that time, is its own. A file that someone has
copied there later has a later change time, as have all files of a copied directory, and stays with a warning. The test is `ExportDirectory.OnlyTheFilesThatAnInterruptedJobOfRelease04HasPublishedAreRemoved`.
