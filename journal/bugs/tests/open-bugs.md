# The open bugs, and the tests that are expected to fail

The README's last section lists the bugs for users. Each test here fails for the stated reason, and passes only while it does. All names begin with `KnownIssue`.
The bugs of calls, links and memory limits have their tests beside the code, each with a comment that names its journal entry.

| Bug | Cause | Test |
|---|---|---|
| A drain after a restart without the state directory | [No other host knows a subgroup's set](../storage/drain-relied-on-the-ranks-memory.md) | `DrainAfterRestart.ALauncherWithoutItsStateKnowsOfASetThatOnlyItsHostHas` |
| All hosts of a finished loop's output reboot | A rebooted host no longer counts as a holder | `ReturnedHost.OutputSurvivesARebootOfAllItsHosts` |
| A stage ends before a paused host has its ranks again | Moved ranks may make no call outside a stage | `ReturnedHost.APauseInAStageLeavesLaterCallsPossible` |
| A spare has an only copy, and each other host one rank | No host may lose its last rank | `RemoteShards.ASpareSuppliesTheOnlyCopiesToHostsWithOneRankEach` |
| A replacement gets more ranks than its memory allows | It learns the book count with its ranks | `HostCapacity.AReplacementGetsNoMoreRanksThanItsMemoryAllows` |
| A reinstatement in a later replay of one day has other hashes | [A closing file has no cancelled keys](../input/amendments-depended-on-the-division.md) | `ChainOfOneDay.*` |
| A stateless mark without an identity; a repeated set beside a later call's | [The files show no call](../storage/a-job-refused-its-own-files.md) | `OwnFiles.*` |
| A host without the shards' directory | Its absent path counts as files to convert | `ConversionHosts.AHostWithoutTheDirectoryJoinsTheReplay` |
| Long kept values in a part of the input | Steps are sized by the mean | `LongRows.*` |

## Without a test

| Bug | Why |
|---|---|
| A drain with a damaged other copy, or with an unmounted only copy of a whole set | [Both are limits of the fix](../data-sets/sets-that-no-handle-named.md). The first needs over 8 s of reading |
| A subgroup replaces another writer's set while all its hosts are absent | Found by reading, after the refusal was narrowed |
| 500 hosts are slower than 64 | It is a speed |
| A slow link, and a host that cannot reach most peers, are not evicted | [Each was seen once on a cluster](../../decisions/relays-and-tolerances.md). The simulator evicts its slow link |
| Closed sets with a path for each host, their descriptors and leaked files; a skipped row after a reversal | A tester's scripts show them, and were not ported |
| A host that is paused until all others have exited | Seed 710039 of the campaign of nights |
| A launcher's own log blocks; a resume's file that no host may read; mixed attempts that readers refuse; lost events of release 0.4.0 | No test was written |
| A host without ranks misses the end, and has a large closing file | `LauncherWithoutRanks.DoesNotRecomputeTheBooksOfALargeNight` asserts the message |
| J30: a program under a script outlives its agent's socket | It was never observed |
| The faults that were seen once | Nobody has reproduced them |

## Limits that are no bugs

| Item | Argument |
|---|---|
| J14: rounds on two hosts, with one port, and after the last deferred call | [promise-limits.md](../../decisions/promise-limits.md) has the lower bounds. `RoundBound.*` has the two cases that a better plan could fix |
| J24: a hung rank stalls a loop for 30 s | A live rank that is late looks the same, and the manual promises that it fails no call in that time. `--timeout` changes it |
| J27: a bootstrap's key can be replaced | Without a shared secret, no host can tell rank 0 from whoever controls the channel. `RANKSCAN_KEY_FILE` is that secret. The security page's threat model also states the lack of forward secrecy, the plain metrics and the unprotected state file |

## How the tests stay deterministic

`inject_path_fault` intercepts one system call, so a fault needs no root, and hits at an operation instead of a time. If any host may get a task, all run the
program, and the first match on any of them wins. A hang shows as a warning that is still missing after at least four times its due time.

Two first attempts were wrong. A refusal's peak memory did not grow measurably up to 1.5 million names, so that test counts stored bytes. The tester's command for O21 succeeded
under ASan, so the test uses one rank, which must keep 64 files open.
