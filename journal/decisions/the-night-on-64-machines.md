# The whole night on 64 machines

## The question for the first cluster
On one machine the night runs from files to an export, but its hosts share a page cache, a loopback network and 32 cores. That leaves open:

1. Does the full night (3,000 files, 4,096 ranks, 64 machines of 2 cores and 8 GiB) finish with the right books, in bounded memory?
2. Which stage is bounded by what: the network, the processor, or round trips?
3. What do `user_loop`, and the night from stored events to two copies, take at that size?

The targets name 64 machines, and the all-to-all traffic, the 3,000 tasks and the tunnel's cost do not appear on fewer.

## The question for the second cluster
The first one showed idle cores in the steps, and a second of fixed cost in each stage. Do the asynchronous read-ahead, the smaller shuffles and direct writes help there, where the
page cache is evicted and fresh pages are costly? And does a window of 512 steps instead of 256 absorb the stalls of single machines? One machine shows none of these effects.

## The question for the third cluster
What does the final code take, three times with default options? Does the time grow linearly from 300 million rows, do 3,000 ranks and uneven files work, and what does a lost
machine cost? On one machine, 16 hosts share memory bandwidth and physical cores, so the scaling from 4 to 16 hosts needs machines too.

## The question for the fourth cluster
Before choosing the next speed work: in each stage, are the machines busy, in a tail, or waiting, and in which functions do the kernel and the job spend their time? Emulated hosts
have no tunnel, no stolen time and cheap pages. The table is in [Where the time goes](../where-the-time-goes.md).

## The question for the fifth cluster
Sleeping ranks, key ranges, small output copies, a long window and weighted hosts have all landed. What is the night's time now, and where is it spent? Do the weights help on real slow machines?

## The question for the sixth cluster
The night took 64 to 70 s, with 20 s in short stages and round trips, and a lost host sent the steps back to the start. Do the fixes hold where hosts stall? What do short and long calls
take between 64 real hosts, beside MPI's patterns and plain TCP?

## The question for the seventh cluster
What does the final code take: the night three times, with 3,000 ranks and uneven files, and at a tenth of its size; shards to two copies; a user's loop; a lost host in each stage; 65,536 ranks;
and short and long calls with their new default plans? A smaller cluster with an MTU of 1,500 then repeats the long calls.

## The question for two small clusters
Does the night now scale from 4 machines to 16? Emulated hosts share physical cores, so one machine cannot tell. And what do long calls reach on 8 machines with an MTU of 1,500?

## Results of the fourth to seventh clusters
[Where the time goes](../where-the-time-goes.md) has the stages. All runs have the digest `e90f12eaf175d94c` and the generator's books. The changes between two clusters were not timed one by one there; their own entries
have what each gained on one machine. From the fifth cluster on, the launchers start together after a barrier, and the previous run's files are removed before it.

| Cluster; MB/s of a machine | Code | Seconds |
|---|---|---|
| 4; 62 to 90 | As for the third | 158 |
| 5; 98 to 150 | [Stages among leaders](stages-among-leaders.md), key ranges, [computed copies](groups-and-computed-copies.md), [a long window](stalled-hosts.md), weights | 67, 70, 64 |
| 6; 108 to 155 | Six stages instead of twelve, and fewer calls at both ends of the loop | 61, 61, 50 |
| | Shorter cell headers, and a pause for lagging copies; without and with [weights](weights-of-hosts.md) | 46, 56, 54; 60, 51, 51 |
| 7; 76 to 111 | **No weights, fewer heartbeats, a star for short calls, later evictions** | **60.4, 50.3, 54.0** |

**The target of 60 s is met by the median, and missed by 0.4 s in the worst run.** The first run of a cluster was the slowest or nearly so each time.

| On the seventh cluster | Measured | Target |
|---|---|---|
| Cold shards to two copies | 14.4, 15.5, 17.6 s | 23 s; aim 15 |
| 3,000 ranks, and files whose sizes differ by a factor of 15 | 55.6 s | |
| 300 million rows, 2,000 steps | 15.5 s, so ten times the rows take 3.5 times as long | At most linear |
| 65,536 ranks, 2,000 steps | 16.6 s, no recovery (25.6 and 44.9 s with 3 and 7 in release 0.3) | No failed call |
| `user_loop`, 1.6 µs | 25, 32, 32 s. Alternating: 28 and 25 s, against 46 and 48 s before this work | 20 s, **missed** |
| A host killed; frozen in the steps of generated trades, 5 faults each | 2.2 to 2.9 s without a new step; 2.2 to 4.9 s added | 1.2 s, **missed**; 4 s, by the median |
| A host killed in the parse; pack; steps; export of a night from uneven files, one run each | 1.6; 1.7; 5.1; 0.8 s without progress. 72; 62; 62; 68 s, against 62 s for the one run without a fault | 1.2 s, **missed** |

