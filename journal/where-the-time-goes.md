# Where the time goes

The night of [the benchmark](../docs/benchmarks.md#the-whole-night): 3 billion rows, 4,096 ranks, 64 virtual machines of 2 cores, default options. Each table is one run, from
`benchmarks/night_timeline.py`, which samples each machine's counters ten times a second.

- A host has **finished** a stage once it has used 95% of the user time that it uses in it. The **tail** is from the 90% to the stage's end.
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
