# A rebooted finished host exited after 5 s without a poll

**Found by** an independent model tester of recorded histories. It was a gap of the fix in `reboot-of-a-finished-host.md`.

**Symptom.** Host 0 of two had finished and rebooted. Then the link was down for 7 s. Host 0 exited with the status of its repeated rank, and host 1
with 1 after `--recover-timeout`. Without the reboot both exited with 0.

**Cause.** The linger time of the new launcher began at the last poll to which all hosts had responded. A finished host that has not rebooted
waits for `--recover-timeout` from then.

**Fix.** The linger time now begins `--recover-timeout` after that poll, or when a poll shows a failure. A declared outcome keeps the earlier bound.

**Cost.** If the silence is permanent, the rebooted host exits that much later, and still with the status of its repeated rank.

**Test.** `Outcome.ARebootedCompleteHostWaitsForASilentHostUntilTheRecoverTimeout` in the membership simulator fails without the fix.
