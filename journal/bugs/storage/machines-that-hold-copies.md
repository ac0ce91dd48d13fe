# The copies followed the launchers at the start, not the machines

## A job that grew (L15)
A model tester started a job with `--nodes 1`, and added two hosts with `--join`. It exited with 0, and the loss of any one of the three
directories lost records. The store chose one copy when it was constructed, from the option `--nodes`.

The machine count is now the greater of that option and the hosts that have ranks, and each epoch derives the copy count from it. The ordinary
plan of transfers then copies the earlier output too. The groups of partitions still follow the initial count: ranks construct their stores in
different epochs, and would otherwise propose different groups for one run.

Tests: `Replication.AJobThatGrowsFromOneMachineStoresTwoCopies` and `GrowingJob.EachOfTwoHostsHasAllSavedRecords`.

## Two launchers on one machine (J15)
With one directory, they saw each other's probe, so their records counted as shared and had one copy, although other hosts had disks. With two
directories, each could get the other's copies. The only remedy had been a sentence in the manual.

- A probe now proves a shared file system only if all hosts see it. Hosts that share any other directory are one machine.
- Hosts with one boot id are one machine, if that leaves enough machines for the copies.

| Option | Verdict |
|---|---|
| Always merge by boot id | A job whose launchers all run on one machine, as in a rehearsal, would lose its second directory's copy or fail |
| Merge by device | Containers and partitions hide it, and the promise is about machines |
| Call ext4 or XFS local, whoever sees it | The same rehearsals could not use one directory |

So a job whose ranks all run on one machine has the protection of one machine, also if it has shrunk to that.
Test: `Replication.TheOtherMachineHasACopyOfWhatTwoLaunchersOfOneMachineStore`.
