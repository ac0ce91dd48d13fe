# A request read the output of an earlier, incomplete one

**Found by** an independent model tester of the client interfaces.

**Symptom.** A program queued two all-reduces, and the second had the first one's output as its input. Both succeeded, but the first 8,192 of 300,000 elements came from the buffer's old contents.

**Cause.** A call reads its input in segments from its start, and an output is written only by the wait for its request. The manual forbade this only inside a group.

**Fix.** A communicator keeps the outputs of its incomplete calls by address. A call whose input or initial value overlaps one fails on all ranks with `kInvalidArgument`. Waiting for the earlier request instead
would block in `start_`, and all ranks must wait for a deferred or grouped call at the same point.

**Cost and limit.** One map entry for each output whose call is incomplete when the next one starts. Requests of different communicators are not compared, and neither are two outputs.

**Test.** `ChainedRequests.AnInputMayBeAnEarlierOutputOnlyAfterItsWait`.
