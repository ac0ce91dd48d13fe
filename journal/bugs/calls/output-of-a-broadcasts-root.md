# The output of a broadcast's root was not compared with later inputs

**Found by** an independent model tester of [the check of chained requests](deferred-wait-overwrites-a-later-input.md).

**Symptoms.** A root started a broadcast, reduced into the same buffer, and started a call that read it. The wait for the broadcast restored the old contents meanwhile, and 291,808 of 300,000 elements
were wrong. A root whose `Call` had a `total` other than its `input` could also read that output too early, without a refusal.

**Cause.** The check assumed that a root's output is its input, and that its contents cannot change before the wait unless the call is deferred.

**Fix.** A root's output is recorded like any other. If it is the input, later calls read a copy of it; otherwise they are refused.

The next tester found that the copy hid a partial overlap of a call's own input and output, which must be refused. The buffers are now validated before the copy
(`APartialOverlapIsRefusedAlthoughTheInputIsCopied`).

**Cost.** One copy for a call that reads the buffer of an incomplete broadcast on its root; not measured.

**Tests.** `ChainedRequests.*BroadcastsRoot*`.
