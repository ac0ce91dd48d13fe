# Damaged cells counted as copies

## How it showed
- **J16**, from the journal: nothing read the cells back before the commit, and a damaged copy was never replaced.
- **L8**, from a model tester: a recomputable set with one changed byte failed ten attempts, in every resume.

The inspection read only the index files, so a listed piece counted whatever its bytes were.

## The fix
Before a durable set is committed or resumed, each host reads its files from the device. A damaged file gets an empty marker, and each later inspection
verifies marked files and counts only their intact pieces. The ordinary repair then fetches the rest, or runs their tasks again. A reader that meets damage creates
the marker too, and fetches the pieces in the background. The marker is a file because any rank can be that reader, and the job may end first.

`open_data_set` still counts a damaged partition as present, because two copies can be damaged in different pieces. Damage that nobody reads after the commit
stays unseen until a `write_data_set` resumes the set.

Tests: `DataSetCopies`. Two tests of damage in all copies now open the set, because the resume that they used repairs it.

## The cost
`rankscan convert --generate 100000000 shards -n 64` writes 418 MiB. These are alternating runs on 4 cores of a loaded machine, whose disk gave `dd` 2.9 GB/s.

| | Elapsed | System time |
|---|---|---|
| Release 0.4, 9 runs | 0.59 to 0.71 s | 0.13 to 0.19 s |
| Dropping the cached pages and reading, 4 runs | 1.10 to 1.70 s | 0.53 to 1.18 s |
| **Direct I/O in windows of 8 MiB**, 5 runs | 0.74 to 0.79 s | 0.12 to 0.20 s |

So it costs one read of the host's share at the disk's speed, after the tasks. Reading behind the writer would hide that, but miss later damage.

## The machines that hold the copies (L15, J15)
As with [output](../storage/machines-that-hold-copies.md), a set that was written on one machine kept one copy when hosts joined, and two launchers of one machine could hold
both copies, even in one directory. The handle now has the requested count, and the plan prefers hosts with different boot ids, and then with different directories.
Tests: `DataSetCopies.AJobThatGrowsFromOneMachineStoresASecondCopy`, `ADirectoryThatTwoOfThreeHostsUseIsOneCopy` and `CopyPlan.TwoLaunchersOfOneMachineGetOnlyOneCopy`.
