# A launcher ignored SIGINT and SIGTERM while its state directory blocked

**Found by** an independent model tester of recent changes. It was a gap of the fix in `blocked-state-directory.md`.

**Symptom.** The launcher exited only at `--recover-timeout`, by default after 5 min.

**Cause.** It blocks these signals before it checks the directory, and reads them only afterwards.

**Fix.** The wait looks for a pending termination signal once a second, and that signal then ends the launcher. Checking the directory before the signals
are blocked would let SIGPIPE or SIGUSR1 kill a healthy launcher.

**Cost.** None.

**Test.** `BlockedProcess.SigtermEndsTheWaitForABlockedStateDirectory` fails without the fix.
