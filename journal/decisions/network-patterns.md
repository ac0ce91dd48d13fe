# Message patterns and transports on real machines

Virtual machines on a tunnelled network with an MTU of 60,000. Speeds drift by up to 2x within minutes, and one of the
64 machines lost more than half of its time to other virtual machines, so each list below is of separate runs. Means, in
ms a step.

## Raw patterns, 64 machines of 2 cores
| Pattern | Hops | UDP, 1 KiB | UDP, 8 KiB | TCP, 1 KiB | TCP, 8 KiB |
|---|---|---|---|---|---|
| One-ported doubling | 6 | 12.6 | 9.9 | | |
| Butterfly, radix 4 | 3 | 9.5 | 8.6 | | |
| Butterfly, radix 8 | 2 | 8.9, 10.3, 9.9, 8.5, 6.9 | 8.1 | 8.3 | 8.4 |
| All-gather, radix 8 | 2 | 7.6, 12.1 | 13.7 | | |
| Tree, radix 4 | 6 | 12.1 | 11.5 | | |
| Tree, radix 16 | 4 | 8.1, 11.3, 9.2, 9.8, 9.8 | 8.6 | 8.7 | 8.3 |
| Star | 2 | 8.5, 8.1 | | | |

**One port or k.** Seven ports take about 30% less than one. Among the patterns of two to four hops the differences are
smaller than the drift.

**UDP or TCP.** They tie for small messages. For large ones, six TCP rounds of 1 MiB took 92.6 ms raw, MPICH's Exscan
over TCP took 100.8 ms, and our exclusive scan over UDP, encrypted and with agreement, 107.0 ms. At 16 MiB the UDP
pipeline took 668 ms against MPICH's 3,252 ms. So the TCP path of the design was not built. It would have needed
connections that any rank of a lane can take over in the middle of a message, and an agent that can resend into them.
The price: the pipeline has a window but no congestion control.

## The library, 4,096 ranks
On 64 machines, deferred: butterfly of radix 8 took 10.9, 13.9 and 13.0 ms, and the three-round tree 10.9, 12.9 and
14.1 ms in the same commands. Blocking calls took 24 to 26 ms with either, twice the deferred step, as their round
count predicts; that is what deferred commit gains.

With one rank a machine the library equals the raw pattern (9.9 ms against 9.9). The 64 ranks of a machine add 2.5 to
4 ms, although they take only 0.18 ms a call when the machine runs them alone. The wrong guess was the second core's
wake-up; using one core changed nothing. /proc/stat showed 18 µs of user and 23 µs of system time for each rank in a
step, seven times the figure of the tight loop, and a trace showed 1.8 ms (median) between a machine's last receive and
its next send, and 4.6 ms on the slowest machine. The likely cause is that caches and TLBs are cold after each wait.

On 256 machines of one core the first planner chose badly:

| Plan | Rounds | Messages in a step | Replay step |
|---|---|---|---|
| Butterfly, radix 16 (chosen) | 2 | 7,680 | 18.7 |
| Circulant, radix 7 (chosen in another launch) | 3 | 4,352 | 14.2 |
| Butterfly, radix 4 | 4 | 3,072 | 12.5 |
| Tree, radix 16 | 3 | 720 | 11.2, 10.8 |
| Raw tree, radix 16 | 4 | | 11.7, 10.7 |

The time follows the total number of messages, about 1 µs each, more than the critical path. The cost model now charges
every message 1/128 of its overhead on a measured network, and doubles the latency that an idle network shows. It also
measures for 250 ms instead of 50, since ten samples had let noise choose the radix, and it measures the cost of a byte.
With a power loss of one of the 256 machines, the failure was agreed after 1.6 s (timeout 2 s), and the replay verified.

On 1,000 machines the corrected model chose the radix-10 tree, at 16.4 ms. Forced, it took 15.9 ms, and the radix-32 tree
18.1 ms. The raw patterns took 15.7 (tree, radix 10), 18.4 (butterfly, radix 10) and 21.7 ms (tree, radix 32).

