# A restarted rank contributed day 1 to a subgroup's loop of day 2

**Found by** an independent model tester of recorded histories.

**Symptom.** A program ran the manual's pattern for subgroups once for each of two days, without an `identity`. A rank was killed on day 2. The others' loop returned
5,000 instead of 6,000, and every launcher exited with 0.

**Cause.** The restarted rank's `split` of day 1 paired with the others' retry of day 2. The [log](../../decisions/loop-sequences.md) that tells loops apart belongs to a communicator,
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

## Programs that call `recover()` themselves

Two days without an identity, and with equal paths, initial carries and inputs of step 0, still looked like a retry: the loop returned 500 instead of 600. And an independent model tester
of recent changes found that a restarted rank passed the check once it had repeated a loop on a subgroup of its own. Three additions fix these:

- The history also has the first loop for each list of members, and both lookups must pass.
- If a loop without a directory begins outside `run_with_recovery`, and no recovery has followed an equal one, it is no retry. Any later restart is refused.
- Otherwise the loop runs. A retry is reproducible, so its carry and digest must equal those of the survivors' first loop. If they differ, it fails before `on_finish`.

The result alone is not enough: if the days differ only on the restarted rank, the mixed result equals that of day 1. Comparing results across different members would refuse a retry whose
subgroups follow the hosts after a takeover.

**Cost.** One hash of the final carry, and one more all-reduce after a restart. A program that retries two equal loops together, without identities and without `run_with_recovery`, is now refused.
When the result decides, `apply` has already seen mixed states, and checkpoints can hold them; the message says to discard that output. The hash omits a carry whose padding is unknown, as in C without
a value mask, and the whole result of a rounding operator under `--parenthesisation layout`.

**Limit.** Suppose that the rank dies between two such days, and that the survivors' inputs are equal on both. Every process then makes the same calls with the same data as in a valid
program that retries day 1 after a failed later call, so I held that no check can refuse only the first. I had overlooked [which call has failed](unhashed-carry-mixed-two-days.md).
[Another entry](restarted-subgroup-repeats-a-day.md) covers subgroups without a survivor.

**Tests.** `SubgroupSequence.*` and `ManualSubgroupRecovery.*`.
