# The wait for a deferred in-place call overwrote a later call's input

**Found by** an independent model tester of [the check of chained requests](request-reads-a-pending-output.md).

**Symptom.** After `wait_provisional`, a program refilled the buffer of its in-place call, started a second call on it, and waited for the first. Only 8,192 of 300,000 elements of the second result were right.

**Cause.** The check exempted that buffer, because the manual says that the input is free. It is also the first call's output, and the wait wrote it while the second call was reading it.

**Fix.** The second call reads a copy. The root of a deferred broadcast gets the same treatment. A refusal would be simpler, but would fail valid programs, such as deferred broadcasts that share one buffer.

**Cost.** One allocation and one copy of the input for each such call; not measured. Two outputs are still not compared: the later wait determines the buffer's contents.

**Test.** `ChainedRequests.TheWaitForADeferredInPlaceCallDoesNotChangeALaterInput`.

**A gap in that fix.** The next tester overlapped the buffer with another request's output, and waited for that request first. Its entry had replaced the deferred call's,
so the last call got no copy. I kept the replaced free inputs in a second map, which fixed that case alone.

**The cause of both.** A further tester replaced the entry of a deferred call that was not in place, or whose `wait_provisional` came later. Neither is a free input at that moment, so both were still forgotten,
and 291,808 of 300,000 elements were wrong. The mistake was to keep the buffers disjoint so that one binary search would do. Now no output replaces another. Entries are ordered by size class, a power of two, and then by
address. I first ordered them by exact size, with which a tester's 20,000 requests of 1,000 sizes took 1.8 s instead of 0.13 s. A free input moves to a second set when a lookup first finds it; otherwise n deferred calls on one buffer would cost n² visits.
The tests are `ChainedRequests.AnOverlappingOutput*` and `AnInputBetweenOutputsOfSeveralSizesIsAccepted`, whose last call must be refused.
