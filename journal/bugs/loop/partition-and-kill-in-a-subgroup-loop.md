# Open: a partition and a killed rank fail a subgroup's loop permanently

**Found by** an independent model tester, during a recorded check.

**Symptom.** A program used the manual's pattern for loops on a subgroup. Host 0 was cut off for 2 s within the loop, and a rank of another host was killed meanwhile. The job failed permanently in 6 of 6 runs,
as it did before the [fix for a loop's entry](partition-at-the-entry-of-a-loop.md). No result was wrong.

**Probable cause.** `RecoveryPolicy::explain_failure` keeps the failure of the subgroup's recovery permanent. Why it occurs with host 0 and not with host 1 was not traced.

**No fix was tried,** and no test was written, for lack of time.
