# Where the time goes

The night of [the benchmark](../docs/reference/benchmarks.md#the-whole-night): 3 billion rows, 4,096 ranks, 64 virtual machines of 2 cores, default options. Each table is one run, from
`benchmarks/night_timeline.py`, which samples each machine's counters ten times a second.

- A host has **finished** a stage when its last task has ended. The first table precedes that measurement, and takes the time at which a host had used 95% of its user time.
  The **tail** is from the 90% to the stage's end.
- The shares are of all cores, from the stage's start to the 90%. **User** and **kernel** are the job's. **Network** is the tunnel's process and soft interrupts; the job's own
  system calls for sockets are in the kernel's share. **Disk** is idle time with I/O outstanding. **Stolen** is the time for which the hypervisor ran other tenants.

## The limit
The design's budget is 600 ns of CPU time and 60 bytes on the network for a row, and a host has 47 million rows. The tunnel takes CPU time for each byte, so the limit is the greater of
`47M × (600 ns + 60 × ns a byte) / 2 cores` and `47M × 60 / the slowest host's rate`. `benchmarks/host_rates.py` measures both rates on the same cluster.

## Before the work: 158 s, against a limit of 46 s
This cluster was slower than the earlier three: 62 to 90 MB/s a host, 9.3 ns a byte, and processors without AVX-512. The processor's limit is 27 s, and the network's 46 s.
Two of the hosts ran under `perf`. The bytes are omitted, because this run counted the tunnel's own packets too.

| Stage | Seconds | CPU seconds a host | Finished: half / 90% / last | User % | Kernel % | Network % | Disk % | Idle % | Stolen % | Those shares on the last tenth of the hosts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 3.4 | 0.9 | 3.3 / 3.5 / 3.6 | 4 | 5 | 4 | 0 | 83 | 3 | 3 / 5 / 3 / 0 / 88 / 1 |
| survey | 5.3 | 3.0 | 4.8 / 5.1 / 5.1 | 5 | 20 | 4 | 0 | 68 | 3 | 5 / 20 / 4 / 0 / 71 / 1 |
| parse | 24.4 | 37.6 | 19.9 / 20.4 / 22.1 | 50 | 20 | 16 | 0 | 4 | 9 | 38 / 20 / 15 / 0 / 9 / 17 |
| compare copies | 8.1 | 2.9 | 8.0 / 8.0 / 8.1 | 3 | 10 | 5 | 2 | 76 | 4 | 3 / 10 / 5 / 2 / 76 / 4 |
| match | 9.7 | 5.1 | 9.0 / 9.1 / 9.1 | 11 | 8 | 7 | 0 | 69 | 4 | 10 / 8 / 6 / 0 / 75 / 1 |
| fetch | 5.7 | 3.7 | 5.6 / 5.6 / 5.7 | 6 | 6 | 20 | 0 | 62 | 6 | 6 / 6 / 20 / 0 / 65 / 2 |
| join | 1.6 | 0.7 | 1.6 / 1.6 / 1.7 | 8 | 3 | 10 | 0 | 73 | 5 | 10 / 5 / 12 / 0 / 57 / 16 |
| summarize | 5.1 | 3.6 | 4.7 / 4.8 / 4.9 | 22 | 4 | 10 | 0 | 60 | 4 | 18 / 5 / 11 / 0 / 49 / 17 |
| check order | 0.8 | 0.3 | 0.8 / 0.8 / 0.8 | 7 | 2 | 6 | 0 | 81 | 3 | 7 / 3 / 6 / 0 / 74 / 10 |
| checkpoint | 1.3 | 0.4 | 1.3 / 1.3 / 1.3 | 8 | 2 | 6 | 0 | 80 | 4 | 7 / 2 / 7 / 0 / 81 / 3 |
| pack | 28.3 | 24.4 | 25.5 / 26.5 / 27.8 | 17 | 9 | 19 | 0 | 50 | 5 | 15 / 10 / 20 / 0 / 41 / 14 |
| check | 2.2 | 0.9 | 2.0 / 2.1 / 2.2 | 9 | 2 | 8 | 0 | 76 | 4 | 9 / 3 / 9 / 0 / 62 / 16 |
| steps | 46.9 | 35.5 | 44.1 / 44.2 / 44.4 | 14 | 8 | 15 | 1 | 58 | 3 | 14 / 8 / 15 / 1 / 60 / 3 |
| export plan | 1.0 | 0.5 | 1.0 / 1.0 / 1.1 | 10 | 5 | 7 | 0 | 75 | 3 | 12 / 6 / 7 / 0 / 70 / 6 |
| export | 12.6 | 19.3 | 9.9 / 10.1 / 11.6 | 69 | 15 | 6 | 2 | 2 | 5 | 50 / 14 / 8 / 2 / 10 / 16 |
| closing | 1.9 | 0.9 | 1.6 / 1.9 / 1.9 | 5 | 10 | 9 | 0 | 73 | 4 | 5 / 10 / 9 / 0 / 65 / 11 |
| whole command | 158.4 | 138.9 | 151.9 / 152.1 / 152.4 | 20 | 10 | 13 | 1 | 51 | 5 | 20 / 10 / 12 / 1 / 53 / 4 |

**The hosts waited for half of the time, and for one machine.** The table's tail hides that, because waiting ranks poll and so use user time until the end. The idle time shows it:

| Stage | Idle core-seconds of the median host | Of the busiest host | Its stolen core-seconds | Why it was last |
|---|---|---|---|---|
| Compare copies | 13.1 | 1.3 | 6.7 | Only it can hash its own copies |
| Match | 14.4 | 2.4 | 7.7 | It keeps the tasks of its partitions, and serves the others' reads of them |
| Pack | 31.0 | 2.0 | 18.0 | It must receive a 64th of all events twice, and ran tasks meanwhile |
| Steps | 56.8 | 14.0 | 20.2 | It has a 64th of the partitions, and of the second copies. It missed one call's timeout, and another host was evicted |

That was host 18 in each of these stages. It lost 30% of the run to other tenants, and also needed about twice the CPU time for the same work. Three to five other hosts were nearly as slow for tens of seconds
each. Parse and export, whose tasks go to whichever host is free, kept all hosts busy.

So what counts is a host's **fixed share**, times three. Three kinds of change follow: less fixed work for every host (smaller copies, fewer stages, sleeping ranks), fewer partitions
for a slow host, and less CPU time in parse and export.

## After the first redesigns: 67 s, against a limit of 29 s
Sleeping ranks, key ranges, small output copies and the long window had landed. The hosts sent 98 to 150 MB/s at 7.5 ns a byte, so the processor's limit is 25 s and the network's 29 s. Two hosts ran under `perf`.

| Stage | Seconds | CPU seconds a host | MB sent a host | Finished: half / 90% / last | User % | Kernel % | Network % | Disk % | Idle % | Stolen % | Those shares on the last tenth of the hosts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 2.0 | 0.6 | 0 | 2.0 / 2.0 / 2.1 | 4 | 7 | 4 | 1 | 80 | 4 | 4 / 5 / 3 / 0 / 88 / 0 |
| survey | 0.6 | 0.2 | 1 | 0.4 / 0.4 / 0.4 | 6 | 4 | 5 | 0 | 80 | 5 | 7 / 4 / 5 / 0 / 80 / 3 |
| parse | 10.3 | 17.5 | 2 | 9.8 / 10.0 / 10.2 | 72 | 4 | 10 | 1 | 6 | 6 | 67 / 7 / 11 / 1 / 5 / 10 |
| match | 0.5 | 0.2 | 0 | 0.1 / 0.2 / 0.3 | 3 | 6 | 8 | 4 | 71 | 7 | 4 / 14 / 10 / 9 / 41 / 22 |
| fetch | 4.2 | 2.8 | 6 | 1.1 / 1.4 / 2.4 | 18 | 11 | 33 | 3 | 23 | 11 | 8 / 6 / 21 / 1 / 42 / 22 |
| join | 0.7 | 0.3 | 0 | 0.4 / 0.5 / 0.5 | 2 | 2 | 5 | 0 | 84 | 6 | 8 / 5 / 8 / 1 / 52 / 26 |
| summarize | 2.4 | 1.8 | 2 | 1.3 / 1.8 / 2.3 | 28 | 5 | 13 | 2 | 44 | 8 | 19 / 6 / 16 / 1 / 28 / 31 |
| check order | 0.5 | 0.4 | 11 | 0.4 / 0.5 / 0.5 | 13 | 8 | 10 | 1 | 60 | 8 | 12 / 11 / 13 / 1 / 46 / 16 |
| pack | 17.1 | 17.5 | 838 | 15.6 / 16.4 / 16.7 | 15 | 13 | 24 | 1 | 34 | 14 | 11 / 16 / 24 / 1 / 34 / 14 |
| check | 1.7 | 0.7 | 0 | 1.7 / 1.7 / 1.7 | 10 | 5 | 6 | 0 | 73 | 6 | 9 / 5 / 7 / 0 / 66 / 13 |
| steps | 14.7 | 12.6 | 143 | 14.7 / 14.7 / 14.7 | 18 | 16 | 9 | 1 | 51 | 5 | 18 / 16 / 9 / 1 / 51 / 6 |
| export plan | 0.8 | 0.4 | 0 | 0.8 / 0.8 / 0.8 | 13 | 11 | 4 | 1 | 67 | 4 | 14 / 9 / 4 / 1 / 69 / 3 |
| export | 10.2 | 15.5 | 1 | 8.8 / 9.1 / 10.1 | 59 | 16 | 5 | 2 | 12 | 5 | 45 / 17 / 8 / 3 / 11 / 16 |
| closing | 1.7 | 0.7 | 1 | 1.7 / 1.7 / 1.8 | 4 | 8 | 8 | 0 | 76 | 5 | 4 / 11 / 10 / 0 / 50 / 26 |
| whole command | 67.5 | 70.9 | 1007 | 67.5 / 67.5 / 67.5 | 28 | 11 | 13 | 1 | 39 | 8 | 27 / 11 / 12 / 1 / 39 / 10 |

A fifth of the time was in stages with almost no work. `fetch` ended 2 to 4 s after its last task, and each round trip of all hosts took 50 to 300 ms because some host was always stalled. So stages and calls were
removed next, and heartbeats, which took 9% of the cores in the parse, became rarer.

## Release 0.4.0: 54 s, against a limit of 37 s
This is the median of three runs, of 60.4, 50.3 and 54.0 s. The hosts sent 76 to 111 MB/s at 7.4 ns a byte, so the processor's limit is 25 s and the network's 37 s. The night sends only 19 of the
budget's 60 bytes, which takes 12 s at that rate, so the processor's limit is the one to compare with: we are at 2.2 times that.

| Stage | Seconds | CPU seconds a host | MB sent a host | Finished: half / 90% / last | User % | Kernel % | Network % | Disk % | Idle % | Stolen % | Those shares on the last tenth of the hosts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 1.8 | 0.5 | 1 | 1.8 / 1.8 / 1.8 | 5 | 7 | 3 | 0 | 81 | 4 | 4 / 6 / 2 / 0 / 86 / 2 |
| survey | 0.5 | 0.2 | 1 | 0.4 / 0.4 / 0.4 | 6 | 5 | 5 | 1 | 77 | 6 | 5 / 5 / 4 / 1 / 64 / 20 |
| parse | 10.0 | 16.4 | 4 | 9.3 / 9.5 / 9.8 | 73 | 5 | 8 | 3 | 6 | 5 | 63 / 6 / 12 / 2 / 6 / 11 |
| match | 0.7 | 0.3 | 3 | 0.4 / 0.4 / 0.6 | 6 | 11 | 9 | 15 | 50 | 9 | 6 / 12 / 10 / 8 / 49 / 15 |
| summarize | 2.0 | 1.8 | 4 | 1.0 / 1.2 / 1.9 | 53 | 8 | 8 | 2 | 23 | 6 | 43 / 6 / 7 / 1 / 38 / 5 |
| check order | 0.3 | 0.1 | 0 | 0.2 / 0.2 / 0.3 | 3 | 4 | 8 | 0 | 78 | 7 | 5 / 6 / 8 / 0 / 67 / 13 |
| pack | 10.3 | 11.5 | 781 | 8.9 / 9.4 / 9.9 | 21 | 9 | 30 | 1 | 24 | 15 | 18 / 9 / 31 / 1 / 19 / 22 |
| steps | 17.0 | 12.7 | 86 | 17.0 / 17.0 / 17.0 | 17 | 14 | 6 | 1 | 56 | 5 | 19 / 14 / 7 / 2 / 45 / 13 |
| export plan | 1.0 | 0.8 | 0 | 1.0 / 1.0 / 1.0 | 12 | 21 | 4 | 0 | 59 | 5 | 11 / 22 / 3 / 0 / 60 / 4 |
| export | 9.2 | 13.5 | 2 | 8.3 / 8.5 / 9.0 | 60 | 12 | 5 | 3 | 15 | 5 | 46 / 14 / 10 / 2 / 12 / 16 |
| closing | 1.1 | 0.5 | 0 | 1.1 / 1.1 / 1.2 | 4 | 14 | 6 | 0 | 69 | 7 | 4 / 16 / 7 / 0 / 54 / 20 |
| whole command | 54.0 | 58.4 | 882 | 54.0 / 54.0 / 54.0 | 33 | 10 | 10 | 2 | 37 | 7 | 33 / 10 / 10 / 2 / 36 / 9 |

| Stage | The hosts were | Why the last ones were last |
|---|---|---|
| Parse, export | Busy. zstd is 45% of the parse's user time, and the export's profile is flat | The tail is under 1 s |
| Pack | Sending, which also makes the hypervisor take time | Hosts with 30% stolen time still had to receive their share |
| Steps | **Waiting for one machine**, for 56% of the time | Host 22 needed 26 core-seconds for what the median host did in 12, and lost 5 more. It was idle for 8% of the stage |
| Start, plan, closing and the three short stages | Waiting for round trips, 5.4 s together | A stalled host in each of several dozen calls |

A single request here is a batch of the steps. This run had 63, each of about 1,500 steps, four at a time.

### What stood in the way
- **CPU time.** A host uses 58 core-seconds, which is 29 s even if none ever waited. That is 1,240 ns a row, against the budget's 1,050 with the tunnel.
- **The slowest machine in the steps,** about 10 s. Its share is fixed, and over a third of its cost is the kernel's, such as fresh pages and the page cache. [Weights](decisions/weights-of-hosts.md) gained nothing where slowness
  moved between hosts. They were not tried on this cluster, where one host stayed slow and yet too fast to be evicted.
- **Stages in sequence.** The export could use the cores that idle in the steps, which would hide most of its 9 s. That needs files of uncommitted output, and was not built.

## Now: 39.6 s with verification, against a limit of 28 s
These three runs share one cluster; [the night's entry](decisions/the-night-with-verification.md) has all of its runs. The limit is a host's 55.7 core-seconds on two cores. The design's budget gave 25 s on
an earlier cluster, and the network's rates were not measured again. With `--verify`, e79b130a took 282 s on another cluster, 233 s of them in that stage.

e79b130a without `--verify`:

| Stage | Seconds | CPU seconds a host | MB sent a host | Finished: half / 90% / last | User % | Kernel % | Network % | Disk % | Idle % | Stolen % | Those shares on the last tenth of the hosts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 0.8 | 0.4 | 0 | 0.8 / 0.8 / 0.8 | 10 | 13 | 2 | 0 | 73 | 1 | 10 / 13 / 2 / 0 / 73 / 2 |
| survey | 0.4 | 0.3 | 1 | 0.3 / 0.3 / 0.3 | 11 | 17 | 7 | 2 | 61 | 3 | 12 / 17 / 14 / 3 / 47 / 8 |
| parse | 8.9 | 15.5 | 4 | 8.4 / 8.6 / 8.8 | 77 | 4 | 8 | 3 | 5 | 3 | 73 / 5 / 10 / 2 / 5 / 5 |
| match | 0.3 | 0.2 | 3 | 0.1 / 0.2 / 0.2 | 9 | 19 | 12 | 3 | 54 | 3 | 11 / 23 / 13 / 4 / 38 / 11 |
| summarize | 1.4 | 1.7 | 4 | 1.0 / 1.1 / 1.3 | 58 | 7 | 9 | 2 | 22 | 3 | 62 / 7 / 8 / 1 / 20 / 2 |
| pack | 8.0 | 11.0 | 782 | 7.3 / 7.7 / 7.9 | 25 | 9 | 37 | 0 | 12 | 17 | 24 / 9 / 38 / 0 / 11 / 17 |
| steps | 11.1 | 10.7 | 90 | 11.1 / 11.1 / 11.1 | 25 | 16 | 7 | 2 | 47 | 2 | 30 / 19 / 8 / 2 / 34 / 7 |
| export plan | 0.5 | 0.4 | 0 | 0.5 / 0.5 / 0.5 | 22 | 15 | 6 | 0 | 53 | 3 | 22 / 13 / 5 / 0 / 58 / 1 |
| export | 7.4 | 12.6 | 2 | 7.0 / 7.1 / 7.3 | 72 | 10 | 5 | 3 | 7 | 2 | 62 / 11 / 9 / 2 / 7 / 8 |
| closing | 0.8 | 0.5 | 1 | 0.8 / 0.8 / 0.9 | 5 | 18 | 7 | 0 | 66 | 3 | 5 / 21 / 8 / 0 / 53 / 13 |
| whole command | 39.7 | 53.3 | 886 | 39.7 / 39.8 / 39.8 | 44 | 10 | 12 | 2 | 26 | 5 | 44 / 12 / 13 / 2 / 19 / 10 |

The runbook's command. The steps now include about two thirds of the export, which is why they no longer idle:

| Stage | Seconds | CPU seconds a host | MB sent a host | Finished: half / 90% / last | User % | Kernel % | Network % | Disk % | Idle % | Stolen % | Those shares on the last tenth of the hosts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 1.0 | 0.4 | 1 | 1.0 / 1.0 / 1.0 | 9 | 11 | 2 | 0 | 76 | 2 | 8 / 9 / 2 / 0 / 81 / 0 |
| survey | 0.5 | 0.3 | 1 | 0.4 / 0.4 / 0.4 | 10 | 14 | 5 | 2 | 66 | 3 | 11 / 13 / 5 / 2 / 61 / 7 |
| parse | 8.8 | 15.4 | 2 | 8.4 / 8.6 / 8.8 | 77 | 4 | 8 | 3 | 5 | 3 | 74 / 5 / 11 / 2 / 4 / 4 |
| match | 0.5 | 0.2 | 1 | 0.2 / 0.2 / 0.3 | 11 | 15 | 7 | 4 | 59 | 4 | 11 / 17 / 6 / 4 / 44 / 18 |
| summarize | 1.4 | 1.7 | 2 | 0.9 / 1.1 / 1.3 | 60 | 6 | 7 | 1 | 23 | 3 | 57 / 7 / 10 / 1 / 21 / 3 |
| pack | 8.9 | 11.3 | 781 | 7.7 / 8.1 / 8.3 | 23 | 9 | 35 | 2 | 14 | 17 | 23 / 9 / 34 / 2 / 15 / 17 |
| steps | 11.3 | 18.0 | 90 | 11.3 / 11.3 / 11.3 | 51 | 21 | 8 | 4 | 13 | 3 | 51 / 21 / 8 / 4 / 12 / 5 |
| verify | 1.7 | 2.9 | 1 | 1.2 / 1.4 / 1.7 | 74 | 9 | 4 | 3 | 8 | 2 | 74 / 10 / 6 / 2 / 2 / 6 |
| export plan | 0.4 | 0.4 | 0 | 0.4 / 0.4 / 0.4 | 37 | 20 | 3 | 8 | 29 | 3 | 37 / 21 / 6 / 7 / 24 / 5 |
| export | 3.6 | 4.2 | 1 | 3.1 / 3.2 / 3.5 | 49 | 10 | 5 | 2 | 33 | 2 | 51 / 11 / 6 / 2 / 24 / 6 |
| closing | 1.3 | 0.7 | 1 | 1.3 / 1.3 / 1.3 | 8 | 13 | 5 | 0 | 70 | 3 | 9 / 16 / 6 / 0 / 57 / 12 |
| whole command | 39.6 | 55.7 | 881 | 39.6 / 39.6 / 39.7 | 46 | 11 | 13 | 3 | 22 | 6 | 45 / 13 / 14 / 2 / 17 / 9 |

A step took 0.78 ms, and the slowest 1% took 2.4 ms. With random keys and a kept column, the limit is 46 s:

| Stage | Seconds | CPU seconds a host | MB sent a host | Finished: half / 90% / last | User % | Kernel % | Network % | Disk % | Idle % | Stolen % | Those shares on the last tenth of the hosts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 1.4 | 0.5 | 0 | 1.4 / 1.4 / 1.4 | 6 | 8 | 3 | 0 | 81 | 2 | 5 / 7 / 1 / 0 / 87 / 0 |
| survey | 0.6 | 0.4 | 1 | 0.4 / 0.4 / 0.5 | 12 | 20 | 8 | 1 | 55 | 4 | 9 / 12 / 26 / 0 / 33 / 20 |
| parse | 10.1 | 18.3 | 2 | 9.7 / 9.9 / 10.1 | 61 | 21 | 9 | 0 | 4 | 4 | 60 / 21 / 11 / 0 / 3 / 5 |
| hash rows | 5.9 | 8.8 | 377 | 5.2 / 5.6 / 5.8 | 42 | 8 | 27 | 0 | 9 | 13 | 43 / 10 / 27 / 0 / 4 / 16 |
| match | 3.6 | 2.4 | 3 | 1.1 / 1.7 / 3.4 | 43 | 10 | 6 | 0 | 39 | 2 | 34 / 8 / 15 / 0 / 39 / 4 |
| fetch | 0.8 | 0.8 | 5 | 0.5 / 0.6 / 0.7 | 28 | 20 | 14 | 0 | 35 | 2 | 25 / 23 / 14 / 0 / 31 / 6 |
| join | 0.4 | 0.3 | 1 | 0.2 / 0.2 / 0.3 | 26 | 7 | 10 | 0 | 56 | 1 | 24 / 9 / 21 / 0 / 43 / 4 |
| summarize | 1.2 | 1.4 | 2 | 0.8 / 0.9 / 1.1 | 55 | 12 | 8 | 0 | 22 | 2 | 53 / 12 / 11 / 0 / 20 / 4 |
| pack | 20.3 | 26.5 | 1744 | 17.1 / 17.8 / 18.1 | 27 | 10 | 35 | 2 | 10 | 17 | 24 / 12 / 31 / 3 / 16 / 15 |
| steps | 17.2 | 25.8 | 90 | 17.2 / 17.2 / 17.2 | 48 | 20 | 7 | 9 | 15 | 2 | 44 / 20 / 14 / 6 / 14 / 2 |
| verify | 2.1 | 2.8 | 1 | 1.2 / 1.5 / 2.1 | 61 | 9 | 4 | 2 | 22 | 1 | 67 / 11 / 14 / 2 / 2 / 4 |
| export plan | 0.6 | 0.5 | 0 | 0.6 / 0.6 / 0.7 | 22 | 14 | 4 | 7 | 53 | 1 | 25 / 14 / 13 / 6 / 43 / 1 |
| export | 3.6 | 2.8 | 1 | 1.9 / 2.9 / 3.5 | 22 | 12 | 4 | 4 | 57 | 1 | 42 / 19 / 13 / 3 / 22 / 2 |
| closing | 1.2 | 0.7 | 1 | 1.2 / 1.2 / 1.3 | 10 | 14 | 6 | 1 | 69 | 1 | 10 / 15 / 17 / 3 / 51 / 4 |
| whole command | 69.3 | 92.2 | 2230 | 69.3 / 69.3 / 69.4 | 37 | 14 | 16 | 3 | 24 | 7 | 35 / 13 / 22 / 3 / 21 / 6 |

| Stage | The hosts were | Why the last ones were last |
|---|---|---|
| Parse, verify | Busy | The tail is under 0.5 s |
| Pack, hash rows | Sending. The tunnel and the time that it makes the hypervisor take are half of the cores | The last tenth has the same shares, so they had more left to receive |
| Steps | Busy, with the export in what was idle time | The busiest lost up to 3.8 of 22.6 core-seconds, or had slower cores |
| Export | Busy at first, and then idle for a third of the stage | Hosts that were saturated in the steps have most of their files left |
| Start, plan, closing and the short stages | Waiting for round trips, 4 s together | A late host in each of about 70 calls |
| Match, with random keys | In a tail of 1.7 s | Not examined |

### What stands in the way
- **CPU time.** 0.85 of e79b130a is 34 s, and the cores' 28 s of work and 2.4 s of stolen time leave less than 4 s for all waiting. Verification has added 1.6 core-seconds. The parse (15) and the export (12) have flat profiles.
- **The bytes of the pack.** Each event crosses the network twice, at 8.2 bytes and about 7 ns a byte. With random keys it is 18.5 bytes, of which 14.5 are entropy, and 8 more for the keys' hashes.
- **Round trips.** The closing takes 0.5 s longer than in e79b130a, and the pack 0.9 s; they now have the checks of the export, of hosts without ranks and of the stored cells.
