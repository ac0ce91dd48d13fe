# The export runs beside the steps

## The problem
On 64 machines the median host idles for 40 to 60% of the steps, because all wait for the few that lose half of their time to the hypervisor. The export then keeps all cores busy for 6.5 to 11 s.
Both stages use about 11 core-seconds of a host. [The night's entry](the-night-with-verification.md) has those runs.

## Options
| Option | Verdict |
|---|---|
| Export each saved checkpoint through the public reader | A checkpoint takes seven phases behind four batches in flight. The nights saved only steps 2,177 to 3,201 of 20,000 before their end. Not built |
| Encode the records in `apply` | The slowest host would do all of its own export inside the steps, and so set the pace for both. Not built |
| Hidden files with names | A killed process leaves them behind, and removing them needs a proof of ownership before the export has its identity. Not built |
| **Unnamed files, written at idle priority from the blocks on disk** | Chosen |

## The design
The host's leader starts one writer for each core, which encodes on a `SCHED_IDLE` thread. A block reaches the disk only after its steps are verified, and a repeated step has the same bytes, so the threads need no checkpoint.
They write with `O_TMPFILE`. The stage later links a file to the staged name that its task would have written, so the check of the totals, the publication and the marker are unchanged. Any failure before that only leaves the task its work.

The files must match a plan that does not exist yet. The plan had followed the stored bytes. For a large replay it now follows a grid that the event count fixes: one group of partitions in one of equal step ranges.
The commit record's copy sets are cut at that grid, so a takeover spoils only the files that span it.

An unnamed file holds a descriptor. The leader adds up to 512 to its soft limit, and writes no file if the hard limit has no room. It also leaves three times its remaining output free on the disk, because a full disk
should fail the export and not the steps.

## Measured
One program with the threads on and off, alternating, on two clusters of 64 machines. Seconds:

| Cluster | Steps, on | Export, on | Steps, off | Export, off |
|---|---|---|---|---|
| Second | 22.1\*, 21.0\* | 3.8, 4.0 | 23.5\*, 15.9 | 10.6, 9.9 |
| Third | 17.5, 18.5 | 4.4, 4.2 | 15.2 | 11.5 |

The runs marked \* [discarded batches](the-night-with-verification.md#late-cells). Without those, the steps take 2 to 3 s longer and the export 6 to 7 s less. On a machine without idle cores nothing is gained.

## A lock in a thread without a core
The first version also read and wrote at idle priority. A model tester ran it beside one busy process for each core: the steps took 8.7 s instead of under 1 s, and healthy hosts were evicted for a slow disk.
A direct read holds ext4's inode lock until its thread runs again, and the loop's next block waited for that. The idle thread now only computes, and passes each file operation to a thread of normal priority (`run_idle_task`).
The tester's script then showed a longest pause of 0.1 s in two runs. `EarlyExport.*` fail any read or write of a file by the idle thread.

On such a machine the process still exits only when that thread has had a core once more.

## What is left
The stage still takes 4 s for 2 core-seconds of a host. Half of that is the slow hosts' own files, which only they and four partners can write. The rest is the list of 5,632 results, which all 64 ranks of a host receive and decode.

Running the whole export among the leaders would remove that, and about 15 calls of all ranks. It was not built: the closing file's calls lie between the publication and the marker, and a leader that takes over in a second
`run_on_leaders` would lack the plan of the first.

## Wrong guesses
- That the profile's two largest entries on AMD processors, 28 and 25 ns a record, were stalls with a simple cure. The first was the sum of all columns' lambdas, and the second the dictionary's cache misses.
- That `SCHED_IDLE` was safe, because the cores would idle once the steps blocked. That holds only without other programs.
- That the threads would leave a saturated host alone. Hosts that lost 16 of 42 core-seconds still ran them for as long as the median host, between their ranks' turns. Their stolen share did not rise, so nothing pauses the threads.
