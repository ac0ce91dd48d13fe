# A program under timeout(1) outlived its script and the launcher

**Found by** an independent model tester, during a recorded check.

**Symptom.** A rank was `bash -c 'timeout 99 program && true'`, and the program handled SIGTERM and continued. The launcher exited within 0.5 s, and the program kept running. Earlier releases do the same.

**Cause.** The signal ends the script, so the agent had no ranks left and exited before its SIGKILL was due. The launcher kills [other process groups](rank-in-another-process-group.md) only after an agent has failed.

**Fix.** Before it exits, the agent waits until its SIGKILL is due for the programs of the ranks that have not succeeded, and for the other groups that it has signalled. It then kills them. If no signal was sent,
as when a killed script has failed the job, it kills those programs at once. The wait follows the agreement on the outcome, so no other host waits for it. The agent first closes its ranks' sockets, because a
program in `recover()` would otherwise wait for an agent that waits for it.

**Rejected, without being built.** Waiting only for the connected process misses a program that has not reached `connect()`, as in the test. Killing all groups at the agent's exit would cut short a program that
is saving its state, and [a program's helper](signal-to-a-ranks-helper.md).

**Cost.** Such a program now delays its launcher's exit for up to `--grace-period`, as it does without a script.

**Tests.** `OrphanedProgram.*`, `RankSession.IsKilledAfterTheGracePeriodIfItOutlivesItsScript` and `RankSession.EndsWhenItsScriptFailsTheJob`.

## An unlimited grace period gave no time

An independent model tester of that fix found that `--grace-period none` killed such a program at once, while it saved. The wait took a kill time of "never" to mean that no kill was scheduled.
A flag now says that. Test: `OrphanedProgram.MayFinishWithinAnUnlimitedGracePeriod`.

## A group with only a zombie

The same tester had a daemon that never reaped a signalled child. The agent probes a group with `kill`, which succeeds for a zombie, so the stop took all of `--grace-period`, and warned falsely.
The agent now also looks in `/proc` for a member that is no zombie, but only while a signalled group exists. Test: `OrphanedProgram.AGroupWithOnlyAZombieDelaysNoStop`.
