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
hash of the settings, so a loop without a fault starts with one call instead of two.

The whole log is sent at once, and the restarted rank then passes its loops without a call. If its own work between them
exceeds the timeout, the other ranks time out once and wait in `recover()`. Sending each result on demand would have cost
one timeout for each loop, and ten of them end the job.

## What the order alone gets wrong

- **A program that omits finished loops** worked before, because its restarted rank went straight to the running loop. By
  order alone it would get day 1's result for day 2. A record therefore has a hash of its configuration and one of its
  directory's path, and the first record that matches is replayed. The path only takes precedence, since hosts may use
  different paths. Omitting a loop that equals the next one cannot be detected. The lost-disk tests did that, and now
  prepare their output in a separate job.
- **A failed loop** must be replayed too, or a program that catches the error would be one loop behind. But a rank that
  failed the loop from outside, with `fail_call`, has no record and has already seen the failure. The epoch of the failure
  tells the two cases apart.
- **A directory that this launch has created** was continued without `resume` after any recovery, so a second loop with the
  same directory returned the first one's result. The launch's id now includes the loop's index.

## The initial carry

A checksum of `initial` in the run's id would have made every stored directory foreign, so it is a parameter of the
manifest that an older manifest may lack. Padding bytes would make equal values differ between ranks. GCC has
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
