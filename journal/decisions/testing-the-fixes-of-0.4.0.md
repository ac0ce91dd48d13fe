# Two sets of testers for the fixes of 0.4.0, and what the fixes cost

Model testers had the promises and the known bugs, but not the builders' notes. The first set tested release 0.4.0 while its known bugs were being
fixed, and the second tested those fixes. Each ran for 30 to 40 minutes on one machine.

| Set | Area | Finds | Regressions among them |
|---|---|---|---|
| First | Calls, loops and data sets, with a checked record of 796,000 calls in 204 jobs, and 43 nights | 7 | |
| First | Clients and trade files | 8 | |
| First | The operator's tools, recipes and upgrades | 14 | |
| Second | Books and the reader, with 3,600 random chains of nights and about 130 nights under faults | 23 | 12 |
| Second | Storage, exports and the upgrade, with 200 random sequences of nights across releases | 14 | 6 |
| Second | Positions, drains and clients, with 110 client jobs and 236 nights under faults | 13 | 6 |

NFS could not be mounted, and nothing ran on more than one machine.

## Wrong guesses
- **A refusal was taken to be safe.** Half of the second set's finds in the reader were ordinary nights that a new check refused. The builders' properties
  showed that no accepted night had wrong books, but their generators lacked daily keys, filters with several files, and mistyped dates.
  A new refusal needs a property that ordinary feeds pass.
- **A passing sweep was taken to cover its invariant.** The sweep of drains had no restart before the drain, so it missed that only a process's memory knew the
  stored sets. The sweep of positions had no provisional values.
- **A fix was taken for a gain because it closed a wrong result.** [One refusal](unknown-positions.md) ended a promise for valid programs, and was removed.

## Leads that nobody has followed
- Three nights stopped with "only draining hosts have some partitions" in the stages `match` and `pack`. About 75 directed attempts did not repeat it.
  It was [fixed later](../bugs/storage/drain-between-two-stages.md).
- Two refusals are new: of a correction whose `original-time` is that of an earlier correction, and of the night after a cancellation that has the next day's time.

Five further leads [have been followed](../bugs/night/leads-of-the-second-testers.md). No tester has tried the fixes of the second set's finds.

## The cost of the fixes
Release 0.4.0 and commit bdfa183b alternated three times on an idle machine of 32 cores: 4 launchers, 128 ranks, and 200 million rows in 200 files, with
`--verify` and a CSV export. All runs had one digest.

| Seconds | 0.4.0 | With the fixes |
|---|---|---|
| The night, mostly the export, which the disk limits | 64.0, 60.0, 64.7 | 63.2, 55.5, 64.8 |
| The stage `pack`, which now reads its cells back | 2.39, 2.38, 2.27 | 2.94, 3.43, 3.13 |

Parsing, the steps and the verification did not change. The read-back, and the check of a keyed night against its opening books, have not been timed on many machines.
