# A copy counted although the disk had reported its loss

Model reviewers found both by reading (R2, A2). Each is reproduced on the model of a file system.

## A write-back error that died with its process
The catalog read a block back. The writer's `fsync` then failed, and the writer died before it had reported that. Linux reports such an error
once, so the catalog's own `fsync` succeeded, and the block counted as saved.

| Option | Verdict |
|---|---|
| Keep a descriptor of each file from before its read-back | A descriptor for each partition and replica, which the limits do not allow |
| Read the unsynchronised blocks again when an epoch begins | That delays the copies of new output in every failover |
| Only those of dead processes | The catalog trusts no writer, and does not know them |
| Read them again after the first synchronisation of the new epoch | Kept |

A job without a recovery reads nothing more. After one, the first checkpoint reads the output since the previous checkpoint again; the time
was not measured. Test: `FileCatalog.ABlockThatWasReadBackBeforeItsWriterDiedIsReadAgainAfterItsSynchronisation`.

## EROFS from fsync
It counted as success, for the sake of read-only mounts. But those return 0 or `EINVAL`, and ext4 returns `EROFS` only after it has aborted.
It is now a failure like `EIO`. Test: `FileCatalog.AnAbortedFileSystemMakesNothingDurable`.

## What no check can prevent
A device, or another program, can damage a copy after the last time that the job reads it (J4). Any finite number of reads has a last one,
and the job's exit follows it, so no design closes that interval. The job notices nothing in it, and the other copy masks it. The manual states
this limit, and `records --check-directory` finds such damage.
