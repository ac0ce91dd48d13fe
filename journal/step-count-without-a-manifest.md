# A directory without its manifest needed --steps

**Found by** the model that fixed the [resumed step count](resumed-step-count.md), for an earlier release's directory. An independent model tester of the operator's tools found it for this version's too.

**Symptom.** After the manifest was deleted, a resume without `--steps` was refused unless the default equalled the run's step count. Nothing was lost.

**Cause.** Only the manifest stores the step count.

**Fix.** The run id in every block and checkpoint is a hash that covers it. The launcher tries the counts from the latest checkpoint's step upwards, until the hash matches.
I had expected that the ranks would have to restore the manifest.

**Tests.** `ChangedInput.AnEarlierRunWithoutItsManifestOnOneHostResumesWithoutTheStepCount` and `ResumedStepCount.ADirectoryWithoutItsManifestKeepsItsStepCount`.

**Cost.** Another run's files match no count, so the search ends after a million. A run with more unsaved steps than that still needs `--steps`.