That run of 62 s had 4,096 ranks and the benchmark's polling of the metrics, so one more night exceeded 60 s.

**The scaling of 3.4 from 4 machines to 16 is missed.** With 192 million rows, alternating, 4 machines took 28.1, 27.1 and 28.1 s, and 16 took 12.8, 16.9 and 12.3 s: 2.2 by the medians. The parse scales by 3.1 and
the export by 2.8. The steps and the pack scale by 2; probably more of the cells cross the network, and the slowest of more machines sets the pace. About 2 s of start and short stages do not shrink, and
with them a perfect division of the rest would give 3.3.

On one loaded machine the night took 0.24 to 0.26 of DuckDB's CPU time, **against a target of 0.2**. The decompression and the export take about 120 and 290 ns a row; [the export's entry](export.md) has the attempts.

A lost host's new epoch starts after 0.3 s, plus 0.1 to 0.4 s for the suspicion. The rest is the loop's re-entry, and the steps between the last copied output and the fault. On the fifth cluster that was the whole
loop, 8.5 s, because the copies lagged.

The benchmark itself killed twelve hosts in one fault-free run on the seventh cluster: it took a dropped scrape of the metrics for the job's end. They came back with empty disks, apparently just after the events
were committed, and the job failed at its first step, naming a partition without any copy. That is a known issue: the trade files are not parsed again then.

## Results of the first three clusters
All runs have 3 billion rows, the digest `e90f12eaf175d94c` and the generator's books. **The target of 60 s is missed.** The clusters differ in speed, so compare within one.

| Cluster; MB/s of a machine | Run | Seconds | Parse | Keys and order | Pack | Steps | Export |
|---|---|---|---|---|---|---|---|
| 1; 115 to 177 | Defaults, twice | 109, 109 | 21, 20 | 22, 27 | 19, 18 | 25, 23 | 12, 11 |
| | 128 ranks | 82 | 14 | 18 | 12 | 21 | 11 |
| 2; 142 and more, median 177 | Defaults. Ranks crashed once, see below | 86 | 18 | 13 | 15 | 25 | 8 |
| | Defaults. Two evictions | 102 | 15 | 18 | 19 | 35 | 8 |
| | Twice the window's memory | 82 | 14 | 12 | 15 | 25 | 9 |
| | The same with `--timeout 8s` | 77 | 15 | 15 | 15 | 16 | 8 |
| 3; 131 and more, median 154; round trip 3 ms | Defaults, with three, one and no recovery after evictions | 121, 106, 116 | 17, 14, 16 | 20, 18, 25 | 30, 15, 16 | 32, 37, 34 | 9, 9, 11 |
| | 128 ranks | 76 | 14 | 13 | 11 | 22 | 8 |

Between the first two came smaller shuffles, a survey of headers only, read-ahead for each host, and direct writes of the export. They were not timed one by one there. The third adds the
comparison of the files' copies, which takes 2.7 to 3.8 s, and a hash of the annotations.

### The roofline
The tunnel costs 6 to 7 ns of CPU time a byte, so the network and the processor are one resource. The design's budget of 60 bytes and 600 ns is thus 1,000 ns a row, or 23 s on two cores, and
60 s is the binding target. We use 1,300 to 1,500 ns in our own processes. With the tunnel, a host has 45 to 50 s of user time and 40 to 55 s in the kernel, which is 43 to 52 s on two cores. The rest is waiting:
the hosts that lose no time to other tenants are idle for half of the run, and the worst ones lose 30% of their time.

On one machine the night takes 0.30 to 0.45 of DuckDB's CPU time, against a target of 0.2. From 4 emulated hosts to 16 it becomes only 1.6 to 1.7 times as fast on tmpfs. The CPU time of a row
doubles there, although the work does not, so the virtual cores probably share physical ones. On that machine's disk, 16 hosts took 9 to 27 s in two sandboxes, and 4 hosts 14 to 16 s.

