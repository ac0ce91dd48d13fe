# The agent dropped replies to a rank with many pending attachments

**Symptom.** The first nonblocking calls on 600 communicators, started in opposite orders on neighbouring ranks, hung in two of three
runs; 300 passed. In a hung rank 65 threads waited for the agent's reply, and 3 in a first all-reduce.

**Cause.** The agent's socket to a rank does not block, and a reply that did not fit was lost, as was the error that replaced it. That
could not happen while a rank had one request at a time. Now it has one for each attaching communicator.

| Option | Outcome |
|---|---|
| Limit a rank's concurrent requests | Deadlocks: two ranks can fill their limits with different communicators |
| Let the agent block | A stopped rank would stop its host's agent |
| A larger socket buffer | Moves the threshold, and `net.core.wmem_max` caps it |
| Queue the replies with their descriptors, and send them when the socket has room | Chosen |

**Test.** `RankServer.DeliversMoreRepliesThanTheSocketHolds`. The program above then passed with 600 (three runs), 1,500 and 2,000 communicators.
