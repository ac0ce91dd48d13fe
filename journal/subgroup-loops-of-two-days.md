# A restarted rank contributed day 1 to a subgroup's loop of day 2

**Found by** an independent model tester of recorded histories.

**Symptom.** A program ran the manual's pattern for subgroups once for each of two days, without an `identity`. A rank was killed on day 2. The others' loop returned
5,000 instead of 6,000, and every launcher exited with 0.

**Cause.** The restarted rank's `split` of day 1 paired with the others' retry of day 2. The [log](loop-sequences.md) that tells loops apart belongs to a communicator,
and the subgroup is new on all ranks.

**Fix.** Each process remembers the first loop with each configuration that has ended on any subgroup. At the start of a subgroup's loop, the ranks agree on whether one is
restarted and has ended no such loop, while another is in a later one. They then all fail with `kInvalidArgument`. A loop is a later one if its initial carry, its input of step 0 or
its path differs, or if a `run_with_recovery` on the job has returned since. A path that all ranks share proves that they are in one loop.

| Option | Why not |
|---|---|
| Replay the earlier results, as on the job's communicator | The restarted rank's `split` and `barrier` of day 1 would have no partners |
| Compare the ranks' counts of ended loops | Subgroups run different numbers of loops, and an attempt whose final barrier fails repeats a loop that has returned |
| Count any two different loops as ambiguous | My first version. It refused an attempt with two loops, which all ranks repeat from the first |

A new tester found two mistakes in that fix. The history was new for each `connect()`, so one connection for each day still mixed the days; it now belongs to the process. And any process
that had connected in a later epoch counted as restarted for good, which refused healthy jobs whose subgroups change their members. It now counts only against loops that ended before it connected.

**Cost.** One more all-reduce at the start of a subgroup's loop. A restarted rank that omits day 1 is refused too, unless the loops have identities or different paths that all ranks share.

**Limit.** A program that calls `recover()` itself, with two days that have no identity and equal paths, initial carries and inputs of step 0, looks like a retry.
And if all members of a subgroup restart and do not omit day 1, they repeat it while the other subgroups run day 2. If those then declare the job complete, that subgroup's day 2 never runs. No rank
can tell this from a program whose subgroups run different loops. `KnownIssueSubgroupSequence.*` shows both.

**Tests.** `SubgroupSequence.*`.
