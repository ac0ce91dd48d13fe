# A batch's input aliased the view of an earlier prefix

**Found by** an independent model tester of result views.

**Symptom.** No fault, and several ranks on one core. A writer reversed the previous batch's prefix into its input, and the total was 42 instead of 0. The last release has the bug too.

**Cause.** A lane of several ranks scans in place, so a rank's prefix replaces its input. A later batch reuses that slot, although earlier views are valid in its writer.

**Fix.** In such a lane, the writer of `Communicator::start_batch` gets private memory, which is then copied to the slot. The step loop's batches in such lanes have other scopes, and are unchanged.

| Option | Why not |
|---|---|
| Choose another area (not built) | With a concurrency of 4, all areas can hold valid views |
| Copy only if the slot's result was read (not built) | The documented loop always reads it |

**Cost.** One copy of each such input, and a buffer of up to 1 MiB for each rank and communicator. Not timed.

**Test.** `Batches.AWriterDoesNotOverwriteTheViewsOfEarlierResults`.
