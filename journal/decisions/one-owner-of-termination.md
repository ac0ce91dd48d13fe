# The end of a job is decided without I/O

## The problem
`launcher/supervisor.cpp` decided restarts, signals, the host's result and the agent's exit between system calls. `HostedCommunicator` had two of the waits, the
agent had the wait of a declaration, and the launcher the exit status. The simulator had its own short model of these, so no seed could find a bug in them.

## Decision
| Part of `src/protocol/termination` | Decides |
|---|---|
| `HostTermination` | The host's phase, each rank's exit, signals, the result, both waits for the outcome, and the exit with a typed cause |
| `restart_rule` | Why a rank or an agent is not restarted, as an enumeration |
| `OutcomeSelector`, `OutputAudit` | The outcome that the coordinator proposes |
| `CompletionRequests` | When a declaration or a report of output is answered |
| `LauncherResult` | The exit status |

One class for all of it was the first idea. But the three decisions run in three places, which share no memory: each agent, the coordinator and the launcher.

`HostTermination` calls a platform interface, as `AgentCore` does. A list of commands, as in etcd's `Ready`, was rejected: the record that ranks were signalled must precede the
signal, and a restart changes whether the host has ranks within the same tick. The supervisor went from 370 to 180 lines.

## What the simulator's model had omitted
- A rank without a SIGTERM handler gets 0.5 s to poll before a stop. A test that expected a stop within 1 s had never seen that wait. Its program now has a handler, and a quarter of the seeds have none.
- A restarted agent does not run ranks again that have all succeeded, or have declared the job complete.
- The grace period, and the 10 s after a failure.

The move found no bug in the decisions themselves: the process tests of launchers and membership passed unchanged. Two known issues lost their seeds. One has a new seed, and
[the other](../bugs/membership/two-first-memberships.md) has none.

## Not done
The launcher's handling of an agent that hangs or cannot be reaped is still only in process tests. No decision in `termination` reads a message; see also [typed failure causes](typed-failure-causes.md).

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### A stop that meets a fault
A job stops on `rankscan stop`, or when a draining host's ranks cannot move. A checkpoint needs
all ranks, so a stop lets a recovery finish, and restarts a killed rank of a program that polls for the request. A host that is silent meanwhile is taken over after 1 s, even if
`--takeover-after` is longer. A host whose local disk fails meanwhile is evicted. Its ranks go to draining hosts if necessary, as after
SIGTERM to all launchers.

A checkpoint also needs all copies of the output. If they are incomplete after 10 s, the stop writes a snapshot: a resume continues
from it and completes them, but readers see no new steps until then.

| During the stop | It writes |
|---|---|
| Output is lost with a host or its disk | A snapshot. The replay says that it "wrote no checkpoint" |
| A write blocks | A snapshot in each directory whose disk responds, after at least 1 s. The checkpoint follows if the write ends within `--grace-period` |

The job stops with neither if the ranks of a silent or failed host cannot move, or if the recovery makes no progress for three quarters of
`--grace-period`, and at least 4 s.
Ranks that wait in `connect` or `recover` then get `kUnavailable`, with the message "the job is stopping".

### Signals to a rank's processes
A rank's program gets these signals under any wrapper. It is killed when its rank is restarted or moved,
and the kernel kills it when its agent ends. The rank's other processes get these:

| Process | Signals |
|---|---|
| In the agent's process group, as by default | All |
| In another group, in the launcher's or the program's session | All but SIGUSR1 and SIGUSR2 |
| The same, but started by the program | Only the suspension, and SIGKILL if the launcher or the agent is killed |
| In any other session, as a daemon is | None |

If a signal ends only a rank's script, the launcher waits for the program and for the other groups that got the signal.
It kills them when it would have killed the rank.
