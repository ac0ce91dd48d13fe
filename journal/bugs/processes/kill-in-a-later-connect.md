# A rank that was killed in a later connect() rejoined without a failed call

**Found by** an independent model tester of the client interfaces.

**Symptom.** A program connected once a day and made plain calls. A rank was killed while it waited in the third `connect()`. Its new process contributed day 0 to the others' day 2, and the call succeeded.

**Cause.** The loss failed only the previous epoch, whose calls had all returned.

**First fix.** The agent remembered such a loss, and failed the next epoch with `kRankFailed`, as if the rank had died just after `connect()`. Refusing the restart would be simpler, but would fail step loops, which recover from it.
That missed the loss of the agent or the host. It also missed a rank that died after its last call and before closing its communicator, which nobody had reported.

**Fix.** The evidence now comes from the survivors. A host's offer says that one of its processes calls `connect()` again, and the membership tells all hosts. An agent fails that epoch if one of its ranks has had no
epoch since its start. It does so before that rank gets the epoch, so its input reaches no call at any agreement level. The agent's memory of the loss is gone.

A program may also answer a failed call by closing its communicator and connecting again. It expects restarted ranks, and may retry only once. So a rank tells its agent when a call has returned a transient
failure, and its next `connect()` then counts as a recovery. The agent's own knowledge of a failed epoch would not do, because the program may have made no further call.

**Cost.** One more recovery after this fault. An offer has one more byte, and so does a stored membership with a policy state. A rank sends its agent one more packet in a failed epoch.

**Tests.** `KillInLaterConnect.*` and `LaterConnect.*`.
