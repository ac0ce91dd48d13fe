# Ranks that left an epoch by themselves compared equal (H8, H9, and the skipped first call)

**Found by** a model tester. The skipped first call was a known issue, and a model reviewer showed that it mixes every later call too.

| Symptom, all with `kOk` | Cause |
|---|---|
| H8: all ranks throw `RecoveryRequest` between the same two scans, one in a write and the others in the next read. Prefixes were 300 instead of 400 | All got the flag "before the next call", and so were equal |
| H9: members of a subgroup leave it at different steps, and throw `RecoveryRequest` | The call that announces the request cleared the record of the subgroup's failure |
| The survivors skip their failed first call, and make an equal one | It had the hash of a rerun |

Reading for the same mistake gave four more paths: `fail_call` instead of the request, calls of a subgroup that never fails, a subgroup that outlives
the recovery, and a failed request that only `recover()` has waited for.

**Fix and cost.** See [unknown positions](../../decisions/unknown-positions.md).

## Equal loops without an identity
This known issue had the same cause: a restarted rank joined at a position that the program had not named. It is now refused at the end of a block, and
remains [a limit](../../decisions/limits-of-opaque-programs.md) for a restart in `on_finish`.

**Tests.** `PositionSweep`, `test_positions.py` and `EqualCallCounts.*`.
