# What a conversion replaced, removed or adopted

## A run's events
A model tester resumed Monday's directory with Tuesday's files. The step loop refused that, but `events` already had Tuesday's events. If the shards in
`events` were the input, they were replaced with status 0. And a host that had missed a resume with moved files got a second set, and exited with 2 from then on.

Only the step loop can tell whether other files continue a run, and it needs their events first. So files whose identity differs from that of the stored events are
now converted into `converted.tmp`, which goes at the job's end. Each such resume therefore converts again, and hashes the files twice. Comparing the fingerprint
before the last stage was rejected, because the annotations' hash is known only after it. An input that is the directory `events` is refused, and a refusal of the
opening books no longer removes events that an earlier job has stored.

Tests: `RemovalSweep.AReplayThatConvertsAgain`, `KeptFiles.AReplayDoesNotReplaceShardsThatAreItsInput` and `ARunWithTwoEventSetsResumes`.

## Temporary directories
Reading every removal showed three that went by a name: all of `events.tmp`, also under a concurrent job; any unlocked `$TMPDIR/rankscan-work-*`; and all that a failed
conversion found in its output directory. The first and the last now remove only the names that the product creates, and the first needs a lock that no running
conversion shares. A work directory has a marker with its own inode.

Tests: `RemovalSweep`, `ScratchDirectory` and `KeptFiles.AConversionRemovesOnlyTheWorkDirectoryOfAKilledOne`.

## Existing shards (O4, O5)
A model tester's `convert --nodes` adopted damaged shards and exited with 0, because the last stage always resumed. It now resumes only for a replay, and a restarted
conversion still knows its own set by the origin. With `--nodes` the refusal comes after the parsing, since no host can tell earlier whether a record is its own job's.
`OpeningAgreementTest.TheAmountOfAConvertedInputMustFitPositionTimesPrice` had relied on the bug: two of its output paths were equal.

A second conversion of the same file names was refused with the advice to give `--job-name`, which `convert` lacked. It has it now.

Tests: `KeptFiles.AConversionOnSeveralHostsRefusesExistingShards` and `AJobNameTellsAConversionFromAnEarlierOneOfTheSameFileNames`.
