# Open: a host that missed the upgrade blocks a job at another rendezvous

**Found by** an independent model tester of the operator's tools.

**Symptom.** The hosts had `--state-directory`, and another rendezvous port each night. One drained during the last night of 573733a, missed the first night of this release, and returned for the next.
All hosts then waited for "an earlier job", and exited with 1. Nothing was lost, and `--force-new-job` starts the job. With one address, or one release, all nights succeed.

**Cause.** The earlier file's name has no rendezvous, so the first job that a host starts renames it. The other hosts have the old job's outcome under the second night's name,
and the absent one has that job, unfinished, under the third night's.

**Not fixed.** Copying the file to each new name would carry the outcome along, but also its votes, so that one voter would exist in several files. Merging only the ended jobs was not built.

**Test.** `KnownIssueStateFile.TheEndedJobsOfAnEarlierReleaseAreKnownAtEachRendezvous`.
