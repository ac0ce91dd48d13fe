# Output that was whole only in the page cache

An independent model tester of storage found the first two. The third was a documented limit.

| Trigger | How it showed | Cause | Test, in `SavedOutput` |
|---|---|---|---|
| A directory is restored with `cp`, resumed to status 0, and the power fails | Empty files | A sync marker proves an `fsync` of the original only | `AResumeMakesACopiedDirectoryDurable` |
| A sector is wrong on the device | `records --check` and `--resume` pass, and `records` fails after a remount | They read the page cache | `AResumeVerifiesTheDeviceAndNotThePageCache`; also `ReplayOutput.ACheckReadsTheDevice*` |
| A part file is overwritten during the job | Status 0 | A process never read its own files | `OutputThatTheDeviceCorruptsDuringTheJobIsRecomputed` |

## The fix
One operation synchronises a file and drops its cached pages. A rank applies it to each file that it inherits, and to each file before
it verifies it. A directory's writer applies it to the manifest and the checkpoints, and synchronises all ancestors. The final audit now
verifies all output, including the process's own.

Comparing change times would have been cheaper. But a rank's own appends change them too, and a device's errors do not. Damage after a
file's verification can precede the exit; no order of operations excludes that.

**A failed attempt.** I first scanned an inherited file and then flushed it, so that unsynchronised blocks could still be copied from the
cache. Five tests of the fault model failed. The scan had counted a sync marker whose own `fsync` had failed, and the verification no longer
saw it. Flushing first passes them.

My first test of the overwritten file passed without the fix. Its rank had no event in step 0, so it overwrote padding.

## Cost
20 million generated events, 1.3 GB of output, ext4 on a virtual disk, 4 cores of a machine with a load average of 34. The runs
alternated, and the times are seconds. "After" includes the other changes of that day.

| Command | Before | After |
|---|---|---|
| `replay -n 4` | 0.64, 0.55, 0.62 | 1.73, 0.97, 1.47 |
| `replay -n 64` | 1.08, 1.24, 1.15 | 1.62, 1.78, 1.56 |
| `records --check`, just after the replay | 0.28, 0.20, 0.22 | 0.37, 0.29, 1.19 |

The read follows the last step, so a job that its disks limit takes up to twice as long.

## Unreadable files
A model tester of the operator's tools made a checkpoint's sector unreadable, and corrupted a part file's inode. Every resume failed,
because only EIO on a read of a part file counted as corruption. EIO, EUCLEAN and EBADMSG now do, on a lookup too, and for checkpoints.
Test: `SavedOutput.AResumeRecomputesWhatUnreadableFilesHeld`.

## A failed write-back of an earlier job
A second tester of storage killed a job whose write-back then failed on a full thin-provisioned pool. After space was freed, the first
resume failed, and the second succeeded. Linux reports such an error once, to the next `fsync` on any descriptor, and the flush of an
inherited file took it for a failure of this job's disk. `records --check` and the eviction of a host depend on the same call.

A flush now repeats a failed `fsync` once, and fails only if that fails too. Ignoring the first error is not enough: a copied file can
have a sync marker after the lost page. So a rank verifies such a file's extents on the device before it counts them.
Test: `SavedOutput.AResumeSucceedsAfterAFailedWritebackAndDoesNotCountItsOutput`.

## The manifest and the final checkpoint
That tester also corrupted the manifest's sector during a job, which gave status 0 and a run that no reader could open. The final audit
read only part files from the device. The last checkpoint of a loop, or of a stop, now flushes the manifest before it checks it, and fails
if it is corrupt. The checkpoint itself is read back, and written up to three times. That costs two `fsync` calls of clean files and
a read of the state. Tests: `SavedOutput.AManifestThatTheDevice*` and `SavedOutput.AFinalCheckpointThatTheDevice*`.
