# A stop saved no checkpoint if a spare took over during it

**Found by** an independent model tester of the fixes to [a job's end](faults-at-the-end-of-a-job.md).

**Symptom.** A host was lost while `rankscan stop` was in progress, and a spare got its ranks. All hosts exited with 143, and the replay
reported that it had saved no further checkpoint. Nothing that had been saved was lost.

**Cause.** During a stop, a host starts ranks only for a program that polls for the request. It learns that from its own ranks, and a spare
has none. A host whose epoch had already failed did not start ranks either, although the recovery needs them.

**Fix.** A spare may start ranks during a stop, and so may a host of a polling program in a failed epoch, until a rank has left for good.

**Cost.** The ranks that a spare starts for a program that does not poll get no SIGTERM, and are killed after `--grace-period`. They start only if
the other ranks survive that signal and wait in `recover()`.

**Test.** `ClusterEnd.AStopSavesACheckpointWithASpareInPlaceOfALostHost`. Its first draft failed with and without the fix: it called
`rankscan stop` synchronously, which returns only when the job has ended, so the host was killed too late.

**A second trigger.** An independent model tester of the operator's tools froze a host's disk during a stop, with an idle spare, and the stop saved nothing. With this fix
the same script saved a snapshot in 3 of 3 runs. Test: `LocalDisks.ASpareReplacesAHostWhoseFsyncFailsInAStopAndTheJobWritesASnapshot`.
