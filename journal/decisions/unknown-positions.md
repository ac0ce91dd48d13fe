# Unknown positions are unequal by construction

It replaces parts of [positions and marks](positions-and-marks.md) and of [the remaining wrong results](remaining-wrong-results-of-calls.md).

## The problem
Each earlier counterexample had added a flag or a hash that told two situations apart. Ranks with the same flag compared equal, although
the flag only said that the library did not know where they were. A model tester mixed steps in two further ways
([H8 and H9](../bugs/positions/recovery-requests-mixed-steps.md)), and the hash of the first call could not tell a rerun from a skip.

## The rule
After a recovery, a rank's position is known if the program has got the failure of a call, or if it has made no call since a named position:
a mark, a loop's entry or end, or the beginning of an epoch or an attempt. Otherwise its hash is salted with the rank until all ranks agree on a
mark or a loop. One enumeration for each epoch replaces the flags for requests, and the tracker has three booleans instead of ten.

| Question | Options | Choice |
|---|---|---|
| Is `fail_call` a failed call? | Yes, as before. No | No. A rank whose write of step 3 fails and one whose read of step 4 fails make the same `fail_call`, and C and Python have no other way to request a recovery. The bindings' argument errors do stand for a call, so they use `refuse_call` |
| Is a failure that only a destructor or `recover()` has waited for? | Yes, as before. No | No. The program may be anywhere after that call's start |
| Which calls count as progress? | The communicator's. Those of the job and all subgroups | All. A step that only calls a subgroup is a step |
| A subgroup that outlives the job's recovery | Leave it independent. Fail it. Fail it for one thread | For the thread that has recovered at an unknown position. Other threads have not left their positions |
| A new process and survivors without a successful call | Compare first calls, as before. Count the survivors' recoveries. Compare the processes' first epochs | First epochs, unless the library itself retries the first `run_with_recovery`. Counts differ between survivors if one has missed an epoch, and can be equal after skips |

The first `run_with_recovery` was at first trusted to begin where a new process does, and
[no longer is](../bugs/positions/retries-at-different-calls.md#the-first-block-skipped-its-failed-call).

## The end of `run_with_recovery`
It returned success when the local attempt returned ([H5](../bugs/positions/outcome-of-run-with-recovery.md)).

| Option | Verdict |
|---|---|
| A barrier as the attempt's last call | Rejected. Its timeout would repeat attempts that have returned on all ranks, and a program of 0.4.0 that adds a total to a balance in each block would add it twice. A restarted rank could not pass a block that the others have finished, which the replay needs |
| The exchange that loops and marks begin with | Chosen. A rank whose attempt has returned repeats only the exchange. It repeats the attempt if another rank is in `restore_mark` or a loop of the same block, and sends a restarted rank the loops' outcomes |

The ranks count finished blocks, so one that is behind returns at once. Each block costs one more all-reduce. Plain calls have no further message.

## Loops without an identity
A new process that omits a finished loop and calls an equal one makes the same call as one that omits nothing.

| Option | Verdict |
|---|---|
| Refuse every restart in a loop without an identity | It breaks the simplest program of the manual for every fault |
| Refuse once `on_finish` has begun | Built, with one more barrier, and removed in review. The manual promises that `on_finish` is repeated if a rank dies in it. Six test programs and a reproducer of another bug stopped surviving a restart or a drain. The program that it protects breaks a rule of the manual, and fails in every run without faults |
| Refuse while the survivors wait at the end of a block | Chosen. In the other cases, except `on_finish`, the survivors have reached the second loop, which is refused |

## What it costs
Programs that call `recover()` between two successful calls, or retry their first call by hand after a restart, now need `restore_mark(job)`.
Six existing test programs did the former, and one the latter.

## Results
The sweep has three ranks and two steps. In each gap between calls, each rank does nothing, throws after the call, throws before the next one, or dies.
With `RANKSCAN_SWEEP_STRIDE=1`, `PositionSweep` ran 30 programs in 5,760 jobs, and `test_positions.py` ran 8 in 1,536. No result was mixed. CI runs two or three
cases of each program.

Its first run found a slow refusal. A rank that began the attempt again waited in `create_subgroup` for the recover timeout, while the others waited at the
block's end. Ranks whose attempt has used subgroups now repeat it after a request or a lost process.

A scan of 8 integers on one rank took 216 to 218 ns, against 197 to 200 ns in release 0.4.0. On four ranks it took 544 to 615 ns, against 568 to 636 ns.
Each figure is the best of ten series of 50,000 calls, from three alternating runs on a shared machine. The new build had other changes too.
