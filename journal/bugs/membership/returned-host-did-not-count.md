# A host that returned with its state could not help a `run --start-timeout` job to recover

**Found by** an independent model tester of a job's end. It was a regression of
[the fix for a second job](second-job-after-a-majority-lost-its-state.md), and was never released.

**Symptom.** Host 2 of three was killed, drained or paused, and lost its ranks. Host 1 died, and host 2 returned with its state directory.
Hosts 0 and 2 exited with 1 at `--recover-timeout` in 9 of 9 runs. Before that fix, they finished.

**Cause.** A recovery needed the votes of a majority of the node ranks. The takeover had removed the vote of host 2, and only a new membership could return it.
That fix took "has a vote" for "has kept the state". The simulator missed it, because it demands progress only of a majority of the current voters.

**Fix.** A host without ranks or a vote responds as `HostRole::kReturned` if its state has an agent that a membership of this job has listed.
It counts towards the majority of the node ranks. It still counts towards no quorum, so Paxos is unchanged.

**Why that is safe.** The two majorities share a node rank, so it suffices that no host which has started a second job can respond in that role.

| That host | Why it does not count |
|---|---|
| It had lost its state | It has no listed agent. Receiving this job's membership adds none |
| It has joined another job | Joining one removes the agents of all others from the state |
| Its earlier state was restored from a copy | That clears the list of agents |
| It cannot replace an outdated state file | The role needs a successful store, as a vote does |
| It still had this job's state at the rendezvous | It reported this job, which then had to end or retire, unless `--force-new-job` was given |

To gain a listed agent again, it needs a new membership. One that moves ranks or begins an epoch needs that majority. One that only changes the idle hosts needs
every host with ranks, and those include such a majority too. Two machines with one node rank, or a rolled back disk, defeat this rule as they defeat a vote.
The machine that counts can now also be one that the job had removed.

| Option, not built | Why not |
|---|---|
| Count each host whose stored membership has this job's identifier | A host without state stores that membership as soon as it joins |
| Count each host that has ever voted in the job (`was_voter`) | That flag survives a restore from a copy |
| Undo the earlier fix | The job would again resume after a second one |

| The 3,349 seeds up to 20,000 with that setting | Before | After |
|---|---|---|
| Violations | 0 | 0 |
| Takeovers | 6,665 | 6,966 |
| Seeds that continued before any repair | 2,356 | 2,375 |
| Seeds that needed `--force-new-job` | 259 | 260 |

On separate launchers, the tester's three cases finish in 9 of 9 runs.

**Cost.** The roles have other numbers in messages. No stored format changes.

**Test.** `MissingHosts.AJobThatNeedsANodeMajorityCountsAReturnedHostOnlyWithItsState`.

## Open: a host that returns with its earlier state directory

An independent model tester of this fix renamed a removed host's state directory, ran a second job with that host and another one that had lost its state, and renamed the directory back.
The first job resumed in 5 of 5 runs, as it did before either fix, and both jobs exited with 0. Without this fix it did not resume.

That host is indistinguishable from one that was merely away, and no host that answers knows of the second job. So a rule that admits returned hosts cannot exclude it.
The fix stays, because successive ordinary faults are far more likely. Test: `KnownIssueMissingHosts.AHostThatReturnsWithItsEarlierStateResumesNoJob`.
