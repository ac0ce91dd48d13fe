# A step loop between hosts keeps four long batches in flight

## The problem
The steps of the night took 23 to 47 s on 64 virtual machines, whose cores were idle half of the time. Single machines stall for 50 to 200 ms at random, and lose up to 30% of
their time. A batch needs every one of 128 lanes in each round of its scan, so it waits for the sum of the rounds' longest stalls. A window of 256 steps held about 0.1 s of work.

`benchmarks/stalled_loop.py` reproduces that on one machine: it stops and continues the processes of virtual nodes at random.

## The decision
| Change | Reason |
|---|---|
| An in-place loop on several hosts may have 8 times the memory: 2,048 steps of 64 books with 32 ranks in a lane. The limits are 4,096 steps and an eighth of the loop | The window must hold more work than a scan with its stalls takes. A short loop would not reuse the fresh pages |
| From a window of 128, four batches are in flight instead of two | A lane can work on three quarters of the window while it waits for one batch, instead of on half |
| With constant parameters, the window jumps to the size that the measured times allow | Each doubling costs a round trip with its stalls |
| With constant parameters and a long timeout, the second window has 8 steps for each host | The same. It saved 0.25 s with a link delay of 20 ms |
| After a recovery the loop begins with its earlier window | The same |
| An automatic window holds at most 0.6 s of one lane's work (`WorkLimit`) | A recovery repeats one window. The round trip cannot set this limit: stalls lengthen it, and they call for a larger window |

16 virtual nodes on 4 cores of a loaded machine, 512 partitions, 64 books, 1 ms of link delay, each node stalled for 10% of the time. Single runs, in microseconds a step:

| | No stalls | Stalls |
|---|---|---|
| Before: window 249, two batches | 234 | 720 |
| The large window, two batches | | 406 |
| The large window, four batches | 242 | 357 |

Three alternating runs of 30 million events under a heavier load took 20.7, 15.4 and 15.9 s before, and 11.2, 9.0 and 8.2 s after. A chained and an unchained tree did not differ under stalls.

On the 64 machines the steps then took 8.75 s, without the commit of their output, at a mean window of 973. The output buffers set that window. The ramp-up took 1.1 s, and afterwards the hosts with
the most stolen time were never idle. That run also had the [cheaper step](cost-of-a-step.md).

## Options that were not built
| Option | Why not |
|---|---|
| Grow the window while a lane is idle | One slow host makes all others idle at any window, so the window would always reach its limit |
| Estimate a step's work from the shortest interval between results | After a stall, results arrive in a burst |
| Let a late host's steps be taken over | A host's events and output are on its own disks. Weights move work away from a host that stays slow |

## Wrong guesses
- That the limit of the added time could serve as the limit of repeated work. With a long timeout, an operator of 16 µs got a window of several seconds.
- That waking ranks without a partition was a large part of the kernel time. It is fresh pages: 372 MB of shared memory on each host at a window of 2,048.
- That one batch tells the work of a step. The first is a single step that also maps pages. On the 64 machines a resumed window of 1,024 fell to 128 for 0.7 s, so the limit now needs four batches.
- That 1.5 MiB of output for each rank and window would do. The night's busiest ranks store an estimated 1.2 to 1.6 KB a step. Two later runs on the 64 machines discarded three and six batches, and had
  mean windows near 800. The likely cause is that a rank reached the limit. It is now 3 MiB between hosts, and a window grows only to three quarters of it.
