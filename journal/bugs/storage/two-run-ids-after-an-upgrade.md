# One replay got two run ids after an upgrade

**Found by** an independent model tester of the operator's tools.

**Symptom.** An earlier release starts a replay, and this version resumes it on empty disks only. A host that then returns with its old directory fails the job with "its run_id is X, not Y",
and `rankscan records` refuses the set. Nothing is lost: without the old directory, the job recomputes its output.

**Cause.** This version's run id also covers the operator and the initial carry. A job keeps an earlier release's id only if it finds one of its directories at the start.

**Fix.** The two count as [attempts at one run](../night/derived-data-blocked-resumes.md#directories-of-several-attempts-n15-o13-l16). The job continues the one whose id covers the whole identity, and ignores the other's files.

**Test.** `ChangedInput.AnEarlierRunsDirectoryJoinsTheSameRunThatThisVersionHasStartedAgain`.
