# A verification did not wait `--recover-timeout` for a missing shard

**Found by** an independent model tester of a job's end, after [another host had begun to verify](verifying-host-leaves.md) in place of a lost one.

**Symptom.** The host with `--verify` and the only copy of some shards was killed after the last step. With `--recover-timeout 100s`, all hosts failed
after 34 to 38 s with "10 consecutive attempts timed out", in 3 of 3 runs. The host was to return after 60 s.

**Cause.** A read that reaches no copy for 1 s requests a recovery, and the next attempt waits for the shards of the remaining steps. None remained.
So the verification restarted at once, until the step loop had counted ten attempts without progress.

**Fix.** The verification runs on its own thread and blocks no collective call. Its reader now waits for up to `--recover-timeout`, with the usual warning and error,
and keeps its position. The final check of the output's content reads shards in the same way, and has the same fix, but no test of its own.
The tester's case now exits with 0 on all hosts, 72 s after the kill.

**Cost.** If the host never returns, the job fails at `--recover-timeout` instead of after ten attempts.

**Tests.** `RemoteShards.VerificationWaitsForTheOnlyHostWithAShard` and `RemoteShards.VerificationFailsAtTheRecoverTimeoutWithoutAShard`.
