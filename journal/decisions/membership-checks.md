# Checking the membership independently

## The problem
Two sides of a partition could both finish a job, although a simulator, a Spin model and a mutation script existed.
Each of the three had a gap:

- The simulator's injector crashed only hosts that the job could lose, and healed every partition within 8 s. Its checker
  accepted a repeated generation, and a second set of running hosts, once a majority had restarted.
- The model assumed that some agent remembered each chosen value, and had a tie-breaker that the code had dropped.
- Nothing ran the mutation script, and it had no mutation of the membership.

The checks below were written beside the new protocol, from its stated rules, and not by its author.

## The model
The rules were modelled before their code was merged. Spin showed that they need two conditions that the first description
lacked: a retired host must not *run* an epoch from which it has retired, and a retirement must cover the generation of
an accepted proposal. The code had both. Two mutations are the protocol's documented limits, and show that they are real:
an undetected rollback of the state, and a new job whose hosts all lost theirs.

Three hosts with two ballots and two reports to the rendezvous had 14 million states and took 131 s, so CI runs three
hosts with one ballot, and two hosts with two. Leaving the hosts of the last ballot's membership unspecified, together with
clearing the votes of ended ballots, cut the default model from 43 s to 7 s.

**The model missed findings 1 and 2 below.** It checked that each generation has one value, and assumed that an epoch has
ended when its successor is chosen. That was true while every voter had ranks. It also had no duplicate of a running
host. Both are in it now, with a mutation for each finding.

## The simulator
A check of liveness under arbitrary faults needs to know which jobs can continue. The old injector avoided that question
by omitting faults, which is how it missed the split. Now no fault depends on the job's state, and the scenario has phases
with simple expectations; `docs/internals/testing.md` lists them.

| Injector | Result |
|---|---|
| Uniformly drawn faults | 12 defects of liveness and of outcomes in the first 2,400 seeds, and no violation of safety in 10,200 |
| Also: a random half of the kinds is omitted, and a coordinator is cut off just after its choice | Three mutations of Paxos fail at seed 2. Of two mutations of the new-job rule, one was not found in 1,500 seeds, and the other only by an unrelated check |
| Also: the job moves to spares, and its first machines restart behind the partition | Those two fail at seeds 18 and 22. Finding 1 appeared in one seed of 15,000 |
| Also: the job shrinks, the lost hosts return as idle voters, and get a duplicate instead of the ranks | Finding 1 in 3 seeds of 360, and then finding 2 |

So rare states needed faults of several steps; more seeds were no substitute. The last fault found nothing at first,
because idle hosts reach one another only through the rendezvous address, and node 0 was never one of them.

All these findings are fixed:

| | Finding |
|---|---|
| 1 | **Two epochs completed calls at once.** All hosts with ranks ran behind a partition. The idle voters were a majority, and gave the ranks to a duplicate without state |
| 2 | **Two jobs did.** The same hosts agreed that the job had failed, which allowed a new job beside it |
| 3 | A launcher that had timed out behind a partition joined the healthy job, and failed it |
| 4 | The time that a replacement needed to find the job counted towards the recovery that it then caused |
| 5 | A failed store was never retried, so the host never voted again |
| 6 | A coordinator that only sent kept all hosts of a complete job from agreeing on that |
| 7 | A host that had just been evicted missed the outcome |
| 8 | A stopped job was stored as failed |
| 9 | The rendezvous host busy-waited between two inquiries |
| 10 | A duplicate node rank caused 200 epochs in 15 s |
| 11 | A stop request to an idle host was ignored |
| 12 | Probing links threw on a host whose identifier had changed |
| 13 | A draining spare exited at once, and was then given ranks |
| 14 | A draining host that was cut off for 5 s failed the job |
| 15 | A broken link that only a subgroup used was never resolved |

Three checks of liveness were wrong, and changed in commits of their own. An agent that ends while its stores fail has
lost state. A majority needs a voter with ranks, which follows from the fix of finding 1. A job whose idle voters
lose their state keeps running without a quorum.

Seeds 1 to 30,000 then had no violation of safety. Three still fail a check of liveness:

| Seed | Cause |
|---|---|
| 10969 | A rebooted tie-breaker is a quorum alone, but has no peer from which to learn its own address, so it never coordinates |
| 28613 | Idle voters that missed a membership query only the hosts with ranks of their old one, which are cut off. The new coordinator does not reach enough of them |
| 26191 | The job fails 0.35 s less than the recover timeout after its last call. The check counts from that call, and a replacement counts from its own arrival |

The simulator has a model of the launcher, not its code. The state file and the supervisor are checked only with real
processes.

## The mutation script
Rebuilding a copy of the tree for each mutation in turn was too slow for CI. The script now compiles only the mutated
object, at `-O1`, and links it before the build's archives. All mutations run at once, and one that survives gets more
cores. 31 mutations took 77 s on 6 cores. A violation counts only if the same seeds pass without the mutation.

## The last sweeps

Seed 6497 showed that restarted spares and a returned host can pass a dead job's membership to each other forever, while another
job runs. A launcher without a vote therefore no longer joins on the answer of a spare without one.

With that rule, 2 of seeds 1 to 20,000 fail: in 8747 and 17584, a host's expired `--recover-timeout` ends a job that had
completed a call shortly before. Before the rule, 2 of 10,000 seeds from 1,000,000 failed: 1002245 by the same check, and
1003265 because it needed `--force-new-job`. None of the four breaks a safety property. They had two causes, and `ExpiredWait.*` has a test for each:

- In the first three, a replacement without state had waited behind a partition since its own arrival, while the job completed
  calls. Its timeout then failed a recovery that was a second old. Such a replacement now leaves alone.
- In the last, idle hosts of a dead job never timed out. New launchers refused to join that job, because it was stopping, and each
  of their queries counted as contact with it. Only hosts that have joined the job count now.

The scenarios have since gained start timeouts and slow stores, so these numbers name other scenarios now. In a
sweep of 40,000, one seed remains that is not fixed: in 2007983, a stop request in the instant of the first membership ends the job
as failed instead of stopped. The simulated launcher, unlike the real one, does not mark a rank's exit as part of a stop, which may
be the cause.

Two guards keep idle voters from ending a job whose ranks may run. The mutation removes both, because removing only the one in
`build_end` was not found in 6,500 seeds, nor by two directed scenarios. That guard has no test of its own.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Simulated recoveries
`tests/simulation/membership` runs the agents' production code through the life of a job. That includes the
decisions to restart and signal ranks, and the exit status. Ranks, calls and disks are models there. A simulated service manager restarts every launcher that fails, so one scenario
can have several jobs. A seed determines the hosts, which of them start late, the network, the speed of the disks and four
phases:

| Phase | What happens | What must hold |
|---|---|---|
| 1 | Up to 20 faults: kills, pauses, partitions, broken links, crash loops, drains, stops, duplicate node ranks and failed writes of the state. Hosts return with their state, an old copy or none | A job stops only on request, and fails only after its recover timeout |
| 2 | The last partition may remain, and machines may stay off | A connected majority continues |
| 3 | Everything is repaired | A job runs, and every returned host votes. `--force-new-job` is needed only if state was lost |
| 4 | One more fault hits the healthy job, or its end | Every connected launcher exits with the documented status |

In all phases, each generation has one membership, each job has one outcome, status 0 means that the job is complete and has a copy of its output,
and two sets of hosts never both continue. The protocol has one exception, which is a new job whose hosts all know
nothing of the old one. A seed that reaches it ends there, and the simulator prints how many did.
