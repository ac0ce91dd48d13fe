# A drain that no majority acknowledged ended the replay on all hosts

**Found by** an independent model tester of recorded histories.

**Symptom.** With `--timeout 20s`, one host of five was cut off for 7 s and got SIGTERM. All hosts exited with 143 after "the job failed: rank 0 exited with status 143".

**Cause.** After 5 s the host stops alone. It told its ranks so, by SIGTERM and by the request that they poll. Their epoch was still running when the partition
healed, so the step loop passed the stop to all ranks. The membership simulator removes such ranks at once, and could not show it.

**Fix.** The host first fails its epochs, with "host N is draining". The tester proposed SIGKILL instead, but a program could then no longer save its state in
a SIGTERM handler when the majority is gone.

**Cost.** Calls in flight on that host fail, although the partition might have healed in time.

**Test.** `ClusterDrain.AHostThatStopsAloneDoesNotStopTheRunningEpoch` fails without the fix. It also passed once with each of `--agreement survivors`, `none` and `--flat`.
