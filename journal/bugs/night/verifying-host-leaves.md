# A replay exited with 0 unverified after its host with --verify had left

**Found by** a comparison of the manual with its earlier promises: it had been changed to exempt this case.

**Symptom.** One of three hosts had `--verify`, and was drained or killed. The others wrote their closing files and exited with 0, without any verification,
even after both copies of a shard had been damaged behind the replay's position.

**Cause.** The ranks compared their options only after the last step, among the hosts that had ranks then.

**Fix.** Each attempt begins with an all-reduce of whether any host has had the option. The launchers keep the answer in the monitor's memory, so it outlives their ranks.
If no host with the option has ranks at the end, the highest reporting rank verifies. With the damaged shard, the job now exits with 1 and writes no closing file.

| Option, not built | Why not |
|---|---|
| Make `--verify` a setting that all hosts must share | It needs all shards, so a job with shares has it on few hosts |
| Let every remaining host verify | Each would read the whole input, mostly from the others |
| Fail the job when that host leaves | The others can read the events |

**Cost.** One more all-reduce in each attempt, and one less at the end of a job without the option. A verification that had passed on the host that leaves is repeated.

An independent model tester of a job's end measured 37 and 51 s for a substitute, against 4.4 and 4.6 s on the host with all shards (20 million events, 4,096 shards, 8 hosts
on loopback). That slowness remains: the sequential replay has no read plan, so it fetches small chunks in turn. A plan was not tried, since its buffers grow with the host count.
The substitute also printed 2,560 warnings, one for each shard of another share. Only a shard of the host's own share now causes one, which
`RemoteShards.VerificationDoesNotWarnAboutTheShardsOfOtherShares` tests.

**Limit.** The option of a host that has never had ranks is unknown to the job. That host verifies by itself after the job, and only its own status shows the result.

**Test.** `ReplayOutcome.AnotherHostVerifiesAfterTheOnlyHostWithTheOptionHasLeft`.
