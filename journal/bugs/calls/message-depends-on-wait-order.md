# The message of a failed call differed between ranks

**Found by** an independent model tester who checked recorded histories.

**Symptom.** Two nonblocking scans failed. Only a rank that had waited for the first before it started the second got "an earlier call
failed" in the second one's message.

**Cause.** The hint was added to the calls that a rank started after it had seen the failure, which is local knowledge.

**Fix.** A call gets the hint if an earlier call with `Commit::kBlocking` has failed. All ranks agree on that. I rejected a hint for any earlier
failed call: batches and fused calls are deferred and fail together, so the step loop's own errors would have advised a `recover()` that the
loop makes itself. A program with only deferred calls now gets no hint.

**Test.** `Requests.AFailedCallHasOneMessageInAnyOrderOfWaits` fails in all five layouts without the fix.
