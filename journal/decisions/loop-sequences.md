# Several loops in one program

## The problem

A restarted rank runs its program from the beginning. With two loops, its first loop paired with the second loop of the
other ranks, because both passed the comparison of settings. Three ranks that deposit 1 in each of 100 steps, and then
1,000, ended with 200,100 instead of 300,000. With output directories, day 1's checkpoint was copied into day 2's
directory, so that every later resume returned 300.

## Options

| Option | Verdict |
|---|---|
| Compare a loop counter, and fail if it differs | Safe, but any fault after the first loop ends the job |
| Restart all ranks | It repeats all earlier loops that have no directory, and the side effects of healthy ranks |
| Let the restarted rank read the final checkpoints | Loops need no directory, and a rank that has moved has another disk |
| Log the results of plain calls too | A prefix exists only on its own rank, so it dies with that rank |
| Keep each loop's outcome on every rank, and send it to a rank that lacks it | Kept. The outcome is equal on all ranks, so any one survivor suffices |

Every attempt begins with an all-reduce of the log's length. Its operator has a name of its own. The earlier first call
was a broadcast of eight bytes, with which a program's own broadcast could have paired. The all-reduce also carries a
hash of the settings.

The whole log is sent at once, and the restarted rank then passes its loops without a call. If its own work between them
exceeds the timeout, the other ranks time out once and wait in `recover()`. Sending each result on demand would have cost
one timeout for each loop, and ten of them end the job.

## What the order alone gets wrong

- **A program that omits finished loops** worked before, because its restarted rank went straight to the running loop. By
  order alone it would get day 1's result for day 2. The next section describes how a loop is recognised instead.
- **A failed loop** must be replayed too, or a program that catches the error would be one loop behind. But a rank that
  failed the loop from outside, with `fail_call`, has no record and has already seen the failure. The epoch of the failure
  tells the two cases apart.
- **A directory that this launch has created** was continued without `resume` after any recovery, so a second loop with the
  same directory returned the first one's result. The launch's id now includes the loop's index.

## Recognising a loop

| Option | Verdict |
|---|---|
| Replay the first record with the same configuration, preferring the same path | The first version. A rank that omitted a loop without a directory returned that loop's carry for the next one |
| Fail whenever two loops have the same configuration | Safe, but the two loops of the problem above would not recover |
| Keep a hash of all folds | A new process needs every step's carry to compute it again |
| Keep each rank's hashes of its path or its `fold` of step 0, and of its `initial`; require one match | Kept. It costs an all-reduce of 12 bytes a rank, and without a directory one more `fold` |

`initial` was later removed from that comparison: see [loop-wrong-record.md](../bugs/positions/loop-wrong-record.md).

The hashes belong to a rank, because hosts have their own paths and only rank 0's `initial` counts. The `fold` uses rank
0's `initial`, so the record keeps that too. A tie is not resolved by order: the program that omits a loop and the one that
does not make the same call. It fails on all ranks, unless the tied loops are known to have the same result. The loop
simulator found the case of loops without steps, whose result is their `initial`.

`on_start` may load the data of `fold`, and a replayed loop cannot call it, so such a loop has no hash of its input.

A rank that dies between two loops has no hashes for the second. The sender then compares its own call with the records,
and reports a tie if it finds one. A different hash does not prove a different loop, since C elements can have padding and a
moved rank can have another path. A program's only loop with some configuration is therefore joined without a match. The
exception is a loop that has run all its steps, which the program may take for finished: there a reproducible hash must match.

## The initial carry

For a while all ranks had to pass the same `initial`, which made it a part of the configuration. That broke the documented
rule that only rank 0's value counts. It is now broadcast once, and a restarted rank, rank 0 included, gets it from the others.

A checksum of `initial` in the run's id would have made every stored directory foreign, so it is a parameter of the
manifest that an older manifest may lack. Padding bytes would make equal values differ between runs. GCC has
`__builtin_clear_padding`. Clang has not, but reading a padding byte after `std::bit_cast` is no constant expression,
which a concept can detect for each byte.

## Subgroups

The new process of a killed rank waits in `connect()` for all ranks of the job, while its subgroup waited for it in
`recover()`. A loop cannot recover the job's communicator, since the other subgroups are in their own loops. So it returns
the transient failure at once, and an outer `run_with_recovery` can act on it.

## Stop requests

The loop used to give up after a failure if a stop had been requested, since the ranks of a stopping job were not
restarted. That lost the checkpoint even after a mere timeout. It now always calls `recover()`, and the agent, which knows
whether the ranks can return, refuses if they cannot.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Several loops in one program
The new process may also omit finished loops, as with `if (is_done(day)) continue;`. It therefore selects a loop by its
`identity`, input, counts, operator and carry size, and not by its order. Neither the directory's path nor `initial` counts.

| Rule | Reason, and what happens otherwise |
|---|---|
| Give each loop its own `output.identity`. | If ranks can restart (`--max-restarts`, `--takeover-after`, `--nodes` or an `input`), a second loop with the same settings and no identity is refused with `kInvalidArgument`, even without a fault. A retry after `recover()`, an exception or a stop is accepted if all ranks make it. With a repeated identity, a restart fails. |
| Omit a loop only if it has an identity, and its `run` has returned. | A loop that has called `on_finish` still needs all ranks. If the new process calls the next loop instead, all ranks fail. |
| Make other collective calls only in `on_start` and `on_finish`, or use marks. | The restarted rank would make such a call alone. All ranks then get `kMismatch`, and the directories can still be resumed. |
| Do not run a loop in a callback of another loop of the same communicator. | The restarted rank would be in the outer one. The inner loop is refused with `kInvalidArgument`. |
| Keep all results together below 16 MiB plus four times the largest one. | A result takes the size of its carry and about 200 bytes. Beyond that limit the oldest are dropped, and a restart fails on all ranks with `kResourceExhausted`. |

Plain calls may follow the last loop. If a partition separates ranks in its final barrier, the first such call fails on all ranks, and
can be repeated after `recover()`. Only marks let those calls survive a restart.

A program that sets a mark for each day needs none of these rules but the fourth. Its loops still recover
from timeouts by themselves. After a restart, `run` throws `kRankFailed`, and all ranks return to the mark. The day's loops then run again, and
each one with a directory continues from its checkpoint. After `restore_mark` without a state, that needs `output.resume` and an identity.

### Loops on a subgroup
Without marks, and if ranks can restart, a loop with `output.resume` and no identity is refused at the path of an earlier loop.

The other subgroups learn of a failure in their next call of the job, here `split` or the barrier. The recovery waits for them, so
`--recover-timeout` must cover their loops. That call also times out if one subgroup is slower than another by more than the timeout, and all
then repeat the day. Loops that resume from their directories return at once. Otherwise the job fails after ten such attempts, as it does if a
member always closes the subgroup instead of calling the loop.
