# Open: one replay gets two run ids after an upgrade

**Found by** an independent model tester of the operator's tools.

**Symptom.** An earlier release starts a replay, and this version resumes it on empty disks only. A host that then returns with its old directory fails the job with "its run_id is X, not Y",
and `rankscan records` refuses the set. Nothing is lost: without the old directory, the job recomputes its output.

**Cause.** This version's run id also covers the operator and the initial carry. A job keeps an earlier release's id only if it finds one of its directories at the start.

**Not fixed, and not tried.** Every block carries its run's id, and a manifest never changes. So the returning host would have to write and read blocks of two ids, or discard a directory
whose identity it cannot prove.

**Test,** expected to fail: `KnownIssueChangedInput.AnEarlierRunsDirectoryJoinsTheSameRunThatThisVersionHasStartedAgain`.
