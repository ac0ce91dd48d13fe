# Drains, stops and quarantine

## The problem

The coordinator moved only the ranks of silent hosts. SIGTERM to one host stopped all hosts, and during a takeover the
terminating host was even given ranks. A host that died 0.3 s after each start, and restarted 2 s later, was never silent
for `--takeover-after`, so it got its ranks back each time until the job failed.

## Where the decision is made

| Option | Verdict |
|---|---|
| The signalled host ends its ranks, and the others take over | It costs a timeout and repeated steps, and nobody knows whether the other hosts are ending too |
| A separate agreement on drains | A third Paxos, which must be ordered with the membership anyway |
| Each status has the host's condition, and each poll a directive | Kept. The coordinator already polls all hosts, and Paxos makes any placement safe |

`PlacementPolicy` sees no votes. A drain, a broken link and a crash loop all end in `evict_hosts`, and another reason, such
as a slow disk, needs only its own rule. Hosts have no common clock, so the membership stores durations, from which each
coordinator subtracts the time since its own adoption.

The new fields first added 9 bytes to each status and 12 to each membership, which exceeded three limits of the tests: the
rendezvous host received 559,747 bytes against 550,000. A field with its default value now takes one byte.

## Rules that follow from counterexamples

- Only a coordinator with a quorum turns a drain into a stop. In a minority most hosts look silent, so every drain would
  stop the job, and the directive would reach the majority when the partition heals.
- A stop is directed only while an epoch runs, or when no recovery can complete. Launchers start no rank after it, and a
  checkpoint needs all ranks.
- A drain stops the job if a rank's new host lacks its shard. A takeover tries anyway, because it has nothing to lose.
- Crashes are judged against the median host. Otherwise a program that crashes everywhere would shrink its job.

The intervals are choices, not measurements: 0.5 s of coalescing, three crashes, and 30 s of quarantine. No real scheduler's
skew was measured. If it exceeds 0.5 s, the first hosts drain, and the job stops when the others are signalled.

## What was wrong at first

The seeded simulator found the first three, and a run with real processes the last.

- A signalled spare exited before the coordinator knew. Half a second later it was given another draining host's ranks.
- A draining host that was cut off ended its ranks after 5 s. When the partition healed, their exits failed the majority's job.
- `rankscan stop` at a spare elected no coordinator.
- A drain restarted the wait for a lost host: its takeover came 3.6 s after the timeout instead of 2 s.

## Measurements

One run each, in network namespaces or on loopback, on one loaded machine.

| Case | Result |
|---|---|
| SIGTERM to one host of five while another is lost | It exited after 0.6 s, and three hosts finished |
| SIGTERM to 8 of 64 hosts, 20 ms apart | One move, and no timeout |
| SIGTERM to all 64, 20 ms apart | No move; a checkpoint 1.6 s after the first signal |
| One host of three is lost, and another gets SIGTERM 1 s later | A takeover and a checkpoint; both exited within 3 s |
| The crash loop above | Quarantined at the third restart, 6.7 s after the first crash |

In the simulator, 50 of 1,000 hosts, the coordinator among them, drained in 1.1 s. Drains of one host of 16 with 10% and with
30% loss, 100 seeds each, caused no timeout and no stop.

## Probing after the first timeout

The links were first probed after the second consecutive timeout, to spare ordinary recoveries. But working links answer within
a round trip and one poll, while a broken link paid for a second timeout and recovery: 5.6 s in all on 64 machines. The probes now
follow the first timeout. Their 50 attempts at 20 ms were not shortened, because a wrong verdict costs a quarantine.

The 0.5 s in which drains are coalesced was kept. The job runs on meanwhile, so it delays only the drained host's exit.

## One ballot

The view change let the highest host win a round, and the membership the lowest. Both use the lowest now. At 1,000 hosts
`view_change_sweep` gives the same times within 5 ms in 12 of 14 scenarios. The other two, in which half of the hosts fail
midway, fell from 209 and 218 ms to 93 and 101 ms. That is one seed, presumably one in which the new coordinator survives;
at 64 hosts their slowest runs are unchanged. A test now ends the coordinator on purpose.
