# An agent whose rank died during its start never exited

**Found by** a model developer, who saw a `rankscan-agent` of a process test 100 minutes after that test. The path below was found by reading and then reproduced.
It is not known whether that process took it.

**Symptom.** Under another launcher, the agent stays for ever, and keeps its UDP port and the name of its Unix socket.

**Cause.** A host's first rank connects, starts the agent, and sends its `Hello` after the agent's reply. Only the end of a connection with a `Hello` finished the agent.
A rank that was killed or interrupted before that left it waiting for ranks without a deadline.

**Fix.** The end of the last connection of any kind finishes the agent. If it has never had a rank, it does not wait for further ones.

**Cost.** None.

**Test.** `ForeignLauncher.AgentExitsIfItsRankIsKilledWhileItStarts` fails without the fix.
