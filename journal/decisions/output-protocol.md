# The output and checkpoint protocol

## Problem
Six fault scenarios made the replay exit with status 0 over missing or corrupt records, or refuse its own directory.
They had two causes.

1. **Names were reused.** Every process of a rank wrote to `part-RANK`, and every host renamed over `checkpoint`. A host
   that had been replaced, or a second job, could therefore undo its successor's work.
2. **Readable was taken for durable, and old for checked.** A restarted rank kept whatever had a valid checksum, which the
   page cache also gives after a failed `fsync`, and skipped the checksums below the checkpoint.

## Fencing
Only the chosen design was built.

| Option | Why not |
|---|---|
| Locks | A stopped process keeps them, so its successor could never start. Breaking a lock does not stop a write that is already past the check |
| An epoch file that writers check | The same gap between the check and the write |
| A subdirectory for each epoch, renamed away by the next | It fences path operations but not open descriptors, and gives 4,096 new files for every recovery |
| One immutable file for each rank and checkpoint | 4,096 creations and renames every 5 s |
| **Chosen: every file has one writer, and is append-only or immutable** | |

Nothing has to stop a stale writer, because all it can write is true: the output of validated steps, or a checkpoint
that all ranks had agreed to. It cannot name another process's file. A surviving rank keeps its file across recoveries,
so a fault adds one file for each restarted rank. The price is that the files now depend on the faults; the stream that
a reader gets does not.

Checkpoints could have been blocks in an append-only log, with no rename and no deletion at all. But then a corrupt final
checkpoint looks like a crash before it, and a reader would silently return fewer records. With atomic creation any invalid
checkpoint is an error.

## What counts as stored
The checkpoint's step cannot say which bytes are durable. Let a file have steps 50 to 100 only in the page cache, and its
successor rewrite them and reach a checkpoint at 200. If the successor's file is then lost, the old pages lie below the
checkpoint. So each file carries its own proof: a sync marker, appended after a successful `fsync`. Blocks after the last
marker are verified and copied by the next process, which costs less than repeating up to 5 s of steps on all ranks.

The marker gets an `fsync` of its own. Without it a power loss can take the marker and leave the checkpoint, and a resume
with another rank count then recomputes output that was reported as saved.

Verification of inherited files moved from the restart to the end of the run. A recovery reads only block headers, and one
check before success covers corruption, removed files and lost disks alike.

## Who shares a directory
The first idea was the manifest's inode number and change time. Identical fresh machines that create it in the same
timer tick would have collided, so the manifest has a random id. The change time stays in the key, to tell a copy from
its original.

A job without `--resume` must refuse an earlier run and continue its own after all of its ranks have died. "A recovery
has happened" is no proof of ownership, since the fault can precede the first inspection. The manifest lists the
launchers' random ids.

## Testing
The production store runs on threads over a model file system. Pages are durable only after an `fsync` of the file,
names only after one of the directory, a power loss keeps a random subset of the rest, and a failed `fsync` marks pages
clean. Each of nine faults is injected before every file operation of every rank, on a shared and on local disks, and
400 random sequences have up to eight faults each.

Everything passed at the first run, which says little, so the tests were run on 14 mutations. All were detected: leaving out
each of six `fsync` calls, trusting blocks without a marker, copying without a checksum, not verifying inherited files, not
checking that files are still linked, writing or reporting a checkpoint one phase early, not rewinding after a restart, and
appending earlier steps to the same file.

## Writing
One machine's share of the night: 64 ranks on 2 cores write 3.03 GB without computing. Seconds on each of four machines.

| Method | Wall time | Processor time |
|---|---|---|
| `dd`, direct, 8 MiB requests | 0.86, 1.37, 1.02, 0.92 | 0.2 to 0.4 |
| `dd`, page cache | 5.09, 4.60, 3.36, 3.08 | 2.9 to 4.7 |
| Page cache, write-back started every MiB | 7.59, 8.59, 8.43, 7.36 | 13.4 to 15.8 |
| Direct, 128 KiB blocks | 1.89, 1.83, 1.75, 1.47 | 2.1 to 2.6 |
| Direct, 256 KiB | 1.18, 1.48, 1.36, 1.02 | 1.7 to 2.4 |
| **Direct, 512 KiB** | 1.21, 1.43, 1.06, 1.01 | 1.4 to 1.9 |
| Direct, 1 MiB | 1.23, 1.65, 1.39, 1.07 | 1.4 to 1.8 |

