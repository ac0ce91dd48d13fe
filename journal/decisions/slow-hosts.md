# Evicting slow hosts, and giving ranks back

## The problem

On 64 machines, one disk at 30 MiB/s made a night of 9 s take 106 s, and one host with 50 ms of delay and 10% loss made a night
of 5 s take 12.5 s. A host that returned after a takeover stayed idle. A severe case had to be recognized in about 2 s, on
machines that stall for hundreds of milliseconds and whose processors differ by more than a factor of 2. The earlier rule, 70%
busy and 35 points above the neighbors for 2.5 s, named hosts of healthy clusters.

## The signal

| Signal | Verdict |
|---|---|
| The time for which ranks wait for their disk | Not enough. With background writes, a peer whose disk is 80% used never waits, so the slowest of 64 healthy disks would look many times slower than the rest. It remains as a condition |
| Utilization: the share of time in which the host is busy, or its disk active | Kept. All hosts complete the same steps, so the ratio of two utilizations is the ratio of their times for a step |
| Processor time, or the scheduler's run queue delay | Not built. A starved host uses as much processor time as its peers, 32 ranks on a core delay each other, and a rank that blocks shows in neither |
| The least of three round trips | Kept for the network. Dividing by the peers' round trip plus 3 ms, with no early repetition of a lost probe, missed a limit of 3 s in the simulator |

The busy sample had a blind spot. A lane counted as blocked only with as many batches in flight as its depth allows. With 40 busy
processes beside one of six hosts, its peers read 15 to 24% at first, and 66 to 89% half a second later, although no step
completed. The evidence was lost, a call timed out, and the eviction came 3.5 s after the fault. A waiting leader now sets a flag.
In the same experiment the peers then stayed at 22% or below, and the eviction came after 2.5 s, without a timeout (one run each, on
one heavily loaded machine).

## The thresholds

The simulator closes the loop: a model gives each host's time for a step, and the production meters, detectors and policy see
random samples of it. Its noisy cluster has 16 hosts, an eighth of them at half speed, and a stall of up to 0.7 s every second.

| Ratios, and how long each must last | Evictions in noisy runs of 20 s |
|---|---|
| 4 for 1.25 s, 3 for 3 s, 2.25 for 15 s | 1 of 20 runs: a host at half speed, during several stalls within 2 s |
| 6 for 1.25 s, 4 for 2.25 s, 3 for 5 s, 2.5 for 15 s, with the rule on the busiest host below (kept) | 0 of 300 runs |

With the kept values, a simulated job of 9 s took 10.8 to 11.1 s with a slow disk, 10.6 to 11.4 s with a starved host, and 10.5 to
10.9 s with delay and loss (8 runs each). The model's steps take no longer after a move, so real jobs pay more.

On 64 healthy machines the slowest host was 97% busy while the median host was 65% idle. Evicting it would only expose the
second slowest. So a host compares itself with the median, which needs no global view, but the coordinator computes the gain from the
busiest remaining host, and demands 30%. That figure and the cost of a move, 0.75 s plus 2 ms a host, are choices.

Eight replays on 64 real machines logged 7,102 comparisons: four without a fault, and four with a takeover or a drain. The ratio
was at least 2.5 in 68 of them. The highest score was 17% of an eviction's, a ratio above 4 for 0.38 s of the required 2.25 s.

## Rules that follow from counterexamples

- An eviction fails the epoch instead of draining it. A drain would flush up to 96 MiB to the slow disk, which takes 3 s.
- Every host that learns of a slow host asks the coordinator, and a silent host can be evicted on their requests. The slow host
  itself stores its vote before it responds, possibly on the slow disk.
