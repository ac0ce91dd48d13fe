# Independent check of exchanges, the one-signal commit, long calls and early suspicion

A tester who wrote none of the code ran these checks on four cores of a machine with a load of 110 to 270. They found no wrong result and no mixed outcome.

| Subject | Check |
|---|---|
| Exchanges | The scenarios `exchanges*` of `inject_faults.py`. Without faults, exchanges queued among batches, deferred calls and groups in 15 jobs of 1 to 301 ranks, at all three agreement levels. 29 unusual arguments in Python |
| One signal, long calls | The scenarios `one-signal*` and `long*`. Without faults, 24,000 builtin calls whose counts share plans, on 8 layouts |
| The star as a confirm barrier | The scenarios `star` and `star-hosts`, on 48 hosts. The message counts showed that the planner took it by itself |
| Early suspicion | The scenarios `suspected*`. A late rank, a stopped rank and a paused host before, between and after loops and stages, in a callback and on subgroups |
| The step loop | A user's loop with a position limit and a non-commutative operator, exact and rounding, with windows of 1 to 512. Its output has the same bits on every layout. `are_close` names the step, partition and element of a planted deviation |

The new checkers detect planted defects. With the mutation `prepare-after-freeze`, `one-signal` found 2 mixed outcomes in 400 faults, so the
16 faults of CI only exercise the path. With an exchange that writes its output without staging memory, `exchanges` found 13 violations in 10 faults.

## Two tests had become weaker
| Test | Change | Repair |
|---|---|---|
| `ExchangeFaults.AKilledRankFailsTheCallAndLeavesAnInPlaceBufferUnchanged` | The rank died before its call, so no block arrived anywhere, and the buffers could not change | The rank dies when it reads the last page of its input. The test fails on all survivors without staging memory |
| `SupervisedStage.AnExplicitTimeoutApplies` | `--timeout 1s` replaced `2s`, so it no longer showed that an explicit value that equals the default counts as explicit | A second test checks that, without a race |

## Open
| Behavior | Remark |
|---|---|
| A program runs a stage, and then a plain call. If a host pauses for 0.6 s in the stage, its ranks move, and the plain call fails permanently with `kInvalidArgument` | The refusal is documented, and `--takeover-after auto` or `never` avoids it. Early suspicion has shortened the pause that causes it from more than 2 s to 0.44 s |
| `connect` fails if one rank passes a timeout of 2 s and another takes the default | The message names the cause |
| In Python, `all_gather([], counts)` beside lists of integers is a mismatch | NumPy gives an empty list the dtype `float64`. The message names both dtypes |

The manual said that plain calls keep the timeout of 2 s. In a loop's callback they have 30 s, which it now states.
