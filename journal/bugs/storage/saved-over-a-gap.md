# "Saved" passed output that was missing

Independent model testers of histories, of storage and of the operator's tools found four triggers. The first was a documented limit.

| Trigger | How it showed |
|---|---|
| A host and its disk are lost | 2,276 steps were reported as saved, and none could be read |
| A host is taken over, and the reader gets all disks | "The output of rank 4 in step 509 is missing". It had only been in the killed ranks' memory |
| A part file is removed, and the job is stopped later | The steps "are saved", and `records` fails |
| A resume skips a corrupt checkpoint, and is stopped before that step | The same: the reader refuses a valid checkpoint because a later one is corrupt |

**Cause.** A checkpoint meant two things: a state from which to resume, and that all earlier output is durable. The ranks only
synchronised the output that they had.

## The fix
The two meanings now have two names. Every epoch begins with an audit, also without a recomputer. While that has found a gap, or a rank
has dropped a file since, the job writes a snapshot. A resume uses it; readers and `saved_step_count` ignore it. A background repair
ends with another audit. A stop and the last step always audit first.

| Option | Why not |
|---|---|
| Write no checkpoint during a gap | Without a state log the repair follows the last step, so a kill or a stop would lose all steps since the fault |
| Keep the files, and only stop reporting | Readers would still aim at the later checkpoint, and fail |
| Let each rank check its own steps | A moved rank's steps are in other ranks' files for the rest of the run |
| Delete the corrupt checkpoint | No process deletes another's file. The resume adds an empty marker instead |

The signal word has no room for a fourth count, so a rank with a gap adds to the count of the next phase. The end of that phase now
also requires that no stale term of the previous one is in the sum.

**What no fix can do.** A disk that is lost takes saved output with it. `saved_step_count` then falls, and readers report the gap.
Damage inside a file is found only when it is read, after the last step.

**Cost.** After the loss of a local disk, readers see no new steps until the repair ends. Its workers start within the first half of
the remaining steps. Without a state log, that lasts until the end of the run.

**Tests.** `SavedOutput.NoStepIsSaved*`, `SavedOutput.ACorruptCheckpointDoesNotHideTheEarlierStepsThatAResumeSaves` and
`BackgroundRepair.StepsAreSavedAfterTheRepairAndNotDuringIt`.

## An assertion after a removed file
The storage tester removed a part file and then killed a host. A healthy rank aborted: dropping the file kept the count of its
unsynchronised bytes. Test: `SavedOutput.AFileThatIsRemovedBeforeItsSynchronisationIsForgotten`.

## The replay's progress line
A second tester of storage saw `saved 387` beside `320 to recompute`, while step 0 was unreadable. The replay's monitor only raised the
count, because a restarted rank counts from 0. It now also takes a lower count while output is missing.
Test: `ReplayProgressLine.TheSavedCountFallsOnlyIfOutputIsMissing`.