- These moves are optional, so they never fail a call outside a step loop, where the program may not recover.
- Slow computation counts only if steps complete meanwhile. Otherwise one long step, or a stopped rank, would evict a host.
  Three comparisons with progress were not enough where all hosts are always busy, as with a costly operator. The stalled host
  then stays busy, and three of its five answers still date from the stall. In the simulator, each of eight single stalls of 1.9 to
  20 s evicted a healthy host. The ratio must now last until all five answers are new, and none of those stalls evicts.
- A rank with costly data looks like a slow processor. Timing a calibration loop in the agent would tell them apart, but would
  miss contention for memory and ranks that block. So the job tries one move, and does not evict the host that inherits the rank.
  In the simulator the rank at first went home after the quarantine and was evicted again, because its new host's ratio was only
  about 3. No ranks are now given back while any host is suspected at any ratio.
- The stored membership keeps its format: evictions are the sum of the quarantine counts, and a host that gets ranks back has a
  crash added to its record, from which its next probation follows.

## Giving ranks back

A returned host is also a spare, so in a rolling reboot it may take the next lost host's block before it gets its own. That move is
the smallest, but it leaves blocks away from their shards. So a rebalancing does not undo one takeover. It computes the whole
placement from the running hosts, and compares the greatest loads. In the simulator, eight hosts that rebooted in turn ended with
their initial placement, with pauses of 0, 1 and 5 s between the reboots.

A lost block still goes to four hosts. The third copies of the shards would allow eight, and an eighth more load instead of a quarter,
but each chunk is one more endpoint, and [takeover.md](takeover.md) found the network to be the limit. That was not measured.

## Not covered

Loss without delay has no signal, since measuring 10% needs far more probes than a round trip does. A disk that becomes slow only
in the final synchronization is not evicted.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The comparison of loads
Every scan waits for the slowest host. Each agent therefore samples its host 40 times a second: whether it is **busy**, which
means not waiting for other hosts, and whether a step loop is writing to its disk. The greater of those two shares is the host's
**utilization**. All hosts complete the same steps, so a host with five times the utilization of the others makes the job about
five times as long. Each host compares itself with the median of five neighbors, which gives a **ratio**:

| Cause | Condition | Ratio |
|---|---|---|
| `disk` | The output keeps its disk active 80% of the time, and ranks wait for it 40% of the time | Of the utilizations |
| `compute` | It is busy 80% of the time. Its processor is slow or shared, or its ranks have more work or wait for their input, as from a slow disk | Of the utilizations |
| `compute` | It is paused 80% of the time, as under a processor quota. A pause is a delay of the agent of over 50 ms | Of the times in which the hosts run |
| `network` | The shortest of its last three round trips takes 15 ms longer than those of the neighbors | Of the round trips, taking the neighbors' to be at least 4 ms |

A stage balances its hosts by itself, so only pauses and round trips count in it. Utilizations are divided by the host's share of the ranks, so a host is not slow only because it has taken over ranks. Healthy
virtual machines stall briefly, and differ in speed. So the smaller the ratio is, the longer it must last:

| Ratio of at least | 6 | 4 | 3 | 2.5 |
|---|---|---|---|---|
| The host is slow after | 1.25 s | 2.25 s | 5 s | 15 s |

A step loop evicts a slow host if that saves time. A host that is busy while no step completes is
named after 2.5 s, but not evicted, because one long step says nothing about the others. The cause `compute` evicts a host only once
it has also lasted for five comparisons after steps have completed, or three have found it paused.

With the environment variable `RANKSCAN_LOG_LOAD=1`, a launcher logs each comparison of its host:

```
rankscan: load of host 3: time_ms=13346585 step=19594 own=99/0/0/0/10024/1.00 peers=22/0/0/0/462/1.00,... cause=compute ratio=19.8 scores_ms=384/520/520/645
```

The six numbers of a host are the percentages of about the last half second in which it was busy, its disk was active, its
ranks waited for the disk and it was paused, then its round trip in microseconds, and its ranks relative to its initial share. `scores_ms` shows for
how long each of the four ratios has lasted. A score falls three times as fast as it rises.
