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

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### When ranks can move
Ranks go to a spare first, and otherwise to the other hosts, unless `--takeover-after` is `never`. They do not wait for
that duration. A host that is draining, quarantined or silent gets none. A running host loses its ranks only if all of
these hold:

- The job was started by `rankscan`, and not by another launcher.
- After a drain, a responding host still has a copy of all committed output.
- In a drain, the other hosts have stored each data set partition that only draining hosts had. If they cannot, or need more than
  the 10 s of phase 2 below, the job stops. The ranks check this when a loop or a stage answers the drain, so not if their calls have already failed.
- A majority remains. More than half of `--nodes` must have ranks and respond, unless spares replace all the removed hosts.
  So a job of four hosts drains one, and stops instead of draining a second. For a broken link or a crash loop, a majority
  of the hosts that have ranks now is enough.
- If `run` has a `--start-timeout`, a majority of the node ranks keep ranks. Spares do not count.
- The voters that respond are still a majority without that host's vote.
- A drain does not prevent the eviction of another host's failed disk. That host is evicted first.
- At least one host keeps its ranks. So a job stops if all its hosts drain at once, however many spares it has.

Without a spare, a host's ranks are divided into four chunks. Each goes to the less loaded of the two other hosts that would
store its shards, or to the least loaded host if those are unavailable or overloaded. If any two hosts of 64 are lost, or
eight consecutive ones, no host gets more than a quarter more ranks, and all read local shards.

### Draining a host
Running on a cluster describes what an operator and a program see. A drain has these phases:

1. The job runs on while the coordinator collects requests: until none has arrived for 0.5 s, and for at most 3 s.
2. The coordinator directs all ranks to leave the current epoch. Ranks that poll for the request, as a step loop does,
   have 10 s to save their state and call `recover`. Other programs get `kRankFailed` at once, with the message
   "host 3 is draining".
3. Once all ranks wait in `recover`, or 2 s after the epoch has ended, the next membership moves the ranks and drops the
   host's vote.
4. The host exits once another host has that membership. If its ranks had an open subgroup, it first stays for one
   view change timeout, at most 2 s, to vote on that subgroup's failure.

A drain does not wait for a lost host's takeover, and does not delay it. If the ranks could move only with a host that has
not responded, and no call has failed, the coordinator waits up to 3 s for that host before it stops the job. A draining host
that reaches no majority for 5 s fails its calls in flight, sends its ranks SIGTERM and exits. To the others it is then lost.

If that happens after a step loop or a replay has committed output on this host's local disk, or the host loses its agent then,
the job may be complete with a copy that no other host has. The launcher then exits with 1 instead of 143. Keep its directories until you
know that the others are complete, as from `rankscan records --check`.

### Crash loops
A host **crashes** when its agent restarts and asks for its ranks again, or when one of its ranks is restarted. Ranks that
fail together count once. The count ends after a minute without such a crash.

A host is quarantined when it has three crashes more than the median of all hosts. So a job whose ranks crash on most hosts
quarantines none, and `--max-restarts` ends it. While such a host has no ranks, a moved rank's crash counts only on a spare. A rank that crashes
on every host therefore quarantines only its own and the spares, and then exhausts `--max-restarts` on a survivor.

### Failed disks
These faults also count as a failed disk, with the same message:

| Fault | The host is evicted | If its ranks cannot move |
|---|---|---|
| A replay's read of its binary trade file fails with EIO, EUCLEAN or EBADMSG | At once | The job fails with that error if it recurs after eight recoveries, in which the failed step was never applied |
| A rank has been killed or has exited, but is blocked in the kernel: it neither uses nor waits for a core | After `--kill-after`, limited to between 5 and 8 s; in a stop, after 3 s | The job waits for `--recover-timeout` |
