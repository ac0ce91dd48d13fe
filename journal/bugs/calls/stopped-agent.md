# The ranks of a stopped or dead agent got kNoQuorum

**Found by** the developers, who listed it as a limit; an independent model tester reproduced it. With one agent stopped, a killed rank gave
`kRankFailed` on the other hosts, and `kNoQuorum` on that agent's ranks, which ran and were connected.

**Cause.** Only its own agent could give a rank the decision.

**Fix.** Learning needs no vote. A rank that has no decision a quarter of the view change timeout after its deadline asks the agents of the
communicator's other hosts. If the commit index is below its first unfinished call, it returns the agreed failure.

**Rejected.** Publishing the answer in shared memory races with an agent that continues, and only the leader that reads the endpoint's socket
could receive it; that rank may not be in a call. So each rank has its own socket, and keeps the decision to itself. For the same reason it does not
catch up: a leader that finished an execution by a decision would hand its followers a result without that decision.

**What remains.**
- The agent is its host's only acceptor. If the others have no majority without it, no decision exists, and a rank that chose one could
  contradict an agent that is only paused. No fix exists short of making ranks acceptors. This includes every job on one host.
- If the others have committed a call that the rank has not finished, it still gets `kNoQuorum`. Finishing can need the agent's
  retransmissions or its repair, and failing would be a mixed outcome.
- The rank asks only after its deadline, so without a timeout it waits for a stopped agent.

**Cost.** A socket, and four datagrams for each eighth of the view change timeout, on each rank that is about to get `kNoQuorum`. The simulator
does not model the request.

**Test.** `StoppedAgent.ItsRanksLearnTheFailureFromOtherHosts`. `KnownIssueStoppedAgent.*` and `KnownIssueLateOutcome.ARankWithoutAnAgent*`
are expected to fail, and show the three cases that remain.
