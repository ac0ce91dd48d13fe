# A partition that ends shortly before the deadline times a call out (open)

**Found by** an independent model tester of the core, with a router that delays packets by 5 ms. One-way partitions of at most 0.67 to 0.82 s timed a call out, although the timeout was 2 s.

**Cause.** Two delays add up. No result is wrong, and the router is not needed.

- The deadline moves with the calibrated latency. It is 1.28 s at 5 ms, but 0.875 s from 7.8 ms on, and a busy machine adds those milliseconds.
- After the partition, a receiver must first request each lost message. It does so every 50 ms, or every eight latencies if that is longer, and a call can need several repairs in sequence.

The simulator gives these times for a short scan on 5 hosts, with 40 seeds and steps of 25 ms:

| Latency | Deadline | Longest wait beyond a partition of 500 ms | Shortest partition that timed a call out |
|---|---|---|---|
| 1.5 ms | 1,440 ms | 85 ms | 1,400 ms |
| 5 ms | 1,280 ms | 210 ms | 1,100 ms |
| 8 ms | 875 ms | 284 ms | 600 ms |
| 12 ms | 875 ms | Beyond the deadline | 500 ms, the shortest that was tried |

**A wrong guess.** The tester's runs of the previous release had passed, so the new calibration was suspected. But the previous release failed in 2 of 8 runs, and this one in 5 of 8, of
which three had longer partitions, of up to 1.00 s, because the machine was busy. In 8 alternating runs each, a late rank gave `kTimeout` after 916 to 1,243 ms in the previous release, and after
1,031 to 1,252 ms in this one. So the deadline has not moved earlier, and the request timers have not changed.

**No fix was attempted.** Earlier requests [delay other messages](../../decisions/retransmission.md), and a later deadline shortens the view change, which is [already too short](lost-host-on-slow-links.md) on slow links.

**Test.** `KnownIssueSimulation.CallsSucceedIfAPartitionEnds150MillisecondsBeforeTheDeadline`.
