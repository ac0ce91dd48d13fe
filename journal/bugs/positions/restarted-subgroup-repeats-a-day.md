# A subgroup whose ranks had all restarted repeated day 1 during the others' day 2

**Found by** the model that fixed [the case with a surviving member](subgroup-loops-of-two-days.md), as a limit of that fix.

**Symptom.** A program ran the manual's pattern for subgroups once a day, and did not omit finished days. All ranks of one subgroup were killed on day 2. They ran day 1 again,
and the barrier of the others' day 2 succeeded. If the others then declared the job complete, that subgroup's day 2 never ran.

**Cause.** Only members of a subgroup knew which loops it had run.

**Fix.** Call one `run_with_recovery` on the job a block. Each `split()` of the job now also gathers, for each rank, a hash of the configurations and results of the loops in its first
block, and every process keeps them. If a split creates a subgroup of restarted ranks only, the block ends with one more all-reduce. It fails on all ranks with `kInvalidArgument` if a
restarted rank has run exactly its first block again, while another rank has run a loop that is not in its own first block.

A rank that is lost between its first block and the next split has published nothing. Its new process then compares its configurations with those of another rank's first block.

| Option, none of which was built | Why not |
|---|---|
| Refuse when the repeated loop starts, or in the next call on the job | The manual tells programs to call a finished loop again after a recovery, to recompute lost output. Only the end of the block shows whether the current day followed |
| Let the restarted rank decide alone | All ranks may repeat the loop on purpose, and the others can declare the job complete first |
| Exchange the hashes at the end of every block | Ranks may leave a block further apart than the timeout, so it would fail healthy jobs |
| Keep the history in the launcher | It leaves with the host, which is the likeliest way to lose a whole subgroup |

**Cost.** `split()` reduces 20 bytes for each rank instead of 8. A subgroup that repeats its first block on purpose, while another runs new loops, is refused if all its ranks restart.
Calls inside the refused attempt have already returned, so a program must use its results only after `run_with_recovery` has succeeded.

## The second version

That check missed programs that call `recover()` themselves, as all in C and Python do, and ranks that omit the first block but repeat a later one. An independent model tester
added a restart between the first two days without identities. Three changes fix these:

- Outside `run_with_recovery`, a block lasts from a `split()` of the job until its next other call succeeds, and the check precedes that call. All ranks learn from the split whether it is needed.
  A further split ends no block, since one attempt may have several.
- The restarted ranks report a hash of their loops' identities, and each other rank looks it up among all its own finished blocks. That replaces the estimate from another rank's first block.
- Loops with neither an identity nor a directory are refused whenever their configurations repeat a finished block, whatever their results. That was already the rule with a surviving member.

**Cost.** After such a restart, two all-reduces precede that call, each with its own timeout, and even a nonblocking call waits for them. A process keeps two set entries for each named loop.
Restarted ranks that correctly omit an unnamed day are now refused. So is a program's own retry of two blocks in which only the restarted subgroup repeats the first; its calls are those of two mixed days.

**What remains.** The loop of such a subgroup has the right result for the arguments that it was given. What mixes is the program's next plain call on the job, and the library cannot know
in general which results that call uses. The repetition is missed in these cases:

| Case | Why |
|---|---|
| A program's own recovery makes a call of the job between the split and the loop | Every later call would need the check, in programs that may never run a loop |
| `create_subgroup` | It reaches no other subgroup, so they cannot agree on an added call |
| The other ranks complete no new loop in that block | It equals a valid recomputation of lost output |
| A later block than the first is repeated, and has directories, or identities or settings that no other rank has had | The lost process alone knew it; spreading every rank's history would let each split grow without a bound |
| A program's own recovery retries after its request has waited for the check until a failure, and a subgroup's members order their calls differently | [The wait may be a deadlock](request-deadlocks-in-the-subgroup-check.md) |
| Unnamed days have equal results on the survivors, and the fault precedes the second split | [It equals a retry](only-unnamed-loop-refused.md) |
| A second fault hits the added calls | Retrying the block instead would never end if its ranks leave it further apart than the timeout |

**Tests.** `RestartedSubgroup.*` and `SubgroupSequence.ASubgroupWhoseRanksAllRestartDoesNotRepeatAnEarlierDay`.

[A later design](order-of-subgroup-loops.md) replaced both versions, and lists the cases that remain today.