## Long vectors, 32 machines of 2 cores
Raw bandwidth, from `pattern_probe --patterns butterfly:2`: each host exchanges a vector with one peer in each round.
MB/s in each direction, for separate runs over 20 minutes:

| Hosts that communicate | TCP, 16 MiB a round | UDP, 1 MiB a round |
|---|---|---|
| 2 | 134, 102 | 150, 105 |
| 32 | 54, 40, 51 | 31, 45 |

UDP equals TCP on an idle pair. Under load a round waits for its slowest pair, which costs the short UDP rounds more (TCP
with 2 MiB a round: 50). The tunnels run on the machines' own cores, so the loaded figure is the one that a collective can
expect. A two-tree endpoint sends and receives about twice the vector for a scan or an all-reduce, and once for a reduce.

| One run, ms | rankscan | Limit at 51 MB/s | MPICH 5.0.2 | Open MPI 4.1 |
|---|---|---|---|---|
| Exclusive scan, 1 MiB | 55, 62, 88 | 41 | 115, 121, 111 | 226; linear, 30 calls: 72 |
| Inclusive scan, 1 MiB | 57, 66, 88 | 41 | 118, 118, 113 | 228; linear, 30 calls: 57 |
| Reduce, 1 MiB | 50, 54, 65 | 21 | 38, 45, 34 | 102 |
| All-reduce, 1 MiB | 75, 61, 67 | 41 | 120, 114, 118 | 215 |
| Exclusive scan, 16 MiB | 846, 453 | 658 | 3,553 | 3,062; linear, 3 calls: 2,784 |
| Inclusive scan, 16 MiB | 947, 463 | 658 | 3,745 | 2,923 |
| Reduce, 16 MiB | 476, 441 | 329 | 1,463 | 1,487 |
| All-reduce, 16 MiB | 746, 544 | 658 | 3,498 | 3,107 |
| Exclusive / inclusive scan, 64 MiB | 1,814 / 1,647 | 2,632 | 14,454 / 12,209 | not run |
| Reduce / all-reduce, 64 MiB | 1,800 / 2,045 | 1,316 / 2,632 | 6,736 / 12,918 | not run |

A pipeline can beat that limit because it does not wait for the slowest pair in each round. Against the idle pair's 102 to
134 MB/s, the 64 MiB scans reach 55 to 80%. The two scans of 88 ms were single steps that a noisy calibration chose; see
`cost-model.md`. After that fix, five exclusive scans were all two-trees and took 61 to 79 ms.

The misses at 1 MiB are against calls that overlap: the senders of a linear scan or of a reduce never wait for its end,
and a blocking call here ends with 5 hops of flow control and 2 of agreement, about 2 ms each. One linear scan of 16 MiB
alone took 6.2 s; a long loop of them would approach the link's 0.33 s.

| Exclusive scan: window × segment | 16 MiB, ms | 1 MiB, ms |
|---|---|---|
| Two-tree, 16 × 64 KiB (the former default at 16 MiB) | 647, 746, 772 | 56, 79, 86 |
| **Two-tree, 16 × 128 KiB** | 688, 585 | 63, 79, 68 |
| Two-tree, 16 × 256 KiB | 518, 787, 643 | |
| Two-tree, 64 × 16 KiB | | 54 |
| Two-tree, 64 × 64 KiB; 32 × 256 KiB | 2,497; 2,081 | |
| Linear, 16 × 256 KiB; 64 × 64 KiB; 32 × 256 KiB | 917; 685; 814 | 159 (16 × 64 KiB) |
| A single step (the former default at 1 MiB) | | 98, 66, 101, 100 |

The rows with more than 16 segments ran with the token bucket that `retransmission.md` rejects, which slowed the repair of
their overflows; without it, 64 × 128 KiB took 730 to 810. None of them beat 16 × 128 KiB, so the window stays at 16.
