# Retransmission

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
