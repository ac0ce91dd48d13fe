# When the eviction of a slow host pays

## The problem
On 64 machines, nights without any fault had up to three evictions, and each cost 5 to 10 s. A timeline showed one to five machines at a third of the others' speed, and which ones changed within tens of
seconds. The policy had two wrong assumptions: that slowness lasts until the job ends, and that the other hosts could be busy all the time. In a job that the network limits they cannot, so a host that tripled the
time of a step seemed to multiply it by five or more. In a stage, the loads were not sampled at all: a round trip could evict a host, and a host that ran a tenth of the time stayed.

## Options
| Option | Result |
|---|---|
| A higher fixed cost | Tried before. It does not tell a burst of 3 s from a lasting fault, and delays no eviction early in a long loop |
| Higher ratios, or longer confirmations | Rejected: a host that runs a tenth of the time may cost only 3 s |
| Stolen time from `/proc/stat` as the signal | Rejected: it misses quotas and disks. It is used to classify slowness; see below |
| Expect moderate slowness to last as long again as it has (the ski rental rule) | Kept. By itself it left evictions in 5 of 10 simulated runs in which a threefold slowness moves every 3 to 6 s |
| Also limit the slowdown by the measured fall of the loop's rate | Kept. Together, 0 of 10 |
| Count the time in which the agent did not run | Kept. It needs neither progress nor fresh answers of the peers, and is the only signal in a stage |

The rate before the slowness must end a second before the first comparison that shows it. Without that margin it included slow steps, and the simulated faults that must cost under 3 s no longer all did.

The measured limit ends after 15 s. A host that was slow from the start, and whose evidence lapsed once, would otherwise never be evicted.

## Bursts of stolen time
With those rules one of two nights on 64 machines still evicted a host, and its steps took 23.6 s instead of 17.6 s. The guess had been that other tenants cost at most a factor of three. But 80% of that host's time was
stolen during the loop's first 4 s, and the loop ran at 148 steps a second instead of 1,200, which is severe. In the other night the same host lost 71% for 2 s, and recovered. So slowness with 40% of stolen time now
counts as moderate, whatever its factor.

The coordinator limits the gain to the gap to the next slowest host, by each host's average load. That average included the preceding stage, in which no host counts as busy, so it was too low in a loop's first seconds. It now
restarts there. Neither change has been measured on the cluster by itself.

## Measurements
`failover.py --case throttle-host` on 8 hosts with 64 ranks, on 4 cores of a loaded machine, added 2.8 s to generated steps. In the night from files it added 2.3 s in `parse`, 3.2 s in the steps and 2.5 s in the
export (one run each).

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The decision
Watching a running job explains how a host is found to be slow. A severe case takes about 2 s. Its **slowdown** is the
factor by which it lengthens a step: the estimate from the hosts' loads, and at most the measured fall of the loop's rate. An eviction pays only if the
slowness would have lasted:

| Slowness | Condition | It is expected to last |
|---|---|---|
| Severe, in a loop | A slowdown of 4. Of 6 if no earlier rate is known, because the host has been slow from the start or for 15 s | Until the loop ends |
| Severe, in a stage | The host runs a fifth of the time or less, in pauses of over 50 ms | Through the later stages too |
| Moderate | Any other. Also any slowness, except of a disk, while the hypervisor has stolen 40% of the host's time in the last 3 s: other tenants slow a machine down for some seconds | As long again as it has lasted |

So a moderately slow host stays until it has cost as much as its eviction will. The coordinator estimates the time without that host. The estimate accounts
for the busiest remaining host, for the ranks that the others must take, and for computing the evicted host's output again. It evicts the host if all of
these hold:

- The steps would take at least 30% less time.
- The time saved while the slowness lasts exceeds the cost of a move, which it takes to be 0.75 s plus 2 ms for each host. For replacing the host's copies of input
  and output it adds a fifth of the whole loop's time at full speed, up to 10 s. In a stage it adds 10 s.
- At most a quarter of `--nodes`, or one host, are slow or have been evicted as slow. All slow hosts leave in one move. If
  there are more, evicting some would gain nothing, so none leaves.
- The host is not computing slowly with ranks that it took over from another slowly computing host. A rank's own data is
  then the likely cause, so such a rank does not evict one host after another.

One long step or one stall of the processor evicts nobody. A single write that blocks the ranks for about 2 s can, because
it looks like the first batch on a slow disk.

After the last step there is no time to estimate, so the first two conditions do not apply. A host whose disk delays the final
`fsync` is evicted once it has been slow for 5 s, or for as long as the steps since the latest move took, if that is longer.

An eviction does not wait for the slow host to save its state. The calls in flight fail with the message "host 3 is being
evicted", and the loop recovers as it does from a lost host, but without a timeout.