The guess was that direct I/O would then win everywhere. With 2 to 8 ranks on 32 cores it took 1.1 to 1.4 s and the page
cache 0.5 to 0.65 s, so it is used only where ranks outnumber cores.

Three smaller changes, on a loaded machine, with 64 ranks on 2 cores replaying the same share:

| Change | Effect | Kept |
|---|---|---|
| XXH3 with AVX2 instead of SSE2 | User time 5.09 to 5.39 s before, 4.74 to 4.85 s after | Yes |
| Block buffers in one huge page | System time 1.3 to 1.9 s against 1.3 to 2.3 s, within the noise, for 2 MiB a rank | No |
| Prefetching the buffer ahead of the copy | About 1% of the profile's samples | No |

## The night from disk to disk
4,096 ranks on 64 virtual machines of 2 cores read 72 GB of shards with a cold cache and write 194 GB
(`benchmarks/disk_to_disk.sh`). The machines' speeds differ by up to a factor of 2. The limit is the slowest machine's
time to read and then write as many bytes with direct `dd`, right after each run; the target was 1.25 times that.

| Replay, s | Slowest `dd`, s | Median `dd`, s | Ratio |
|---|---|---|---|
| 13.92, the first run after writing the shards | 5.93 | 3.45 | 2.35 |
| 9.23 | 6.32 | 3.69 | 1.46 |
| 9.23 | 7.75 | 3.45 | 1.19 |
| 9.40 | 5.86 | 3.57 | 1.60 |

These disks take about 1 GB/s, so the limit is the busiest machine's two cores, and the waits between batches.

| Variant | Replay, s | Window | Processor time of the busiest machine, s |
|---|---|---|---|
| Generated events, no output | 3.74 | 512 | 4.6 |
| Shards, no output | 5.73 | 512 | 7.1 |
| The same | 6.49 | 256 | 7.2 |
| Shards and output, blocks of 256 KiB, up to 4 queued (as above) | 9.06 | 256 | 11.5 |
| 256 KiB, up to 2 | 8.83 | 256 | 11.4 |
| 384 KiB, up to 2 | 8.36 | 256 | 10.8 |
| 512 KiB, up to 2 | 8.49 | 256 | 10.8 |
| **512 KiB, 1** | 8.45, 8.08 | 256 | 10.8, 10.4 |

A deep queue gains nothing, because 64 ranks keep the disk busy anyway.

## Writing before the commit
In those runs a step's output stayed in memory until its batch was committed, and that halved the window. The wait
protects nothing: a provisional value is exact, so a repeated step gives the same bytes, and readers see only what a
checkpoint covers. Output now goes to the disk as soon as its block is full. A rank needs two blocks for any window, and
the queue lost its commit logic. The table suggests about 0.75 s from the larger window on top of 0.8 s from the larger
blocks; the two have not been measured together on 64 machines.

| Proportional set size of a rank with output, KiB | Commit 04fb530 | Before this change | After |
|---|---|---|---|
| Generated events | 1,683 | 3,151 | 2,466 |
| A trade file, or cold shards | 1,661 | 4,384 | 3,955 to 4,054 |

Reading shards in chunks of 192 KiB instead of 288, with one ahead instead of two, gives 3,484 KiB. Its speed is unmeasured.

## Resuming a manifest of version 2

A manifest of version 2 has only `run_id`, which equals its `identity_id`. Such a run keeps that id when it resumes. A replay
of generated events then compares the directory's content with its input, because the manifest can lack `--books` and the division of a
step among the ranks. If `--opening` names the generated books, it compares all records with a replay on one core, and refuses a directory with records of fewer than 256 events and no
checkpoint. It also refuses one whose host has the shards of fewer than 256 of those events, and cannot replay its checkpoint. A host with shards, or with
a new directory of such a run, repeats the comparison before the job completes, and reads other hosts' shards for it.
