# A nonblocking call deadlocked in the check of restarted subgroups

**Found by** an independent model tester of restarts.

**Symptom.** One rank started a request on the job before a subgroup's call, and another after it. Once a whole other subgroup had restarted, every
attempt timed out.

**Cause.** The request waits for [two added all-reduces](restarted-subgroup-repeats-a-day.md#the-second-version), and each retry added them again.

**Fix.** A rank whose request has waited for the check until a failure says so in the next `split()`, and all ranks omit the check until the block
ends. Omitting it for every request would break ranks that make the same call in blocking form. A nonblocking check needs one round instead of two,
and so each survivor's whole history; I did not build it.

**Cost.** Such a program loses one timeout, and still hangs without a timeout. The retry is unchecked, so it can repeat an earlier day.
A [later fix](slow-subgroup-disabled-the-check.md) limits that to unequal orders of calls.

**Tests.** `RestartedSubgroup.RecoversIfARequestOfTheJobOverlapsACallOfASubgroup`.

[A later design](order-of-subgroup-loops.md) replaced this fix: no request waits for the check. `SubgroupLoopOrder.AnOverlappedRequestDoesNotWaitForTheCheck` shows it.
