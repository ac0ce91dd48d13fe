# A job failed if only some hosts had `--resume`

**Found by** an independent model tester of storage. Release 0.2.0 has it too.

**Symptom.** All hosts of a new run exited with "mismatched calls", although the option may differ between hosts.

**Cause.** `DirectorySurvey` chose its collective calls, and the run to continue, by each host's own option.

**Fix.** Each leader reports its option, and all ranks decide from the reports. A new run takes the path for concurrent resumes only if all hosts have the option.
A stored run is continued if all hosts whose directories hold one have it. Otherwise it is refused, as before.

**Test.** `LocalDisks.OnlyHostsWithAStoredRunNeedTheResumeOption`. The tester's script passes all 8 combinations of three hosts.

**Cost.** None: the flag fits into the existing report.
