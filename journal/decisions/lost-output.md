# Recomputing the output of a lost disk

## Problem
A lost disk restarted the job from step 0, with only the affected ranks writing. That looked cheap while the disks were
assumed to be the limit. They are not: on 64 machines the night took 5.7 s from shards without output, and 9.1 s with all
194 GB. So repeating the steps without writing costs more than half of the run so far.

To apply a step, a rank needs the parameters and its starting state, which is the carry times the inputs of all lower ranks.

## Options
| Option | Cost without a fault | Cost of a lost disk |
|---|---|---|
| All ranks fold and scan again | None | The run so far, without its output |
| A second copy of the output on another host | Twice the writes, and 3 GB of traffic a host | None |
| Each rank's starting states on another host | 1 KiB for each 2.4 KiB of output, over the network | Only `apply` |
| **Chosen: each disk logs the starting states of its last rank** | 1 KiB for each 151 KiB of output, and no traffic | The lost ranks and one more fold and scan |

The first and the last were built. The state at the end of one disk is nearly the state at the start of the next, so the log
is already on another host than the ranks that need it. The job's last rank at first logged the carry, for rank 0. Parameters are opaque
to the library, so the log has the carry from which they follow, but only when they change and at every 64th step.

Logging at every 64th rank would have made the logs independent of the placement. With 3,000 ranks a whole surviving host
would then fold again, which takes as long as all hosts doing it. So the logs follow the disks, and a rank that has started
one keeps it after a takeover has moved the boundary.

A rounding operator cannot use the log: a rank's bits come from up to log p partial results of the canonical tree, not from
its predecessor's state. It takes the first option, as does any repair that fails, for example because a partial product
overflows that the scan of all ranks never forms.

## When
This section and the next describe a program without a recomputer. [Background repair](background-repair.md) covers the others.

The repair runs after the last step. Steps wait for the slowest host, so a repair between them would slow the job by the
same work. At the end, the job steps again at once, several lost disks are repaired together, and one check finds every kind
of gap. Until then readers report the gap.

The repair uses a subgroup, so that no other rank sends its vectors. The others wait in short calls of the whole job, and the
group joins them after each eighth of the timeout.

## The night
One of 64 machines was stopped for good when it had written half of its output, and its directory was deleted. There was no
spare. The replay took 15.48, 16.09 and 16.11 s, and the runs just before them 9.06, 9.23 and 9.23 s: 1.71 to 1.75 times as
long. All three had the right digest. After the first, every extent on the survivors was read, and the checksums of all
3,035,142,014 records equalled those of the run without a fault.

Of the extra 6.4 to 6.9 s, 4.4 s are the timeout and the takeover. The rest is the repair, and a quarter more ranks on four
survivors. The fixed part means that a faster night has a worse ratio. The first option was not timed at this size.

## Testing
124 replays on five hosts with their own directories each lost two hosts (for good, or returning with or without their
disks) and then had up to two ranks killed around the repair. All ended with the digest and records of a run without faults.
