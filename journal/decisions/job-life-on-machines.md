# The life of a job on real machines

The simulator and virtual nodes had predicted success wrongly before, so durable membership was run on virtual machines of
2 cores as soon as it worked, and again after its review. The figures are of the second visit, at commit 57b616f. Speeds vary
between clusters and runs.

## The replay of 4,096 ranks on 64 machines

Stored votes and the agreed outcome have no measurable cost. Alternating, the night took 3.82, 3.97 and 3.63 s, against 4.06,
3.65 and 3.73 s for 0.2.0. The whole command took 4.7, 4.9 and 4.6 s, against 5.1, 4.5 and 4.6 s.

Each fault ran once, in a replay of 60,000 steps, and every host that finished with ranks had the fault-free digest.

| Fault | Seconds | Of those, in recoveries | Exit statuses |
|---|---|---|---|
| None | 10.4 | | 0 |
| SIGTERM to host 17, and then to host 0 | 13.6 | 1.1 | Both exit with 143 after 2 s, the others with 0 |
| One launcher is killed every 3 s | 17.3 | 5.6 | Quarantined at its third restart; 0 on all |
| One link is broken | 16.0 | 4.7 | The link is named, and one host loses its ranks; 0 on all |
| Ten hosts, node 0 among them, stay cut off, and eight of them are restarted | 17.6 | 4.5 | The 54 exit with 0. The ten wait, and name the missing hosts |

The rest of a drain's cost is probably the imbalance, since four hosts then have a quarter more ranks. That was not profiled.

One replay with output and a spare was stopped by SIGTERM to all hosts within 0.3 s, resumed, stopped by `rankscan stop`,
resumed, cut by a power loss of all machines, and resumed again without an option. All 65 launchers exited with 143 from both
stops, and with 0 at the end. The digest was that of a differently interrupted run on the first cluster.

## The history check

Both recorders ran at once, with an MTU of 1,500 bytes. The faults were power losses, node 0 included, partitions in one and in both
directions, a restart behind a partition, a pause, a broken link, drains, and a stop followed by a second job.

| Code | Hosts | Outcomes of calls | Applied steps | Violations |
|---|---|---|---|---|
| After the review | 17 and a spare | 706,896 | 1,159,563 | 0 |
| 57b616f | 9 and a spare | 488,832 | 391,054 | 0 |
| After the last fix | 9 and a spare | 452,095 | 390,705 | 0 |

Nothing of this ran on more than 65 machines.
