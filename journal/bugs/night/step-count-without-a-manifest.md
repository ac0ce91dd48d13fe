# A directory without its manifest needed --steps

**Found by** the model that fixed the [resumed step count](resumed-step-count.md), for an earlier release's directory. An independent model tester of the operator's tools found it for this version's too.

**Symptom.** After the manifest was deleted, a resume without `--steps` was refused unless the default equalled the run's step count. Nothing was lost.

**Cause.** Only the manifest stores the step count.

**Fix.** The run id in every block and checkpoint is a hash that covers it. The launcher tries all valid counts, until the hash matches.
I had expected that the ranks would have to restore the manifest.

**Tests.** `ChangedInput.AnEarlierRunWithoutItsManifestOnOneHostResumesWithoutTheStepCount` and `ResumedStepCount.ADirectoryWithoutItsManifestKeepsItsStepCount`.

**Cost.** Another run's files match no count, so their refusal follows a whole search.

## The search ended after a million counts
The first fix built a manifest for each candidate, so a run with more unsaved steps still needed `--steps`. The id is a sum with one term for each parameter, and the search now computes only
the two terms that change. It covers all 16,777,216 counts. Refusing another run took 0.27 to 0.30 s, and 0.41 to 0.53 s before, in three alternating runs.
Test: `ResumedStepCount.ADirectoryWithoutItsManifestMayHaveMillionsOfUnsavedSteps`.
