# A job failed although all ranks ran one command line with --resume

**Found by** an independent model tester of scripts.

**Symptom.** A script passed `--resume` for a day that it had begun. One rank was restarted on the second day, the others retried, and the job failed with "different programs".

**Cause.** A regression of [an earlier fix](resume-hid-a-second-run.md). A retry reported only the command line with which its run began, while the restarted rank reported its own.

**Fix.** Ranks also have one command line if their current processes do, and no rank had an earlier run with that command line, with or without `--resume`. Without the second condition, a restarted rank's first run could join the retry of a second one.

**Cost.** One more byte in a host's offer, and one more hash after such a retry or a repeated command line.

**Tests.** `ProgramSequence.ARestartedRankAndTheRetriesMayAllAddTheResumeOption` and `ARestartedRankJoinsNoRetryThatHasTheCommandLineOfAnEarlierRun`.
