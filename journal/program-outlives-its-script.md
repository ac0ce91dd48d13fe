# A program under timeout(1) outlives its script and the launcher (open)

**Found by** an independent model tester, during a recorded check.

**Symptom.** A rank was `bash -c 'timeout 99 program && true'`, and the program handled SIGTERM and continued. The launcher exited within 0.5 s, and the program kept running. Earlier releases do the same.

**Cause.** The signal ends the script, so the agent has no ranks left and exits before its SIGKILL is due. The launcher kills [other process groups](rank-in-another-process-group.md) only after an agent has failed.

**Not fixed,** and no fix was tried. The agent should wait for each rank's last connected process too.

**Test.** `KnownIssueOrphanedProgram.IsKilledBeforeTheLauncherExits`.
