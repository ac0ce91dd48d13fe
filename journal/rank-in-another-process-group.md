# A rank under timeout(1) escaped the launcher's signals

**Found by** an independent model tester of the core.

**Symptom.** The ranks ran as `timeout 100 program`, and their agent was killed. They kept completing calls beside their successors, and the job exited with 0 after doing its work twice. They also survived
a killed launcher, and got no SIGTERM in a stop.

**Cause.** `timeout` creates a process group. Only the agent's group was signalled, and the parent-death signal kills only the wrapper.

**Fix.** Before it replaces an agent, the launcher kills the other groups of its session that descend from it and have that host's environment. A list of the started ranks' own groups would miss `timeout` within a script.
A process that has called `setsid` is left alone, since it may be a daemon.

An agent sends each of its own signals to its descendants' groups too. `timeout` forwards some signals, so a program can get one twice.

On SIGTSTP, the launcher suspends those groups after the agents', and resumes them with itself.

**Open.** A program in a new session outlives its agent, and a stop does not resume a stopped process of another group.

**Cost.** One pass over `/proc` after an agent has failed, and for each signal to the ranks.

**Tests.** `RankProcessGroup.*`. `KnownIssueRankSession.EndsWithItsAgent` shows the new session.
