# Positions in every call, and marks

## The problem
A restarted rank begins its program again. Three ranks that retried each scan with `run_with_recovery` got the prefix 300 instead
of 600, with status 0: the new process's step 0 paired with the others' step 3. Loops on subgroups mixed two days in three more ways
([order](../bugs/positions/order-of-subgroup-loops.md), [columns](../bugs/positions/days-mixed-on-columns.md), [carry](../bugs/positions/unhashed-carry-mixed-two-days.md)).

The library guessed where a process was from hashes of its paths, its fold of step 0, its results and the order of its calls, and
accepted when that evidence was ambiguous. After a restart it also queued an all-reduce before each call, which doubled a short call's time.
Plain calls had no check at all.

## Where positions are compared
| Option | Verdict |
|---|---|
| In the hosts' offers, where an epoch forms | The plan. Not built: it compares positions before the program has reacted to the failure, so it cannot tell a survivor that returns to the mark from one that only repeats its call. It also cannot check a mark's state without a fault, and changes the stored membership |
| In an all-reduce at the start of `recover()` | Not built. It has the same two gaps, and can itself fail |
| In the signature of each call | Chosen. Lanes and messages already compare a 64-bit hash of the signature, so the position's hash is added to it. No agent code changes, and the simulator runs all of it |

The position changes only at a mark, a loop or a recovery, because ranks that were equal stay equal within an epoch. Putting the call's
index into it would have rewritten each rank's signature in shared memory in every call. It stays outside the plan cache's key: batches
overlap, and share a cached plan. So an epoch can form at unequal positions, but no call of it can succeed or show a provisional value.
A signature grew from 88 to 120 bytes. Only a request for a late message and a failure report carry it whole.

## What counts
The first version counted successful calls. Each further field answers a counterexample in which the counts are equal.

| Counterexample | Field |
|---|---|
| Rank 1 throws `RecoveryRequest` after step 2's call. It repeats step 2, and the others repeat step 3 | Returns of `run_with_recovery` |
| The same with the program's own `recover()` | Whether the next call had failed |
| Only subgroups from `create_subgroup` have worked, so survivors and a new process all have 0 calls | The position is unknown |
| Subgroups fail on different days, and their members call `recover()` on the job | The position is unknown |
| The first `connect()` of a new process pairs with a later one of the others | The connection's index |

An unknown position has a hash that depends on the rank, so it needs no code path of its own. Refusing the call locally, as first
built, gave `kOperatorFailed`, because the engine cannot tell its own refusal from an operator's.

Subgroup creations and calls are not counted, although the design said so. Only the members create a subgroup, and any thread may, so
those counts differ between ranks without any fault. A subgroup inherits its parent's position at the latest recovery instead, which is
constant without faults.

Letting `run_with_recovery` rewind the position to the block's start would have kept the earlier pattern for subgroups working without a
mark. It is unsound: `for (; step < n; ++step)` inside the block, with `step` outside, does not rewind.

## The interface
| Option | Verdict |
|---|---|
| One function that records the state, and overwrites it after a recovery | A program that ignores the overwritten state mixes one call |
| A callback for each step | It is the step loop again, and fits neither pipelined requests nor C |
| `restore_mark` and `set_mark` | Chosen. A program that ignores the restored state sets unequal marks, which fails before any call |

`restore_mark` must be the first call of its epoch. That one rule makes a prologue of calls, and a second stage that would receive the
first stage's mark, fail in every fault-free run.

A loop inside a marked stage still recovers by itself, so a timeout costs none of its snapshots. Its entry and `restore_mark` are the same
all-reduce. If that finds both kinds of rank, the loop returns a transient failure. Seed 70 of the position simulation then recovered
forever, and a barrier after that all-reduce ended it. The likely cause is that without agreement, the first rank to recover failed the
all-reduce on a rank in the loop, which entered the loop again.

After a restore, finished loops since the mark run again instead of returning their records, and continue their own directories. The key
of a directory therefore derives from the mark's state. Subgroups counted those keys from zero, so after a restart a loop without an
identity could continue the previous day's run; they now share the job's counts.

## What was given up
- A restarted rank selects a finished loop by identity and settings alone. Loops that differed only in their path or input are refused.
- A program that records a loop without an identity as finished before `run` has returned, and omits it, gets that loop's result for the
  next one with equal settings. The fold of step 0 showed that if the inputs differed there. The two calls are now identical, and refusing both
  would fail a single loop after a kill in `on_finish`. A further equal loop of that process is refused.
- A plain call after the last loop needs marks to survive a partition in the loop's final barrier.
- A second `connect()` no longer serves as a recovery: the others may have skipped the failed day.

The second and third point no longer hold as written: see [equal loops](../bugs/positions/equal-loops.md) and
[the end of a loop](../bugs/positions/end-of-a-loop.md).

## Results
The change deleted 1,839 lines from `src` and `include` and added 1,000. In the tests it deleted 1,449 and added 943.
`loop_simulator --positions --seeds 1000` found no wrong value: 298 runs survived restarts with marks, 218 without marks were refused after
a restart and 57 after faults of survivors only, and 181 repeated their call at equal positions.
5,000 further seeds found none either. Without the position's hash, seed 1 has a wrong value; with marks that are stable at once, seed 31 loses an effect.

Six ranks ran 20,000 plain scans with marks through 60 kills at random instants, on one host and on three, and under each agreement
level. All 120,000 written prefixes were right in each of the four runs. On one rank, with -O1 on a loaded machine, a scan took 417 to
523 ns without marks and 573 to 684 ns with one in each step (three runs each). The cost of a mark on several hosts was not measured.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### When positions differ
| Positions differ after a recovery if | Reason |
|---|---|
| A rank has restarted after a successful or permanently failed call, after creating a subgroup, or in a later `connect()` | It is at the start |
| A rank has restarted before the first successful call, and the others' next call lacks the operator or the input of their first, or is a batch | They may have skipped that call |
| A call has returned `kNoQuorum` or `kEvicted` on some ranks, and succeeded on others | The counts differ |
| Only some ranks have returned from a `run_with_recovery`, throw `RecoveryRequest` after a call of their attempt, or call `recover()` before their next call has failed | They may repeat different steps |
| A rank calls `recover()` after a subgroup's failure, before it has started another call of the parent | Only the members know of the failure, so the position is unknown |

A subgroup inherits the position that its parent had after the latest recovery, so its calls are compared too.
