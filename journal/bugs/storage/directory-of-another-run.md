# A directory of another run counted for this one

| Found by | Trigger | How it showed |
|---|---|---|
| An independent model tester of histories | A loop without `resume` loses a host, and the spare has an earlier run's directory | Status 0, the earlier run's carry, and about 7,800 of 9,000 records wrong |
| A documented limit | `manifest.json` is deleted, as the manual advises, and the loop resumes with another initial carry | The stored run's result |

**Causes.** Once any host could continue the run, the survey accepted every directory. And the id in blocks and checkpoints omitted
the operator's name and the initial carry, so that released directories would keep their id.

## The fix
Each directory is now checked by itself. The manifest (version 3) records the launch that started the run, and later directories
copy that value. Without `resume`, a directory must have this job's value. With `resume` it may have another only if the program has
named an identity: two empty identities are no evidence of equal input. Readers apply the same rule.

A new run's id covers its whole identity. A job takes the id from the stored manifest, so an older run keeps its id, also on a host
whose disk is empty. Its files prove nothing without a manifest, so such a directory is refused.

| Option | Why not |
|---|---|
| Require that the directories share a launch id | A released run that was resumed with one empty disk has directories that share none |
| A random id for the start | If the first creation is interrupted and all ranks restart, one job creates directories with two ids |
| Put the missing parameters into checkpoints | Part files that precede the first checkpoint stay unprotected |
| Recompute an older run without a manifest, instead of refusing it | If another directory has a manifest, the job adopts the old id, and the unproven files count again |

My first draft compared a directory with the id that a new run would get. Two programs under one launcher would then have continued
each other's run without `resume`. I noticed that before I ran it.

**What remains.** Version 0.2.0 stored neither the operator's name nor the initial carry anywhere, and a checkpoint does not reveal
them. Only refusing all its unfinished loops would exclude a resume with other values; they are still accepted. If a loop with
an empty identity resumes in a directory whose manifest was deleted, nothing tells which job wrote it.

A resume could detect them by computing the stored steps again and comparing the carry with the checkpoint. That costs as much as not resuming, at
every resume, because a manifest never changes. Comparing only step 0 proves nothing about the operator, and nothing at all if that step has no output.
Test, expected to fail: `KnownIssueDirectoryIdentity.ARunThatStoredNoOperatorOrInitialCarryRefusesOtherValues`.

**Cost.** A few more small collective calls when a loop opens its output.
With an empty identity, a spare whose directory stems from another start now stops a resumed job, even if the input was equal.

**Tests.** `DirectoryIdentity.*` and `LoopIdentity.WithoutTheManifestAnotherInitialCarryOrOperatorIsStillRefused`.

## Runs that an earlier version started
An independent tester of the fix repeated the first case with directories of manifest version 2, and got the earlier run's carry again. All of them have
the origin 0, which the check took for one origin. Without an identity, a directory that joins a running job of such a run must now have the first launch id of a
directory that the job has accepted, or stem from this job. The cost is a refusal of a spare whose directory an earlier resume of the same run created.
Test: `DirectoryIdentity.ARunWithoutAnOriginRefusesASpareWithTheDirectoryOfAnotherJob`.

The rule cannot apply when a resume starts, or when all ranks have restarted. A run that an earlier version resumed with one empty disk has directories without a common
launch id, and must still resume. Their manifests differ from those of two starts in nothing. Test, expected to fail:
`KnownIssueDirectoryIdentity.AResumeRefusesTheDirectoriesOfTwoStartsWithoutAnOrigin`.

## Two equal jobs that start together
A second tester of storage started two jobs with `resume` and no identity on the same empty local disks. Each won some manifests and gave them its own
`origin_id`, so both failed, and so did every later resume. A job that resumes and finds no run now creates the first directory alone, and copies the
start that it then finds there. That costs one more round of inspection and `fsync` at such a start. Jobs whose rank 0 is on different disks can still
divide the directories; they are refused before they store a step. Test: `DirectoryIdentity.AJobWithoutAnIdentityThatLosesTheRace*`. The remaining case is
`KnownIssueDirectoryIdentity.JobsWithoutAnIdentityThatStartOnDifferentDisksShareOneRun`, which is expected to fail.

## An earlier release's run without any manifest
The message for a corrupt manifest advises its deletion, after which such a run was refused, with the advice to copy a file that did not exist. Its blocks do
not prove the operator or the initial carry. If no directory has a manifest of the run, the job now starts it under its full id, ignores the old files, and recomputes
the output. The old files stay and take space. The [replay](../night/resumed-generated-input.md) keeps its output.
Test: `DirectoryIdentity.ARunThatLacksAnAddedParameterIsRecomputedIfNoManifestRemains`.
