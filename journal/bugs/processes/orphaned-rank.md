# The kill of one launcher failed the job on all hosts

**Found by** an independent model tester of recorded histories.

**Symptom.** A launcher got SIGKILL milliseconds after its ranks had connected. All hosts exited with "cannot open the launcher's shared memory".

**Cause.** Ranks open several files through their launcher's entry in `/proc`. Those disappear before the agent learns of the launcher's death and kills the ranks. In between, a rank
reported its exception, which is a permanent failure.

**Fix.** Before `fail_call`, a rank checks whether it can still reach its launcher's files. If not, it waits up to 5 s to be killed. Opening each file before `connect()` was the tester's idea, but
the recomputer and the final tasks open them again later.

**Test.** `OrphanedRank.ItsErrorDoesNotFailTheJob`. It emulates the window, because two versions that killed the launcher first also passed without the fix.
The tester's script, which had failed the job within 43 kills, left it running after 334.

**Cost.** One `readlink` in `fail_call`. A rank that drops its capabilities after `connect()` but keeps its user can delay its first error by 5 s.

## That fix turned an error into a timeout
An independent model tester of it called `setuid()` and then `fail_call`. The 5 s exceed the default timeout, so the other ranks got `kTimeout` instead of the error.
A rank no longer waits if its user or group has changed, or if it has no `/proc`. Exempting `EACCES` would not do: the descriptor directory of a launcher that has exited belongs to root.
`ChangedUser.DoesNotDelayAFailedCallBeyondTheTimeout` fails without the fix.
