# Testing the step loop against its sequential program

## The problem

Version 0.2.0 returned wrong results from the loop although three kinds of test passed. The protocol simulator ran batches, but
not the loop. The simulation of speculation replaced the scan with a left fold, in which a prefix cannot throw unless the total
does. The process tests ran one loop, with an operator that threw in the total. Each fault lay between two of them.

## Options

| Option | Why not, or why |
|---|---|
| More process tests | They are the only way to cover files and the launcher, but a seed takes about 0.3 s and cannot be repeated exactly |
| An abstract communicator for the loop, implemented again by the simulator | It would test a second copy of requests, groups and `recover()` |
| A virtual `RankEpoch` | It adds indirect calls to every wait, for the tests' sake. Not measured |
| A thread for each rank | A process could then not be suspended on the scheduler's fiber, in the middle of the engine |
| **Compile the real `Communicator` with another `rank_epoch.hpp`** | Chosen. The product is unchanged, and only the blocking wait, the session and the clock are replaced |

Each rank's program has a fiber that outlives epochs. Two things were needed for that. A fiber keeps its own C++ exception
state, because a rank waits inside `catch` blocks and in the destructor of a `Request`. And a killed rank is not unwound by an
exception, which that destructor would turn into `terminate`; its calls fail at once instead, until the program has returned.

An element records the range of inputs that it covers. The operator can thus throw for chosen operands, yet never for those of
the sequential program. Rounding is a hash of the parenthesisation, so any change of the tree shows, between windows and
across faults. The same programs run on real processes, with output directories and subgroups.

## Results

A seed runs its program three times: in lockstep, with its own windows, and with faults. One core does about 30 seeds a second.

| Code | Failed seeds | Kinds |
|---|---|---|
| 0.2.0 | 114 of 2,000 | 49 wrong arguments of `apply`, 2 wrong carries, 7 failures that the program lacks, 42 mismatches, 13 ended by ten timeouts, 1 with different outcomes |
| With the verdict, and a stricter check for exact operators | 167 of 4,000 | Among them 15 wrong digests and 3 ignored failures. They vanished with the next commit, which also restored a dropped signal |
| With the work budget | 120 of 4,000 | None by timeouts |
| With the log of earlier loops | 0 of 4,000 | |
| The same, once a recovery without a fault counted as a violation | 8 of 50,000 | A costly `apply` in the last batches got two work periods without a wait between them |
| With one period there | 0 of 50,016 | |

Before that last change, 1,000 seeds passed on real processes.

The simulator has no disk, subgroup, drain or takeover. Ranks on one core do not compete for it, so it cannot show the stalls of
[slow-start.md](slow-start.md).
