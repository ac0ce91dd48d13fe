# A rank under timeout(1) escaped the launcher's signals

**Found by** an independent model tester of the core.

**Symptom.** The ranks ran as `timeout 100 program`, and their agent was killed. They kept completing calls beside their successors, and the job exited with 0 after doing its work twice. They also survived
a killed launcher, and got no SIGTERM in a stop.

**Cause.** `timeout` creates a process group. Only the agent's group was signalled, and the parent-death signal kills only the wrapper.

**Fix.** Before it replaces an agent, the launcher kills the other groups of its session that descend from it and have that host's environment. A list of the started ranks' own groups would miss `timeout` within a script.

An agent sends each of its own signals to its descendants' groups too. `timeout` forwards some signals, so a program can get one twice.

On SIGTSTP, the launcher suspends those groups after the agents', and resumes them with itself.

**Cost.** One pass over `/proc` after an agent has failed, and for each signal to the ranks.

**Tests.** `RankProcessGroup.*`.

## A new session

That fix left every process alone that had called `setsid`, since it may be a daemon. So a program under `setsid` still ran beside its successor. With 4 ranks on 2 hosts, a killed agent left 2 programs
running, and a killed launcher 4. Under `exec setsid`, a stop sent no SIGTERM, and took the whole `--grace-period`.

**Fix.** What distinguishes a program from a daemon is that it connects. Before its first reply, the agent records that process and its start time in the memory that it shares with the launcher. Each
signal then covers the program's session like the launcher's own, so a script inside that session ends too. No process can join an existing session, so this reaches nothing foreign. The agent also kills the
program before it restarts the rank. Both numbers are now 0, also under `setsid -fw` and in a PID namespace.

**Rejected, without being built.**

- A pidfd for each program dies with the agent, which is when the launcher needs it. The start time needs no descriptor and no recent kernel.
- Walking up from the program and killing each ancestor's group could reach a subreaper above a dead launcher, such as the user's service manager.
- The kernel could kill the program when its agent's end of a socket closes (`O_ASYNC` and `F_SETSIG`). Descriptors close before the parent-death signal is sent, so `program || true` could exit with 0
  first, and count as a success.

**Cost.** One read of `/proc` for each connection, and one for each rank and signal. SIGINT ended 1,024 wrapped ranks on 4 cores in 0.35, 0.35 and 0.55 s, against 0.37, 0.35 and 0.37 s before.

**Tests.** `RankSession.*`.

**Open.** If the launcher and the agent are killed together, no process is left to kill a program under a wrapper. `KnownIssueRankSession.EndsIfItsAgentAndItsLauncherAreKilledTogether` shows that. Only a
rank's latest program is recorded; an earlier one has closed its communicator. A stop does not resume a stopped process of another group.

## Suspending a program under script(1)

An independent model tester of the fix for new sessions found that a job under `script` hung after Ctrl-Z and `fg`. `script` reads the SIGCHLD of its stopped program after it has resumed, and then stops itself.
No order of the signals avoids that, so a program on a terminal of its own is not suspended, as before that fix. Test: `RankSession.OnAPseudoTerminalLeavesNoStoppedWrapperAfterASuspension`.

## Open: a forwarded signal arrives twice

The same tester used wrappers that create a session and forward signals, with a program that a second SIGTERM ends. Before the fix, 20 of 20 such programs saved their state. Now 5 do under `dumb-init`, and none under
`setsid` with a `trap`. With a handler that stays installed, all 20 save. `timeout` and `tini` already gave the duplicate.

The agent cannot tell whether a wrapper forwards: `trap : TERM` has a handler and does not, and `dumb-init` has none and does. Without the direct signal, a program under a wrapper that does not forward gets only SIGKILL,
so the duplicate stays. Test: `KnownIssueRankSession.GetsOneSigtermIfItsWrapperForwardsIt`.
