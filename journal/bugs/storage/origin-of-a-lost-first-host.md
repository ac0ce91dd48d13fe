# A job refused the directory that its first host had created

**Found by** an independent model tester of the core.

**Symptom.** A loop had `resume` and no `identity`. Host 0 was killed just after it had created its manifest, and later got ranks again. The job failed with "another job started it".

**Cause.** With `resume`, the first host creates its manifest before the others, with its launch id as the origin. After the takeover, the survivors chose another launch id.

**Fix.** Each rank remembers the origin that was proposed, and a later attempt uses it again. I did not use the job's id: loops of two subgroups with one path would then have one origin.
If all ranks die in that interval too, the directory is still refused.

**Test.** `DirectoryIdentity.AHostThatIsLostAfterItHasCreatedTheFirstManifestBelongsToTheRun`.

**Cost.** One more call when a loop with `resume` starts a run.