**The scaling of 3.4 from 4 machines to 16 is missed.** With 192 million rows, 4 machines took 36.9 and 34.7 s. 16 others took 34.9 s, of which 5 s were the wait for the last host's files, and 40.2 s with two
evictions. Their stages of bulk work were about twice as fast, at 1.4 to 1.8 times the CPU time a row, and their short stages took 8 to 11 s instead of 2 to 3. The two groups were not exchanged, so slow machines
and the design are not told apart.

A machine that was killed 40 s into the night, before the steps, gave 118 s and the same digest.

### What is left, by size
1. **The window of the steps.** It may add only a twelfth of the timeout, which is 167 ms, while single machines stall for longer. More memory alone gained nothing; with a longer timeout too, the steps took 16 s
   instead of 25, and `user_loop` 18 s instead of 23. Neither change was kept: a longer timeout delays every failover until suspicion no longer depends on it.
2. **The bytes of the second copy.** Half of an extent is each book's first state, and the other half repeats the events. A computed replica would send neither.
3. **Ranks that only wait.** 4,096 ranks take 27 to 45 s longer than 128 in the same stages, because every rank takes part in each stage's calls and keeps its results.
4. **Sixteen stages in sequence,** each with a tail on the slowest machine. Matching keys and checking the order move few bytes, and take 13 to 25 s.
5. **Fresh pages.** Buffered writes of temporary data were 14% of all CPU time in the first cluster, because those machines return free memory to their hosts.

### Wrong guesses
- The steps seemed to be bounded by the kernel and the copy. But from a stored data set without any output they took 14 s against 6 s for generated events, with 70% idle time.
- Evictions seemed to cause the slow runs, and their estimated cost was raised. In the third cluster the run without one was no faster.
- The runs on one machine were too short to print a progress line in the steps. That line divided by a partition count of 0, and killed 21 ranks. The job recovered.

## From shards to two copies
On the first cluster, with 64 generated books: 39 and 41 s for the whole command, alternating with 21 and 19 s for release 0.3 and one copy, and 32 s in a later run. **The target of 23 s is missed.**
The steps took 6 s for generated events, 14 s from the data set, 17 s with one copy and 28 to 34 s with two. A host then had 28 s of CPU time, so its floor was 14 s. The read-ahead and
the smaller extents of generated events came afterwards, and this case was not timed again.

## A user's loop
| Whole command, 4,096 ranks | Cluster 1 | Cluster 2 | Cluster 3 | Floor | Target |
|---|---|---|---|---|---|
| 1.6 µs | 21.1 s; 15.9 s on 128 ranks | 22.8 s | 22.5 and 24.6 s | 6 s | 20 s |
| 16 µs | 98 s, scaled from 4,000 steps | 86 s, likewise | 83 s | 43 s | 90 s |
| 1.6 µs, also for each event | 127 s, scaled from 2,000 steps | | | 76 s | |

The floor is two applications for each element and lane, plus the events, on a machine that loses no time. A batch waits for the slowest of 128 lanes; see the window above.
On one machine, 1,024 ranks take 2.07 to 2.40 s where `is_exact` alone took 14.3 to 14.7 s, and a dense, cheap operator 1.1 s instead of 1.8 to 2.0.

**Python misses its factor of 3 with 1.6 µs:** it takes 5.4 to 6.3 times as long as C++, and 2.1 times with 16 µs. A vectorized scan needs two matrix products for each event, and a prediction at least one.
NumPy took 125 ns for an integer 4x4 product on a loaded machine, so those three alone take longer than the whole C++ step. `einsum` was 4.6 times slower, and with the events on the last axis it was equal.

## The question for 1,000 machines
Does the night finish on 1,000 machines, where each stage has a million pairs of hosts, and does it survive ten lost hosts and a partition there? Emulated hosts share one
loopback interface and 32 cores, so they show whether the code works at that count, but not what a million connections and real silences do to the timers.

### The answer, on 500
No more than 500 machines were available, so **the run on 1,000 was not made**. They had one core each. Both runs have 4,096 ranks, 20,000 steps, the digest `e90f12eaf175d94c`, and the generator's
books on every host that was not killed.

| Run | Seconds | Recoveries | Start and survey | Parse to pack | Steps | Export and closing |
|---|---|---|---|---|---|---|
| No injected fault | 95 | 3 | 8 | 60 | 15 | 13 |
| Ten hosts killed, one every 6 s from the parse on; then 25 adjacent ones cut off for about 20 s | 165 | 14 | 8 | 128 | 16 | 13 |

