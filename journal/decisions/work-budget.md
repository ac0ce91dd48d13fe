# Steps that suddenly cost more

## Problem
The window policy extrapolates from earlier steps. When steps of a few microseconds became 10 ms long, a batch of 512 took
5 s, and the call timed out. Each attempt grew the window again over the cheap steps, and the tenth timeout failed a job
that lockstep finishes in 6 s. A rise in output likewise put a whole window of it into memory.

## Options
| Option | Verdict |
|---|---|
| A smaller window after each timeout | Needed, but not enough: a rank that works through a long batch is killed as hung, and memory is not bounded |
| **A budget for each rank's work between two waits** | Chosen for `fold` and `apply` |
| The same budget for the operator | Rejected: several ranks compute each total, and would skip different ones |

A skipped `fold` is a flag that every total carries, so all ranks select that step again. A deferred `apply` waits in the
[backlog](step-verdict.md), which the rounds of a verdict drain, one budget at a time. Either way the rank proposes the steps
that it had room for as the window, and the least proposal counts.

The budget is a quarter of the timeout, because a rank may already wait an eighth for its disk. Ranks that share a core wake
one by one, so their budgets would add up. A budget therefore also ends half a timeout after the rank's previous one began.

The operator and `get_parameters` cannot be refused. After twice the timeout in them, a rank fails the call, and all ranks
treat that as a timeout. The next attempt runs the steps that were in flight in lockstep. An ordinary timeout is usually a
lost host, and 512 steps of lockstep would add 5 s on 64 machines. So only a repeated one at the same steps divides the window,
by 16 each time.

## The clock
| Source | One read |
|---|---|
| `CLOCK_MONOTONIC` | 41 ns |
| `rdtsc` | 16 ns |
| **`CLOCK_MONOTONIC_COARSE`** | 8.5 ns |

Even the last, read before each `fold` and `apply`, was half of a rise from 74 to 114 ns for an empty step. It is now read for
the first steps of a period and then for every fourth. A rank can so exceed its budget by four steps. If those take longer than the
timeout, the smaller window after a timeout takes over.

## Result
| Case | Lockstep | Default window |
|---|---|---|
| 500 steps of 10 ms after 5,000 empty ones | No recovery | No recovery |
| Output rises from 4 KB to 4 MB a step | 20 MiB resident | 16 MiB resident |

A stop request waits until the backlogs are drained, because the other ranks have applied those steps already.
