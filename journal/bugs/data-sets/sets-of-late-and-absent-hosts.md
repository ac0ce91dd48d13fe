# The data sets of late and absent hosts

**Found by** a model tester of the fixes in [the decision on origins](../../decisions/origin-of-a-data-set.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A host that got ranks during the conversion lost the `events` of its own, other run, in a job that was then refused | Only the hosts of the stage `start` had a say in the replacement | A host whose run the plan does not cover clears `replaces_other_set` | `NightWithLateHost.ItKeepsTheEventsOfAnotherRunIfItJoinsTheConversion` |
| A host that had missed two replacements failed every `open_data_set` | A record listed only the set that it replaced itself | It also lists its predecessors' sets, up to 512 | `DataSetOrigin.TheSetOfAHostThatMissedSeveralReplacementsIsIgnored` |
| A replacement was killed when only host 2 had its record, and a job without that host removed its cells as abandoned. The record still made the earlier set obsolete, so no set could be opened | Each host kept its claim until its own record | A replacement on local disks removes the claims of all hosts before the first record | `DataSetOrigin.AJobWithoutTheOnlyHostOfANewRecordKeepsThatRecordsCells` |
| A late host of `convert --nodes` exited with 0, and printed the summary of Sunday's shards | Only ranks compared the directory | The outcome carries the fingerprints, and each launcher compares its shards | `KeptFiles.AHostWithoutRanksFailsOnlyBesideTheShardsOfAnotherConversion` |

**Cost.** A record grows by 8 bytes with each replacement, up to 4 KiB. Sets of the same job are not inherited, because a program that returns to a mark can write them again.
A replacement on several local disks has one more round. If it is killed between that round and its first record, no later job removes its files.
A fallback to the replaced set was rejected: it would silently return old cells whenever the new set has lost a partition.

**Open.** A `convert --nodes` whose hosts are all killed between two commit records is refused when it is repeated, and its directories must be removed (`KnownIssueKeptFiles`).
Release 0.4.0 accepted it, by the same line with which it accepted damaged shards with status 0 (O4). That was worse, so the refusal stays.
