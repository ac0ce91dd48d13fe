# Congestion control

## The problem
Fused batches made messages of 32 KiB to 1 MiB the main traffic. The transport sent each message whole, and repeated what
was missing after a timeout. On a link capped in mid-job, the replay below then offered 122 MB to the link instead of
48 MB, and a CUBIC flow beside it kept 3 to 12%. `retransmission.md` has the earlier attempts, which tuned the timeouts.

Three facts constrain a design:

- There is no progress thread. A leader does not read its socket while its ranks fold, and may return to the application
  with bytes unsent.
- A message costs 0.15 ms on the measured network, so the uncongested path cannot afford acknowledgements.
- 1% random loss must not cut the rate, which rules out treating every loss as congestion.

## The two designs
**Credits** (kept; `docs/internals/transport.md`). The leader sends an eager part, the receiver grants the rest, and the sender's
agent sends it from shared memory.

**Kernel TCP** (commit af01de4, removed by the next). Messages above 16 KiB go in sealed frames of 64 KiB through one
connection for each pair of leaders, with `TCP_NODELAY` and a send buffer of 8 MB. Short messages stay datagrams, which is
the best case for TCP. To run it, revert 9855e0d and set `RANKSCAN_TCP=cubic` or `bbr`.

## In network namespaces
`benchmarks/congestion.py --job "replay -n 16 --generate 3000000 --steps 20000"`: 8 hosts, MTU 1,500, one link of 1 Gbit/s
that is capped to 100 Mbit/s after 4 MB. A quiet machine of 32 cores; three runs, in µs a step.

| Link | Credits | TCP (CUBIC) |
|---|---|---|
| Not capped | 29, 32, 32 | 39, 38, 35 |
| 1% loss on all links | **36, 34, 35** | **296, 293, 348** |
| Capped, queue of 20 ms | 217, 216, 213 | 197, 196, 195 |
| Capped, queue of 2 ms | 207, 214, 214 | 218, 198, 202 |
| Capped, with the queue inside the host | 204, 204, 205 | 197, 195, 195 |

| Share of the capped link that a competing flow keeps | Credits | TCP (CUBIC) |
|---|---|---|
| CUBIC, inbound | 0.58, 0.51, 0.60 | 0.37, 0.36, 0.37 |
| CUBIC, outbound | 0.39, 0.49, 0.35 | 0.28, 0.19, 0.35 |
| CUBIC, outbound, queue of 2 ms | 0.46, 0.47, 0.44 | 0.32, 0.24, 0.30 |
| CUBIC, outbound, queue inside the host | 0.46, 0.46, 0.64 | 0.53, 0.13, 0.23 |
| BBR, inbound | 0.33, 0.29, 0.23 | 0.69, 0.47, 0.62 |
| BBR, outbound | 0.52, 0.37, 0.27 | 0.28, 0.26, 0.25 |
| BBR, outbound, queue inside the host | 0.18, 0.18, 0.18 | 0.13, 0.12, 0.13 |

TCP is up to 10% faster on a capped link. Headers explain 6%: a full packet has 1,448 bytes of payload against our 1,368.
With loss it is eight times slower. The likely cause is that a step waits for the tail of every message, and a lost tail
costs TCP a timer of 200 ms: on a loaded machine the longest calls took 0.6 to 1.2 s. That decided it.

A BBR flow often keeps less than a third, under both designs. It holds little in a queue that a loss-based sender fills.
Keeping our own queue near 1 ms would help it, but would starve the job beside CUBIC, and was not built.

The former transport, in one run on a loaded machine with 32 ranks, took 370, 320 and 475 µs on the three capped links,
against 230, 212 and 210 for credits in the same run.

## On 32 machines
Virtual machines of 2 cores on a tunnelled network, MTU 1,500, which carries about 250 Mbit/s for each machine; speeds
drift between runs. The replay has 2,048 ranks and 75,000 trades a step; the night is 20,000 steps, and a quarter is 5,000.
Each figure is one run, in seconds, and all finished runs of one size had the same digest. "Former" is the former protocol
on today's sockets. All of this predates the 8 ms rule below.

| Case | Former | Credits | TCP (CUBIC) |
|---|---|---|---|
| The night | 3.42 | 3.50, 3.24, 3.67 | 3.57 |
| The night, 1% loss | not run | 4.33, 4.19, **6.85**, 4.78 | not run |
| A quarter, 1% loss | 1.40 | **2.13**; 1.31 with the limits off | calls timed out; stopped after 10 s |
| A quarter, one machine capped at 30 Mbit/s from the start | 10.04 | 5.40, 5.21 | 5.82 |
| A lockstep step with 1% loss, ms (11.6 without) | 16.2 | 11.4, 12.6 | |
| An exclusive scan of 1 MiB, ms | 70 | 70; later 57, 49, 53 | 75 |

- **A cap in mid-night.** No call failed, and the longest batch took 0.53 s. The capped machine's interface then sent 88%
  and received 79% of the limit. Less the headers, that is at most 80% and 72% in payload. The rounds of a batch use
  the two directions at different times, and TCP did no better.
