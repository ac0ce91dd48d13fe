# A repeated call refused the files that it had written

A model tester found the first four with a program of phases, after one killed rank, drain or timeout. The tests are `OwnFiles.*`.
The invariant: a call recognises its files by its call key, which every repetition has, and no other call.

| How it showed | Cause | Fix |
|---|---|---|
| A subgroup without a new process: "already holds a run" | A loop accepts its own manifest only in a repetition, and asked its communicator, whose recovery count is 0 for a new subgroup | `DirectoryKeys::is_in_repetition`, which subgroups share, also covers a return to a mark |
| The same for any loop under `mpirun`, `mpiexec` or `srun` | Without `RANKSCAN_LAUNCH_ID`, each loop had a random launch id and no job id | The job's id, which is random under any launcher |
| The same, or "the data set of an earlier run", after `restore_mark(job)` without a state | Each epoch had new keys, because the program may continue anywhere | A `CallKey` has a second value without the epoch, for calls with an identity |
| A subgroup writes, removes and writes again in one directory, and then refuses its later set | A set counted as a later call's if no host's history had it. A subgroup's history is always empty, so subgroups were excluded | Each process records the sets on its way to the current call, and forgets those after a restored mark or in a repeated stage |

## A wrong answer that the new tests found
A program writes set 1, and replaces it with set 2 (`replaces_other_set` on the second call only). After a return to the mark it wrote set 1
again beside set 2, whose record lists it as replaced. `open_data_set` then **returned set 2** without an error.
I had expected a refusal, but a survivor's retained task log makes the call count as continued, which skips that check.

A call now replaces a set of its own writer whose record lists this call's origin. Only a later call can have written that record, and the program repeats it.
A recomputation is exempt, because it repeats no call.

## Not fixed
- A loop or a set without an identity, after a mark without a state, is still refused. Reusing its key would let a program that skips a day continue that
  day's run (`ARestartDoesNotLetALoopContinueTheRunOfAnEarlierDay`). For the same reason a set with `replaces_other_set` keeps the epoch's key.
- A later call's set that has not replaced the repeated one stays until its own call. An `open_data_set` without an identity in between finds both, and fails.
  Equal writers are wrong once in 2²⁴, which does not justify a removal.

**Cost.** No format changes. A process keeps 24 bytes for each durable set that it has written.
