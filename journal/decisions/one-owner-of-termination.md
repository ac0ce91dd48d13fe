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
