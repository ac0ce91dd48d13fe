# Open: a needless repair after a killed rank

`Disks/StorageFaults.AKilledRankLeavesNoGap/Local` failed once in three runs of the release tests. After a kill at operation 3 of rank 2, the job found that rank's output missing from step 0 on, and recomputed it.
The job succeeded with complete output, but the test expects no repair. 48 repetitions, 24 at once, gave: 3 fail 45 pass. The cause is unknown: it may be a race in the model's kill, or in the checkpoints that no longer pause the steps.
