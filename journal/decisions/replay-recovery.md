# The replay's output and recovery

## Problem
A restarted rank has lost its share of the digest and the records that it had not written. The job has to step again
within a second, with or without output, with or without a shared file system, and a slow `fsync` must not look like a
failed rank. Only the chosen designs were built; the others were rejected by argument.

## The digest
- *Sum the ranks' shares at the end.* One lost share means starting again.
- *Reduce it every N steps.* An extra call, which breaks the chain of deferred commits.
- **Chosen: add it to the next step's scan.** Every rank then has the whole result of all earlier steps for free. Each keeps
  the latest 16 snapshots, taken about every 2,048 of its events and at least every 32 steps. After a recovery the ranks
  reduce the least step whose output all have, and take the latest snapshot up to it from whichever rank has it.

## The layout
- *One file, each rank writing at its offset.* 4,096 writes of 2 KiB in each step that cannot be batched, pages shared
  between hosts on a network file system, and no way to tell a lost record from a hole.
- *One file for each host.* It needs a second shared-memory protocol outside the library, and ties the files to the layout.
- **Chosen: one append-only file for each rank**, with an extent header for each step that holds the scanned offset and the
  digest. The bytes do not depend on batching or faults. So a rerun never truncates: a rank skips the steps that it has, and
  overwrites a torn tail with the same bytes. A restarted rank finds out what it has by checking content, which treats a
  crash, a power loss and a lost disk alike. The costs are 64 bytes for each rank and step, and a merge when reading.

A lost disk reruns the job from step 0, with only the affected ranks writing. Recomputing on that host alone would make
each of its ranks fold all lower ranks' events, which is far more work than the parallel rerun.

## Checkpoints and flow control
File operations run on a thread of each rank. "Start a checkpoint", "still busy" and "congested" are bit fields of one
counter in the scanned vector, so a checkpoint needs no call. Whenever ranks do have to wait for a disk, they poll with
short all-reduces, and no call lasts longer than usual.

## Mistakes
- A rejoining rank skips checking the records that the checkpoint covers. Reading the code showed a hole: after a part
  was deleted, the old checkpoint also covered recomputed records that were not durable yet. A rank that finds less than
  the checkpoint claims now deletes the checkpoint first.
- The first full-disk test put a file size limit on the whole job. That limit also applies to shared memory, so the job
  never started. The test now limits one running rank, and ranks ignore `SIGXFSZ` so that the write reports its error.

## Measurements
The machine was fully loaded by other work.

| Run | Result |
|---|---|
| 8 runs of 12 ranks on 4 virtual nodes with output; 462 SIGKILLs of one rank, all ranks or an agent, 0 to 150 ms apart | 430 recoveries at a mean of 45 ms, repeated steps included. Every digest and every file equalled the fault-free run's. |
| 8 ranks, 5 million events | 0.76 s; largest process 8.1 MiB |
| 8 ranks, 50 million events, 3.1 GiB of output | 5.5 s; largest process 8.3 MiB; `records --check` 0.54 s and 5.6 MiB |
| 4,096 ranks, 45 million events in 300 steps, with output | Verified; 1.2 MiB of private memory a rank; 31 s. One call timed out with over 400 ranks late, and was recovered. Whether the load or the writers caused that is not known. |

## The first exception
With 3,072 ranks on 24 cores, a killed rank cost the replay 0.63 to 0.80 s, although the library recovers in 0.16 s. The
guess was the repeated steps. A profile cut into 40 ms intervals showed 480 ms in libgcc instead: a static program
registers its unwind tables at start-up, and sorts them at its first exception, which took 4 ms in each of a core's 128
ranks. The command now leaves them unregistered, so that libgcc searches the table that the linker sorted. The cost fell
to 0.19 and 0.21 s. Returning a status from the step instead would have left the same delay in every error path. Of the
rest, about 120 ms is the agent, which detaches and attaches its ranks one at a time.