**The night does not scale to 500 hosts: four times the cores took 1.8 times as long as 64 machines.** I had expected the million connections of the pack to be the limit. The logs instead point at the
host that hands out a stage's tasks. Host 0 was 96% busy and was evicted as slow after 12 s. Host 1, the next in that role, missed its heartbeats for 2 s in the pack. With faults, one of the two was among the
hosts that did not answer in eight of the ten recoveries from a kill. No profile was taken. These machines also need up to seconds to reach a peer that they have not sent to recently, so the design and
the tunnels are not told apart. The remedies to try are a coordinator that runs no tasks itself, and a tree of coordinators.

Each killed host was suspected after 120 to 160 ms, and its ranks moved within a second. During the partition the job waited, and named the 129 files whose two copies were both cut off. The 25 hosts got ranks
again afterwards, and exited with 0. A stale address of a moved server was reported as "a different job key"; that message now also names a restart.

Before that, 250 emulated hosts on 16 cores took a night of 15 million rows in 16 s. With 1,000 the conversion and the steps finished, but the export was still at 0% when the run was stopped after 200 s. Those
hosts shared one output directory, so each probably indexes the parts of all others. That run had only 2.6 s of CPU time for each host, so it shows neither a hang nor its absence.

## The question for the eighth cluster
What do the release's figures come to: the night three times, eight hosts that are lost at once, and nights of 4,096 and 65,536 books? Their targets name 64 machines, and
the vectors of many books cross the network there.

### The answers
The code was 15e6efe5, and some processors lacked AVX-512. **These figures are host 0's alone.** The logs were too large to fetch, and I gave the cluster back before reading that. The other hosts' statuses and all
timelines are lost, so this cluster has no table of where the time goes. Host 0's closing books equalled the generator's in each night that finished.

| Night of 64 books | Seconds | Pack | Steps | CPU ns a row |
|---|---|---|---|---|
| The cluster's first three jobs | 83.4, 68.2, 58.2 | 20.9, 13.8, 11.4 | 30.7, 22.4, 17.1 | 1,133, 976, 904 |
| 20 minutes later | 45.6, 44.9, 43.7 | 10.1, 9.9, 9.9 | 11.2, 10.9, 10.2 | 738, 735, 735 |
| b41038b4, alternating with those | 48.9, 46.3, 42.5 | 10.4, 10.1, 9.9 | 13.0, 11.6, 10.3 | 774, 750, 730 |

Over the six runs, the start and survey took 1.7 to 4.0 s, the parse 8.6 to 11.2, the checks 2.1 to 3.4, and the export with its plan and the closing books 10.4 to 14.8. Each of the first three logged slow hosts.

I first took the 83 s for a regression, since ranks had just stopped yielding to busy processes. The alternating runs show none. The same program became almost twice as fast as the machines aged, with a third less CPU time for the
same work. Earlier clusters' first runs were their slowest too. The first touch of a guest's pages and other tenants would both explain it, and neither was measured. **So 60 s is met by the median of the six, 52 s, and
missed on fresh machines.**

| Other cases | Measured | Target |
|---|---|---|
| Eight random hosts killed at once, generated trades with two copies, five runs | 4.7 to 9.8 s added, median 6.8; 2.7 to 6.2 s without a step, median 5.3 | 10 s, met |
| `user_loop`, 1.6 µs | 23.1, 16.1, 23.6 s | 20 s, **missed** by the median |
| 4,096 generated books in 20,000 steps, one run | 85 s, with one recovery and a mean window of 64 | 40 s, **missed** |
| The same in the 179 default steps | 6.1, 10.5, 9.6 s, with the same digest; 64 books in 20,000 steps take 7.0 to 8.1 s | |
| The night from files with 4,096 books and default steps | 60.4 s | |
| With 65,536 books on 128 ranks | 162 s: 48 s until the order is checked, 19 s for the pack, 79 s for 358 steps | |
| With 65,536 books on 4,096 ranks | **Unfinished after 240 s** and 16 recoveries; ranks died by SIGKILL | |

On one machine, 64 ranks with 65,536 books took 7.5 GB, of which 5.7 GB before the first step: every rank builds its own tables of all books. The replay's estimate of 7,680 MiB is thus right, but leaves nothing for the kernel
on a host of 8 GiB, and it is checked only when the loop starts. [Many books](many-books.md) has what would be needed.
