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
