# Slow, missing and lost hosts on 64 machines

## Method
The night from cold shards with three copies to durable output, on 64 virtual machines of 2 cores, with default options. A killed
host is stopped with SIGSTOP about halfway, so that it is silent. Times are `replay_seconds`, and each case ran once unless it lists
several. Every run ended with the right digest.

T is the time without a fault. With 64 books, 16 runs took 7.9 to 10.7 s, with a median of 8.7. With 8 books, four runs took 5.4, 9.7,
10.2 and 11.4 s. The slow ones directly followed a conversion or a verification of all output, and earlier clusters gave 5.6 to 5.9 s,
so the targets below use 5.4 s, which is the strictest choice. None of these 20 nights had an eviction or a recovery.

## Results
| Fault | 8 books | Target | 64 books | Target |
|---|---|---|---|---|
| One host is killed | **10.8** | 9.7 | **18.5**, 12.7 | 13.9 |
| One host is drained | **12.8**; **8.6** on an earlier cluster | 7.7 | **14.4** | 11.9 |
| One disk does 30 MiB/s | 10.0 | 11.7 | 12.4 | 15.9 |
| One disk is full | 9.4 | 11.7 | 11.2 | 15.9 |
| One host has 50 ms of delay and 10% loss | 6.2 | 11.7 | 8.6 | 15.9 |
| One link is broken | 10.9 | 11.7 | 14.8 | 15.9 |
| Hosts 0 and 33 are lost | **13.5** | 12.0 | 14.8 | 17.1 |
| Hosts 20 to 27 are lost | **16.0** | 12.0 | **37.0, 19.1, 18.4, 18.3** | 17.1 |
| Host 0 is down from the start, after `--start-timeout` | 5.2 | 6.7 | **11.2** | 10.9 |

Bold figures miss their targets. The host with delay and loss also adds about 2 s to the start-up.

After six runs with 8 books and two with 64, the lost hosts' directories were deleted, and a `--resume` verified the output on the
remaining disks. None found a missing record.

In a job of 1,100,000 steps with generated events and no output, every launcher was drained and restarted in turn, 1.5 s apart. It
finished, at 12,000 steps a second after the last restart, against 11,000 in its first five seconds. The 66 moves cost about 1.1 s
each, so the job made little progress during them.

## What limits the misses
A killed host's ranks run again after 2.3 s, and a drained host's after 0.1 s. Without output, the first new step follows within 0.5
s, and 60,000 steps took 6.7 s without a fault, 7.1 s with a drain and 10.1 s with a kill. With output there are three more costs:

- The survey of the directories takes about 0.6 s.
- The steps wait until the state log has reached the hosts that recompute: at first 0.7 s with 8 books and 2.3 s with 64, and about
  a second less with 64 since it goes to each lane once.
- The hosts that take over have 1.25 times the work for the rest of the night, and all hosts write the recomputed output. With eight
  hosts lost, that alone is about 1.2 T.

The first two could overlap the steps. That was not built.

## What went wrong
- **The run of 37 s** had a second timeout during its repair. The link probes that followed found six links broken, and five healthy
  hosts were quarantined. The result and all records were right. Three repetitions did not show it, and the cause is not known: the
  machines' tunnels may really have stalled under the shard traffic.
- **One early drain failed with an assertion** about a total's step. The executable had been replaced during that run, so the moved
  ranks had another layout of shared memory. That was reproduced, and such a rank now fails to connect.
- One `--resume` printed "rank 1865 exited with status 0" after its result. All launchers exited with 0.

## The history check
After the last change, four recorded jobs ran at once on nine hosts and a spare: plain calls, and loops in place, with touched elements
and with a rounding operator. They met two drains, a power loss of two hosts, a slow host, a lost disk, a partition, a pause and a
host that returned without its data. There was no violation in 2,894,668 outcomes of calls and 2,316,058 applied steps.

The first check of those records reported 126,414 violations. It had used an outdated build of the recorder as its reference, which
knew neither touched elements nor recomputed files. Give `check_run.py` the binaries that ran.
