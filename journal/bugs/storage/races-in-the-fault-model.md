# Races in the model of storage faults

`Disks/StorageFaults.*` failed by chance. All causes were in the test's model. They were found with a temporary
patch that delays file operations by up to 10 ms at random, and logs each append, fsync, fault and epoch.

## A needless repair after a killed rank
`AKilledRankLeavesNoGap/Local` failed 3 of 48 runs: after a kill at operation 3 of rank 2, the job recomputed that rank's
first steps. Operation 3 is an fsync, and the model treated a kill in it like a failed write-back, which discards the dirty
pages. Usually the next epoch found the gap and repeated the steps. If the host's leader had already read the block back, it
counted the block as stored until the commit read it again. A delay of 1.2 s before the kill, longer than the read-back
interval, reproduces that, and passes after the fix.

A signal discards no page, so the model now discards them only for an fsync that returns an error. A kill then no longer
sets `is_damaged`, which had exempted those runs from the check for needless snapshots.

| Option | Result |
|---|---|
| Correct the model | Chosen |
| Read the unsynchronised blocks again in each `open()` | Adds the read of one checkpoint interval to every failover. Not measured |

One case remains in the product: an fsync loses a block that a direct read has returned, and its process dies before it
reports the error. The leader then counts that copy. The commit reads an only copy again, and with two copies the other remains.
The first guess, the checkpoints that no longer pause the steps, was wrong.

## A snapshot without a gap
`SequencesOfFaultsLeaveTheCompleteOutput/Replicated` reported "the job wrote a snapshot, although it found no gap and no
damage". In the logged failure a host returned with an old disk, on which a power loss had torn the block of steps 0 and 1,
and the other copy was lost. The checkpoint had step 2. `open()` reads only headers before the checkpoint, so it found no
gap. The next scan found the corrupt block, and the job wrote snapshots and recomputed the steps, which is correct. The model
did not count a torn block as damage. It now looks for one on the disks, and accepts only one before the epoch's checkpoint.
Counting every power loss as damage would have disabled the check for all resumes.

## A deadlock
With the delays, 2 of 32 runs of the same test hung. One thread had taken a fault that stops its rank, another then killed
that rank, and the job began to wait for the killed process's operations. The first thread then blocked in its operation
until the end of the test. A killed process now cannot be stopped.

## A sweep that ended before the commit
`RemovedOrTruncatedPartsAreWrittenAgain` required that the sweep's last fault follows the commit. A job that stalls for 200 ms
closes a block early and has more operations, so that index can precede its commit. This was found by reading, and a delay of
250 ms in every second job reproduces it. Each rank now also gets the fault at its first operation after the commit.
