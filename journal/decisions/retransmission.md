# Retransmission

The transport now uses grants and markers, described in `congestion-control.md`. The request delay and the duplication
below remain; the gap timers were replaced.

## Design
The receiver asks, and the sender's agent answers from shared memory. The fault-free path then has no acknowledgement,
which matters where a message costs 0.15 ms, and a paused rank does not silence its host. The agent needs no log of
sent messages: it regenerates the lane's program from the plan in shared memory, and reads how far the lane has sent.
The weakness is that a receiver cannot tell a lost message from a late sender.

## When to ask
Measured on 64 machines with 4,096 ranks and no loss, as requests in 300 deferred calls. All were needless.

| Delay before the first request | Butterfly | Tree |
|---|---|---|
| 4 × (median wait + latency) | 2,343; 8,207; 3,886 | 1,167; 1,721; 1,602 |
| 8 × latency, × 1.5 after each request, × 0.996 after each step | 309; 108 to 259 in six more runs | 262 |

The median was the wrong statistic. It was chosen because repairs cannot inflate it, but messages arrive in bursts, so
the median gap is near zero while the slowest of 14 messages is far out in the tail. Blocking calls made up to 20,465
requests. The step time varied too much between runs (11 to 19 ms) to show what the change gained by itself.

The second rule had a defect that the simulator found: a host catching up after a partition needs every request, yet
each one raised the delay, to 16 times the base, and the host timed out. Now a retransmission that fills a gap resets
the delay, and the delay is restored if the original arrives after all.

A pipeline adds the transfer time of its window to the base delay. For 16 MiB on 64 machines that reduced the requests
from 5,826 in three calls to 512 in two.

## Loss
A step of the radix-8 butterfly has 896 messages, so at 1% loss nearly every step would wait for a request, whatever
the delay. After two confirmed losses within 64 steps, endpoints send every datagram twice for 1,024 steps, and the
header spreads that to their peers. A loss is confirmed only if the original is still missing when its inbox is reused,
so reordering does not double the traffic. Pipelines never duplicate: their losses come from full buffers.

## Many hosts
With 1,000 virtual nodes, a link delay of 2 ms and 2% loss, a replay of 100 steps timed out in every epoch. Even with
duplicates nearly every step loses a message somewhere, and all hosts behind it make a needless request. Their delay thus
grew to 16 times the base, about 300 ms, and a few repairs in series exceeded the deadline. The part of the delay that is
not transfer time now ends at 50 ms. The same replay then took 53 and 56 ms a step, against 9.5 ms without loss.

## Long vectors on a lossy or slow link
Unless stated: a two-tree exclusive scan on 32 machines of 2 cores, one run of one call for each cell, in seconds. Without
faults, 16 MiB takes 0.45 to 0.85 s there. The conditions are:

- **Loss:** 2% of all packets; 16 MiB in 16 segments of 128 KiB at a time.
- **Overflow:** the same call without added loss, but with 64 segments in flight, which overflows the network's queues.
- **Slow link:** every machine is capped at 50 Mbit/s, but the job has the costs of the uncapped network, as if the cap
  came after start-up; 4 MiB in segments of 128 KiB. The link's limit is 1.34 s. With the cap in place at start-up, the
  calibration sees it, and the unchanged code took 1.76 s without a single request.

| Option | Loss | Overflow | Slow link (requests) |
|---|---|---|---|
| At first: a partial message is requested after 2 latencies, a missing one after the full delay | 1.89 | 2.51 | 5.75 (14,249) |
| **A missing message that a later segment has overtaken counts as partial** | 1.15 | 0.81, 0.73 | 5.35, 4.91 (22,965) |
| That, and a token bucket for requested bytes | not run | over 30 | over 10 |
| The bucket, refunded when a message completes; the full delay covers 2 segments, not the window | 1.07 | 0.85 | 6.15 (5,105) |
| A bucket that only duplicates drain | 0.96 | 0.57 | over 10 |
| **No bucket; each needless retransmission lengthens the short delay by 25%** | not run | not run | 3.89 (5,347) |
| That, and the full delay grows too | not run | not run | 4.39 (3,529) |
| That, and the window shrinks to as few as 3 segments instead | not run | not run | 5.30 (6,268) |

