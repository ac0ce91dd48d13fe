# The broadcast of a state log timed out in every epoch

**Found by** an independent model tester of recorded histories.

**Symptom.** Five hosts with local disks and links of 3 Mbit/s ran a replay, and one drained. All exited with 1 after "10 consecutive attempts timed out".

**Cause.** The size of a transfer followed the measured rate, but the first one, and the minimum, was 224 KiB. That took longer than the timeout.

**Fix.** The first transfer has 14 KiB. Each further one is at most four times its predecessor, because a short transfer can fit the burst of a rate limiter.

**Tests.** `LogTransfer.*` and `SlowRepair.*`. The tester's script, which shapes real links, now exits with 0.

**Cost.** About three more transfers for each long log. Not timed. One entry is never divided, so an entry that alone exceeds the timeout still fails the job.
