# A later connect() collided with an earlier communicator's ports

**Found by** an independent model tester of repeated `connect()` calls under another launcher.

**Symptom.** The third `connect()` failed with "the UDP port ... is in use" if the second communicator and its subgroups had 64 endpoints on rank 0's host.

**Cause.** Successive rendezvous ports are 64 apart, and endpoints take the first free ports above their agent's.

**Fix.** Endpoints leave every 64th port free. Limiting them to their block would have limited a communicator to 63 endpoints and subgroups on a host.

**Test.** `RepeatedConnect.SubgroupsLeaveTheLaterRendezvousPortsFree` fails without the fix.

**The first fix was incomplete.** A tester of the clients went on to a fourth `connect()`: the agent of a second host on rank 0's machine took the next rendezvous port for its own
socket. It now skips the same ports. Test: `RepeatedConnect.TheAgentOfASecondHostOnRankZerosMachineLeavesThemFreeToo`.
