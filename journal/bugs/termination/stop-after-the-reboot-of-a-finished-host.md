# `rankscan stop` failed the job after a finished host had rebooted

**Found by** an independent model tester of recent changes. It was a gap of the fix in `reboot-of-a-finished-host.md`.

**Symptom.** All launchers exited with 1 and "rank 0 exited with status 1", instead of 143.

**Cause.** The new launcher repeats the finished ranks, which fail. The coordinator ignored its response unless that requested a stop, and then took all of it, including the failure.

**Fix.** The coordinator copies only the request to the host's complete result.

**Cost.** None.

**Test.** `JobEndAfterReboot.AStopIgnoresTheFailureOfTheRepeatedRanks/0` fails without the fix.
