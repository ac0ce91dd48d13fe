# An earlier release's directory with only checkpoints failed a resume

**Found by** an independent model tester of the operator's tools. It arises if a directory is removed under a running job of the previous release.

**Symptom.** One host's directory had a checkpoint, but no manifest and no block. All hosts exited with 1 ("Copy that file from another directory"),
although a replay needs no copy. Nothing was lost.

**Cause.** The replay restored such a manifest only if a block had the earlier release's id, while the step loop's refusal also counts checkpoints.

**Fix.** Both look at the same files. The cost is one read of each checkpoint in a directory without a manifest.

**Test.** `ChangedInput.AnEarlierRunWithOnlyCheckpointsResumes`.
