# Ten timeouts ended a repair that was making progress

**Found by** an independent model tester of the core.

**Symptom.** Lost output was being recomputed after the last step, and a rank was paused ten times, 2 s apart. The missing extents fell from 4,000 to 1,626, but the job failed with
"10 consecutive attempts timed out".

**Cause.** Only a greater first step counted as progress, and that step is the loop's last one during the whole repair.

**Fix.** An attempt that begins with less missing output than the previous one also resets the count. That number comes from the files and is equal on all ranks. The running estimate of a repair
would not do: it also falls for output that a failure then discards.

**Test.** `RecoveryPolicy.LessMissingOutputIsProgress`. The tester's script checks the whole path.
