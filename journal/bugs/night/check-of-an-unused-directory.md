# The runbook's check reported damage on a host that had succeeded

**Found by** a model tester of the operator's tools, in 20 of 59 nights with one fault.

**Symptom.** After a pause or a partition had cost a host its ranks, `records --check-directory` printed "manifest.json is missing" or "has no intact commit record" there.

**Cause.** Only hosts with ranks get the commit record, and a directory without one looks like one that has lost it.

**Fix.** A launcher that exits with 0 without ranks and without a commit record creates the empty file `unused`, and any other removes it. The check accepts a
directory with that file and no commit record. Accepting every directory without a commit record would also pass an empty, replaced disk.

**Cost.** One `stat` on each host. A spare now creates its output directory. A blocked disk delays its host's exit by 2 s, and the check then reports that directory.

**Test.** `LocalDisks.TheDirectoryCheckTellsAHostWithoutRanksFromALostCommitRecord`.

**A second case.** The sweep of disk faults first skipped the directories of hosts without a result. With this check on every host that exits with 0, 6 of 75 jobs failed: a host that is evicted during the commit
has the record, but not the last checkpoint. Such a directory is now unused too.