The two bold rows are kept. The backoff also shortened a single step of 1 MiB on the slow link from 3.85 to 2.59 s. With
both, 16 MiB took 2.1 s at 5% loss. When the cap was applied for 15 s in the middle of 40 calls of 4 MiB, the slowest took
3.3 s against a median of 0.21, and all verified. Short calls are unaffected: a single step whose messages are below
32 KiB triggers neither rule.

On 8 virtual nodes with 1 ms of delay and 1% loss (8 MiB, shared cores, both with the first bucket), the overtaking rule
cut a call from 0.28 to 0.10 s at an MTU of 60,000, and from 0.49 to 0.22 s at 1,500.

**The wrong guess** was congestion collapse: that needless retransmissions fill a deep queue without bound. The token
bucket limits them to an eighth of the useful bytes, and on a loopback interface shaped to 200 Mbit/s with a queue of
8 MB it worked, 0.66 s against 1.49. But the real bottlenecks drop packets, so most requests were needed. A receiver also
cannot tell a request for a lost message from one for a message that was never sent, and those emptied the bucket. It is
not in the history; the table has all that it achieved.

**What remains.** The window still overflows a link that has become slower, which then carries about 40% of its limit.
Shrinking the window from the receiver's side did not help. Pacing at the sender was not tried.

## The backoff with small datagrams
The history check on 17 machines with 1,500-byte packets saw a 640 KB scan time out under 3% loss alone. The backoff above
had been tuned at an MTU of 60,000, where a needless fragment wastes 60 KB. At 1,500 a message has 40 times as many
fragments, and each needless one lengthened the short delay by the same 25%.

The first guess was reordering, which the network had too. The simulator showed the same times without it, so loss alone
causes enough needless fragments. The growth is now proportional to a fragment's bytes, and is unchanged from 32 KiB on.

Simulated time of that scan with its total: 17 hosts, 1.6 ms a hop, datagrams of 1,400 bytes, the mean and the greatest of
12 calls. The deadline of the default timeout is 1,440 ms.

| Network | Before | After |
|---|---|---|
| No loss | 27 ms | 27 ms |
| 2% of packets 10 ms late, 1% duplicated | 159, 188 ms | 147, 168 ms |
| 1% loss | 858, 1,208 ms | 208, 352 ms |
| 3% loss | 1,234, 1,720 ms | 322, 414 ms |
| 3% loss, with that reordering and duplication | 1,614, 1,843 ms | 474, 702 ms |

With the kernel's default socket buffer of 208 KiB the window is small, and every loss stalls it. Before this change the
scan then took 198 ms without loss and 1,080 ms with 3%; that case was not measured again.

The slow link is no worse. On a loopback interface with an MTU of 1,500, shaped to 200 Mbit/s, a scan of 1 MiB on 8 virtual
nodes took 0.74 to 0.79 s against 0.73 to 0.85 s with a queue of 8 MB, and 0.60 to 0.61 s against 0.59 to 0.60 s with one
of 512 KB (three alternating runs).

That timeout also said that four ranks "did not enter the call", because each segment is a step and their windows had
stalled earliest. Two rules were tried:

| A rank is not late if | Result |
|---|---|
| Its lane has not prepared the step that it has entered | Rank 0 of a chain has prepared its segments and was still named. In 4 of 60,000 seeds a stopped rank was no longer named |
| Its lane has all inputs of its leader's latest step, and that step is unfinished or a segment | Kept. No violation in 120,000 seeds |

Under 20% loss ranks are sometimes still named. In the two such runs that were traced, they had finished the previous call
and had not entered the next.

The kept rule costs some precision. If rank 0 starts a long scan and sleeps past the deadline before it waits, the timeout
named it alone, and now names all leaders as not having finished the call, as it already did for other ranks. Shared memory
does not show whether a leader is inside the library.
