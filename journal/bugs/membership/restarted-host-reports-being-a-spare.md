# A host with the only copy of its output said that it was a spare

**Found by** an independent model tester of the operator's tools.

**Symptom.** A host was killed just after the closing file appeared, and restarted at once. In 17 of 40 runs it printed "the job ended while this host was a spare", which invites discarding a disk that the
output needs.

**Cause.** The message spoke of the host, but only this launcher had had no ranks.

**Fix.** It now speaks of the launcher, and says to keep the output directory until the others pass `records --check`. The launcher does not inspect the directory, because that disk may be blocked.

**Test.** `ReplayOutcome.ALauncherWithoutRanksSaysThatItsDirectoryMayBeNeeded`. It uses a spare, which prints the same message without a timed kill.