- **A flow out of the capped machine** kept 16 to 18 Mbit/s with CUBIC and 16 to 24 with BBR, and the quarter took 8.7 and
  10.2 s without a failed call.
- **1 MiB against MPI.** In the run with 57 ms, MPICH 5.0.2's `MPI_Exscan` took 154 ms, and 148 with a barrier. The gain
  over the former release comes from the sliced tree (the two-tree took 73 ms), not from the transport. Open MPI was not
  run. Its linear algorithm, written on MPICH's sends, took 173 ms, but in a loop too short to fill the chain; a long
  loop took 72 ms on another cluster (`network-patterns.md`).

**Random loss still cut the limits there.** A log showed halvings at round trips of 2 to 6 ms, against 52 ms on the capped
link. The first guess was lost requests, which lose a whole grant and so look like a run. That was a defect, but the two
nights after its fix were no faster (6.85 and 4.78 s). The tunnels share the machines' cores, so nearly every datagram is a
few milliseconds late, and too few losses fell at a short delay to mark the path as lossy. Now a single loss counts only
behind 8 ms of queue. With such delays in a unit test, 26 of 3,000 random losses count as congestion instead of 2,189.
**This was not measured again on the machines.** Its price, in two runs for each direction: a CUBIC flow keeps 0.33 to
0.43 of a link with a queue of 2 or 5 ms, instead of 0.39 to 0.54. With 20 ms it keeps 0.41 to 0.67.

## What each part gains
Single runs in the namespaces, with an all-reduce of 1 MiB, unless stated.

| Part | Without | With |
|---|---|---|
| Loss by overtaking, grants and the two limits; queue of 2 ms | 363 ms, 675 MB offered | 204 ms, 77 MB |
| The limit on the host's own queue, and a quarter of the eager bytes: a CUBIC flow's share | 0.04 | 0.34 |
| Halving instead of CUBIC's 0.7: dropped bytes in the first 16 MiB (simulator, four links) | 22 to 37% | 14 to 21% |
| Receive offload: a scan of 1 MiB on loopback with MTU 1,500 (three runs; the whole change, which gains nothing at MTU 65,536) | 9.9 to 10.5 ms | 6.4 to 6.8 ms |

- **Why two limits.** A receiver's credit controls the queue in front of it. A capped sender has up to 21 receivers, whose
  credits would compete like 21 flows, so its agent has a limit too.
- **Why the host's queue needs its own limit.** TCP Small Queues keeps about two packets of a flow in the local queue,
  whatever its congestion window. Any sender that fills that queue takes the link.
- **Random loss.** "A loss with queueing delay is congestion" fails for us, because a burst always queues behind itself.
  A drop-tail queue never drops while it is short, so losses at short delays mark the path as lossy, and then only runs of
  three count. In the simulator 1% loss costs an all-to-all exchange 1.15 times its time.

## What failed
- Halving the eager share of single steps saved few drops, and raised the cost of 1% loss from 1.15 to 1.33.
- A burst first held the agent's limit for 200 ms if nobody acknowledged it, and a reordered marker could suppress the
  acknowledgement. The simulator found a call that timed out without any fault. Bursts now expire after three round trips
  and 10 ms.
- Updating a path's state for every datagram made a lockstep step on 16 virtual nodes 108 to 111 µs instead of 93 to 107.
  Messages of at most 4 KiB now skip it; the gain was not measured on a quiet machine.

## A lockstep step with 1% loss
The cost was not the lost datagrams but the request delay. Every host behind a repair made a needless request, which
lengthened its delay up to 16 times, and redundancy lapsed every 1,024 steps. Now the delay does not grow while redundancy
is on, its minimum is then 200 µs, and a missing copy extends the redundancy. Virtual nodes, three alternating runs, as
the step with loss divided by the step without:

| Layout | Before | After | After, in µs | Without duplicates |
|---|---|---|---|---|
| 8 ranks on 8 hosts | 2.28, 1.69, 2.05 | 1.76, 1.65, 1.78 | 67, 66, 66 | 107 |
| 64 on 16 | 2.06, 2.53, 1.89 | 1.57, 1.72, 1.65 | 174, 189, 178 | 421 |
| 16 on 16, link delay 500 µs | 2.06, 1.69, 2.08 | 1.41, 1.34, 1.42 | 736, 707, 745 | 4,822 |

What remains on loopback is the cost of sending everything twice. A minimum of 80 µs, or 3 latencies instead of 8, changed
the step by at most 12% in one run, so the safer values stay.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Loss
Bytes count as lost once a datagram that was sent after them has arrived. If nothing arrives, the receiver sends a
**probe**, and the agent answers with a **marker**: a small datagram that follows the message through the same queues. A
timeout alone thus never repeats a long message that is only waiting on a slow link. In an exchange, which waits for all endpoints, a
receiver probes only its first 16 missing messages at a time, or a 32nd of the endpoints if that is more.

After two losses within 64 executions, all endpoints add redundancy until 1,024 executions pass without such losses. A
message of at most 16 KiB is then sent twice. A longer message, or one of several executions in flight, is followed by a
marker instead, so that its loss shows at once.
