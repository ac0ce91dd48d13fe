# The wait for an earlier request revoked a subgroup's failure

**Found by** an independent model tester of retries.

**Symptom.** Under `program || program`, a subgroup's call failed, and a `Request`'s destructor waited for an earlier call of the job. The valid retry
failed the job with "repeats a command line".

**Cause.** Any successful wait on the job [revoked the failure](finished-runs-and-failed-calls.md), so the run counted as finished.

**Fix.** Only a call that began after the failure revokes it.

**Open.** Ranks that agree on their exit in a new call of the job still count as finished. The agent never learns their status, so they look like a
run that has handled the failure. Undoing the rule would let a restart mix two runs again, which is worse.

**Cost.** One relaxed load for each call.

**Tests.** `ProgramSequence.ARestartedRankJoinsTheRetryAfterAWaitForAnEarlierRequest`.
`KnownIssueProgramSequence.ARestartedRankJoinsTheRetryAfterAnAgreedFailure` shows the open case.
