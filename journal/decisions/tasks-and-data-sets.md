# Tasks and data sets

## The problem
Every host parsed all input, and only the replay had copies and remote reads, in code that a user's program could not reach. The size to
design for was 3,000 tasks, each with 7 steps × 4,096 partitions × 450 bytes, on 64 hosts of 2 cores, where a collective call takes about 15 ms.
Options without figures were rejected by reasoning, and not built.

## The rule
**A sender promises nothing. A set is committed when each host's index files list all pieces that the host should have.** Whatever is missing
is fetched from another host, and a task whose pieces no host has runs again. That one comparison handles a dead sender, a dead receiver, a
removed directory, a resume, and the loss of a shuffle. The background restoration and remote reads use the same fetch.

It needs pieces that cannot be confused, so a chunk's id is a hash of its content, and each piece's checksum covers the id. The log keeps the ids of a
lost task, and a run with other ids fails the stage.

| Option | Verdict |
|---|---|
| A random id for each attempt, and the last attempt wins | It allows tasks that are not deterministic. But it silently combines one range of a changed file with the other ranges of the old one |
| A global table of which host has which fragment | 3,000 × 320 entries that all ranks would follow. Ranges of complete partitions say enough, and take about 200 bytes a host |
| Scanning cell files after a failure | Each host of a shared directory would scan the dead writer's file. An index that is appended every 0.5 s loses at most that much instead |

## The layout
| Option | Verdict |
|---|---|
| One file for each partition, merged at the commit | Sequential reads, but every byte is written twice, and none of the second write overlaps the tasks |
| An index entry for each piece, in memory | 12 million entries on a host that has the whole set |
| **Fragments in arrival order, each with its own table** | The index has about 5 entries a task on each host. A piece costs two reads, for 7 cells |
| The second copy on the host that ran the task | It halves the traffic, about 5 s of the night at 100 MB/s. But any two lost disks then lose cells, and a host that takes over ranks reads from all others. It is the next gain if the network stays the limit |

A partition's further copies are on the four hosts that would take it over, not on eight: the takeover has four chunks, and their ranks then read locally.

## Who assigns tasks
This choice was later [replaced](stages-among-leaders.md).

| Option | Verdict |
|---|---|
| A coordinator, over TCP | The shortest idle times. But `run_tasks` would need TCP and an election, and the results must reach all ranks anyway |
| A static division with stealing | A victim can start a task between its report and the decision |
| **Each leader runs the same dispatcher on the reports of a round** | A host asks for as many tasks as it expects to start in two rounds. In a model of 3,000 uneven tasks, each on two random hosts of 64, the last ends within 1.1 times the ideal |

The server runs in one rank of each host, which keeps that role while it lives, so tasks continue through a recovery. A host without ranks serves
nothing; a job that waits for it asks for its return.

## What went wrong on the way
- A later job reused a committed set whose identity was equal, even an empty one, so a corrected file gave the old cells. It now needs `resume` and an identity.
- A stage kept its finished tasks across a mark without a state. Three days with equal settings then all got the first day's results.
- Whether a set was committed was a rank's own memory, but the plan of the copies depends on it. A restarted rank could have planned other copies. The leaders now report it.
- The agent named each leader as a straggler, because the other ranks wait for it. At first all hosts slept for the whole interval, so that none
  seemed slow. A signal now suspends those samples, and an idle host enters the round at once.
- A drain handed over only the last copies, to keep the pause short. A host that was lost a moment later then took the other copy with it.
- A reader preferred a stalled host that had announced its copy to a healthy one that had restored it, and lost 0.5 s for each block.

## Reading from a cold disk
At first each rank read ahead for itself, and only after a slow read. On 64 machines whose page cache had been reclaimed, the steps then took 14.2 s instead of the
6.1 s of generated events, with the cores 70% idle: one waiting rank stalls all hosts. Now each host's leader requests the next 128 MiB of all its host's partitions, on a
thread of its own. Linux also ignores the part of a hint that exceeds the device's read-ahead size, so hints now have 128 KiB.

With 64 ranks in lockstep on 605 MB whose pages were dropped, the ranks' own threads requested 278 to 287 MB from the device before, and 8 to 20 MB after (three
alternating runs). That disk is fast, so the elapsed time hardly changed: 1.53 to 1.69 s, and 1.32 to 1.53 s. A hash table in place of the sorted catalog changed nothing measurable
with one fragment for each chunk.

## Measurements
All are from 4 cores of a machine that other work loaded heavily, so processor times say more than elapsed ones. Cells have 450 bytes, and the tasks only append.

| Change, three alternating runs each | Before | After |
|---|---|---|
| A fixed slot for each leader in a round: calls of 256 empty tasks on 64 virtual nodes | 14 | 9 |
| The same, for a temporary set without cells | 24 | 14 |
| Both that and reused buffers: processor time for a cell, on one host | 695 to 782 ns | 584 to 636 ns |
| The same, on four hosts with two copies | 2,085 to 2,305 ns | 1,827 to 2,028 ns |

| Single runs | Result |
|---|---|
| Reading one host's share of the night (64 ranks, 3,000 tasks, 605 MB), from the page cache | 530 ns of processor time a cell |
| The same, after the files' pages were dropped | 790 ns, and 0.53 s; `cat` took 0.26 s |
| 3,000 empty tasks on 4,096 ranks and 64 virtual nodes, before the slots | 0.15 to 0.21 s of processor time a host |
| Eight hosts in network namespaces, each sending at most 200 Mbit/s; three runs | 4.4 to 4.6 s, where the links need 3.8 s |

A script ran 244 jobs of three to five hosts under up to seven random faults each: killed and paused ranks and hosts, drains, and one removed directory. None
had a wrong cell. One was refused, because it repeated its stage after a mark without a state. One failed after the recover timeout, because the only host
with some files was in quarantine. In eleven others, the survivors succeeded, and a host that was restarted as the job ended did not join it.

Of 42 later jobs under ThreadSanitizer, which reported nothing, one lost both copies of a partition while its ranks read it in `run_stage`. They were killed as hung
again and again, because a blocked rank cannot ask for the idle host that had a copy. In another, a host was restarted too late.

## What remains
A killed job repeats all tasks of an uncommitted set. A damaged copy is not replaced, and a removed one only after the next recovery. Cells are not read back from the
device before the commit. Copies of a file that differ between hosts are noticed only if their task runs twice. Round trips of 2 ms were not emulated.
