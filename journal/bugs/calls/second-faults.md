# A hidden mismatch, and a commit without a quorum

Both were documented limits. The arguments for leaving them were wrong.

## A second fault hid a mismatch

A lane can prepare a blocking broadcast, reduce or scan without data from some other lanes. The confirm barrier then
finds a mismatch. If a kill or an interrupt froze the hosts first, all had prepared the step, and the commit index
completed it. The deviating rank could succeed too, with the result of its own call.

The earlier argument was that a comparison needs each lane's signature at the commit index, which hosts do not know when
they report. They need not know it. A lane begins step s + 1 only after the barrier of s, and plans without a barrier
synchronize before they prepare. So only a step that is the last prepared one of *every* member can be mismatched.

| Option | Verdict |
|---|---|
| Make every plan synchronize before it prepares | Adds messages to fault-free broadcasts, reduces and scans |
| Report the signatures of all retained steps | Too large for one datagram, and needless |
| Report the hash of the prepared step | Enough to fail the call, but the message could not name the parameter |
| Report its hash and signature | Chosen: about 90 bytes. The report's text is now cut to the 420 bytes that the coordinator uses |

The agent compares its lanes when it freezes, and the coordinator compares the hosts. The decision carries the hash, so a
rank of a host that did not report compares its own call, and returns `kEvicted` if it differs.

**What cannot be fixed.** If the deviating host is silent, the members complete the call. Their states are the same as when
that host made the right call, received all confirmations and returned success, and then failing the call would be a mixed
outcome. Their values are right, since they used nothing from that host.

20,000 random seeds found neither half when it was removed again: the fault must fall within a few hops of the mismatch.
`Simulation.SecondFaultDoesNotHideAMismatch` puts a fault at every boundary of mismatched epochs, and finds each at seed
136.

The first form of the check said that the rank with the injected defect never succeeds. Seed 103651 refuted it: that
rank was the only member, so the silent host was the one that deviated. The check now says that a rank succeeds only if
all members made its call.

## A host without a quorum ignored its peers' commits

The earlier argument was that lanes would have to record their last confirmed step on the fault-free path. They already do.
A leader sets `is_executing` before it prepares and clears it after the barrier, and a rank enters a later step only after
that. The agent derives the confirmed step from those words and the retained plans, when asked: a frozen lane can still
finish its barrier. Every decision covers a confirmed step, so `kNoQuorum` is published with it as the commit index.

| How the step travels | Result |
|---|---|
| In every message, with a reply if the receiver knows more | Up to 1,000 more sends on the coordinator of every view change. Not built |
| A query to 32 neighbours, twice, always answered | 8,779 messages at 64 hosts, 31 of them unable to receive; the test's limit is 6,400 |
| One query to 32 neighbours that carries the sender's step, answered only with a later one | Chosen; within the limit |

The query is sent three intervals before the host gives up, so a view change that succeeds in time has none. It is not
repeated, so a lost one leaves "outcome unknown", which is allowed.

The simulator now rejects `kNoQuorum` for a call that succeeded on the same side of a partition. It finds an ignored
reply at seed 1930, and a prepared step that counts as confirmed at seed 30. The Spin models do not cover either
mechanism.

A fault-free step gained one test of a flag that it already reads, and no store.

## Not shared: the second interpreter

`recomputation.cpp` interprets lane programs beside `LaneExecutor`. Only two statements are alike, the operator call and the
copy. It differs in where slots are, in running all lanes on one stack, and in every other opcode. A common base would
put an indirection into each fault-free combine to save those two statements, so they stay separate. Its `switch` has no
default, so a new opcode is a compiler warning there.
