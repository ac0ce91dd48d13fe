# Runs, retries and exit statuses

## Problem
Independent model testers found five related faults of [rank scripts](programs-of-one-script.md).

| Script and event | Result |
|---|---|
| A rank [fails after its last call](retry-after-the-last-call.md), and retries | It joined the others' second run |
| `DAY=1 program; DAY=2 program`, and one rank dies on day 1 | Its day 2 joined the others' day 1 |
| The same, day 1 [ends with a failed call](finished-runs-and-failed-calls.md), and a rank restarts on day 2 | Its day 1 joined the others' day 2 |
| A restart in the retry after [an agreed failure](../calls/earlier-request-revoked-a-failure.md) | The valid job was refused |
| One rank has [a process for each connection](process-per-connection-refused.md) | A call failed without any fault |

The agent counted processes, and guessed from failed calls which of them had finished. Each correction of that guess traded one case for another.

## The rule
Earlier entries say that the agent cannot learn the status of a process that a script reaps. Since Linux 6.15 it can, from a process descriptor that it has opened before.

- A process is a **retry** if its predecessor has failed, and had the same command line, input and environment. Any other begins a **run**.
- The ranks of an epoch are in one run, so each rank counts only the runs that have ended since its latest epoch.
- Without a fault on any rank, nothing is compared.
- After a fault, ranks may be in different runs if their counts differ, if a new rank meets a later run, or if one process was killed and another has succeeded.
  They then need equal command lines, which no earlier run has had with the same input.

| Option | Verdict |
|---|---|
| `PIDFD_INFO_EXIT` | Kept. It needs nothing of the process, and also sees a kill or `_exit` |
| An exit handler reports the status | Not built. It would work on any kernel, but a kill would look like `_exit(0)`, with which every child of Python's `multiprocessing` ends |
| An unclosed communicator means a failure | Not built. It misses a kill after the close, and refuses ranks that call `exit(0)` |
| Any nonzero status beside a success counts like a kill | Rejected. It refuses `DAY=1 check; DAY=2 check` if only rank 0 reports a finding by its status |
| Ignore the environment | Rejected. `ATTEMPT=2` and `DAY=2` look alike, and a refusal is better than a wrong sum |

On an earlier kernel, or with too few descriptors, the former guess applies: a process with a failed call has failed. After any other, an equal process is assumed to be a retry, unless a new rank meets only such ranks.
Rows 1, 4 and 5 remain there.

## Cost
One descriptor for each rank that runs in a script. Four kinds of valid script are now refused, each with a message, because a wrong one makes the same connections:

- A retry that changes a variable, unless all ranks retry and none restarts.
- A retry after an exit with 0, likewise.
- `program; program` without any difference, if the first fails on only some ranks.
- `first; second`, if `first` is killed after its last call, and `second` repeats its command line or has arguments for each rank.

Conversely, ranks with their own arguments may now retry. That refusal had also hidden the last row below for such ranks.

A matrix of 624 two-day scripts varied how the day is passed, own arguments, `&&`, `;` or a retry, and the kind and point of one fault. Each ran once:

| Build | Wrong sum | Job fails | Job succeeds |
|---|---|---|---|
| 573733a | 232 | 152 | 240 |
| f9e72a1 | 70 | 334 | 220 |
| This rule | 6 | 414 | 204 |
| This rule without exit statuses | 70 | 314 | 240 |

All 6 belong to the last row below.

## What has no fix
Each of these makes the same processes, statuses and connections as a valid job.

| Wrong script | Valid job that looks the same |
|---|---|
| `first; second`, where `first` fails on one rank before `connect()` | That rank has its own program or arguments. There is no fault |
| A script repeats a successful process, because a later command has failed | The second run. There is no fault |
| `first \|\| first --retry; second`, where `first` exits with an error after its last call | `first; second` with that status, and arguments for each rank |
| A script continues after a failure with a run that differs only in file contents | `program \|\| program`, which the manual permits |

Counting processes that load the library and fail would find a part of the first row. It would need a connection to the agent from every such process, and miss an absent program or an error before `import`.
A complete fix needs the program to name its run in `connect()`.

## Tests
`ScriptExitStatus.*`; `ProgramSequence.ARankThatContinuesWithAnotherEnvironmentJoinsNoRecoveryOfTheFirstRun`, `.ARestartedRankJoinsNoSecondRunAfterAnIgnoredFailure` and
`.AScriptMayRetryAProgramWithItsOwnArguments`. The tests named `...IfExitStatusesAreUnknown` lower the descriptor limit; no earlier kernel was run. `KnownIssueProgramSequence.*` shows what remains.
