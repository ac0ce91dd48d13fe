# Short calls between machines use a star

## Problem
20,000 dependent calls on 4,096 ranks took about 300 s on 64 machines, twice the time of their bare messages. Separate launches differ by 15%, which had hidden the causes.

## The experiment
One launch alternated between patterns and scheduling policies, in blocks of 20 exclusive scans with total of 1 KiB, five times. The cluster had 64 machines of 2 cores, and was slow: the raw star took 14 ms, against 7 on earlier ones.
The commit "Alternate patterns and scheduling policies within one launch" has the code. Milliseconds a call on rank 0. "Local" is the time from a host's last datagram to its next call's first one.

| 4,096 ranks | Messages | Mean | p50 | p95 | Local: mean; median of the slowest host |
|---|---|---|---|---|---|
| Raw butterfly of radix 8, one process a host, twice | 896 | 17.8, 19.9 | 16.6, 17.3 | p99 41, 62 | |
| Raw star, likewise | 126 | 14.7, 13.7 | 14.1, 13.2 | p99 25, 27 | |
| Deferred: butterfly of radix 8 | 896 | 25.3 | 22.8 | 52 | 1.4; 8.5 |
| The same; followers have a long scheduler slice, and leaders a short one | | 23.7 | 21.7 | 46 | 1.4; 7.9 |
| The same; followers wake each other in a chain | | 24.6 | 21.6 | 50 | 1.5; 9.4 |
| The same; a leader polls the other lane for 0.5 ms | | 25.2 | 22.4 | 42 | 1.5; 9.6 |
| Tree of radix 8 | 168 | 24.0 | 20.6 | 48 | 1.1; 7.2 |
| Eight roots: all hosts send to each, and each answers an eighth | 560 | 22.2 | 20.4 | 50 | 1.3; 7.0 |
| Four roots; the same with the slices | 312 | 19.3; 18.3 | 16.0; 17.4 | 44; 32 | 1.2; 6.3 |
| Two roots | 188 | 16.8 | 15.6 | 34 | 1.2; 5.9 |
| **Star** | 126 | 19.2 | 16.6 | 40 | 1.2; 6.3 |
| Star with the slices | | 16.1 | 14.7 | 26 | 1.2; 6.1 |
| Star whose root sends to the slowest hosts first | | 15.8 | 14.4 | 33 | 1.1; 5.8 |
| Blocking: butterfly, then a circulant barrier | 1,792 | 44.5 | 41.3 | 82 | |
| Four roots twice | 624 | 35.3 | 33.6 | 52 | |
| **Star twice** | 252 | 32.1 | 30.7 | 49 | |

With one rank a host, 20 calls of each gave p50 values of 16.0 for the butterfly, 15.6 for the tree and 14.7 for the star, and 35.1 against 27.9 for blocking calls.

- **The default was none of these.** The calibration found 327 µs for a further message in one launch, and 884 in the next. The planner then chose butterflies of 3 and of 6 rounds, which were not timed. A send really took 23 µs.
- **The slowest host sets the time.** Its local work takes five times the mean. Every message that it must handle adds to that, while the root's 63 messages mostly overlap the wait for it.

## Choice
If the measured latency is at least 0.5 ms, and there are at most 128 hosts, the cost model of a short call ignores the calibrated overhead. A further message costs 1/64 of the latency, and each message of a typical host 0.4 of it.
That selects the star, also for the confirm barrier. On earlier, quieter clusters the star tied with the butterfly of radix 8 ([network-patterns.md](network-patterns.md)).
Larger jobs keep the earlier model, because on 1,000 machines a tree of radix 10 had beaten one of radix 32. Overlapping batches and long vectors keep it too.

With one rank on each of 64 hosts the application bound excludes the star, and the planner takes the tree. A slow host 0 costs more than before, which was not measured.

The star's p50 is 1.2 times the raw star's, and its mean 1.35 times, so the target of 1.2 is at best just met. Its p95 is 1.5 times the raw p99; 100 samples give no p99 of our own.
The planner's new choice was forced in this experiment. It has not yet run by itself on a cluster.

## Wrong guesses, and what is left
We expected the root's sends to be the limit, and built several roots for that. They gained nothing. We also expected 32 waking ranks to starve the tunnel, but chained wake-ups changed nothing.

The slices and the order of sends each look 12% faster with the star. But the slices gained 5% with the butterfly and lost 8% with four roots, so that is within the noise of 100 calls, and neither was kept. Both deserve a longer run.
