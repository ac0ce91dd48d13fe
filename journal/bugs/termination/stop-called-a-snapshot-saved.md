# A stop called steps saved that no reader could read

**Found by** an independent model tester of requests.

**Symptom.** One host's `fsync` failed during a stop. The others logged 29,774 steps "which are saved except for lost output", while
`records --check` on all directories said "no output is saved". A resume was right.

**Cause.** A stop with missing output writes a [snapshot](../storage/saved-over-a-gap.md), which readers ignore. The message was older than that distinction.

**Fix.** The stop now says that it "wrote no checkpoint, because some of their output is lost". It calls steps saved only if the loop's
`saved_step_count` covers them, as the progress lines do. By the code, that also corrects a job that is killed after a recovery has run further
steps behind the stop's checkpoint; that case was not reproduced.

**Cost.** None.

**Tests.** `LocalDisks.AHostWhoseFsyncFailsInAStopIsEvictedAndTheOthersWriteASnapshot` compares the message with the directory. Its earlier
pattern, "which are saved", had matched both messages.
