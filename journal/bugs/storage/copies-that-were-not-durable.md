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

## The same error, taken during a checkpoint
A model found this by reading that fix. The scan of a periodic checkpoint synchronises whole files, so it also marked the blocks after the checkpoint's step as durable. No writer had confirmed those.
If the commit or a drain supersedes the checkpoint, a writer's `fsync` runs beside that scan, and can take the error first. If it then dies, the next epoch read only the blocks beyond the mark again.

Each file now remembers the step up to which its writer had confirmed the synchronisation, and a new epoch moves the mark back to it. That costs no read without a recovery.
Test: `FileCatalog.ABlockAfterTheCheckpointIsReadAgainIfItsWritersFsyncMayHaveTakenTheErrorFirst`.

No other `fsync` of the job can take the report unseen. Only the catalog synchronises replica files, and a restarted rank flushes the directory before the epoch's first scan. A reader without direct I/O
synchronises before it reads, so it sees the lost block itself.

## Hosts without a boot id
A model reviewer found two hashes of the boot id. With an empty one, data sets took all such hosts for one machine, and the output took each for a machine of its own. Two launchers in containers of one
machine could then hold both copies of the output, although another machine was available. Both now use `get_boot_hash`, for which they are one machine. If that leaves too few machines, the copies go to different
hosts as before. Test: `UnknownMachine.AHostWithABootIdHasACopyOfAllOutputOfHostsWithoutOne`.

## EROFS from fsync
It counted as success, for the sake of read-only mounts. But those return 0 or `EINVAL`, and ext4 returns `EROFS` only after it has aborted.
It is now a failure like `EIO`. Test: `FileCatalog.AnAbortedFileSystemMakesNothingDurable`.

## What no check can prevent
A device, or another program, can damage a copy after the last time that the job reads it (J4). Any finite number of reads has a last one,
and the job's exit follows it, so no design closes that interval. The job notices nothing in it, and the other copy masks it. The manual states
this limit, and `records --check-directory` finds such damage.
