# The wait for an earlier request revoked a subgroup's failure

**Found by** an independent model tester of retries.

**Symptom.** Under `program || program`, a subgroup's call failed, and a `Request`'s destructor waited for an earlier call of the job. The valid retry
failed the job with "repeats a command line".

**Cause.** Any successful wait on the job [revoked the failure](../processes/finished-runs-and-failed-calls.md), so the run counted as finished.

**Fix.** Only a call that began after the failure revokes it.

**Second form.** Ranks that agreed on their exit in a new call of the job still counted as finished. Since Linux 6.15, [their exit status](../processes/runs-and-exit-statuses.md)
decides instead.

**Cost.** One relaxed load for each call.

**Tests.** `ProgramSequence.ARestartedRankJoinsTheRetryAfterAWaitForAnEarlierRequest`.
`ScriptExitStatus.ARestartedRankJoinsTheRetryAfterAnAgreedFailure` has the second form.
