# The night's checkers excused four kinds of defect

**Found by** a model reviewer of the fault tests (1.1 to 1.3).

| Exemption | Replacement |
|---|---|
| After a late erasure, any subset of the export's files passed, and the rows were not compared | An erased disk is moved out of the job's reach instead of deleted. With it, the export must be complete |
| After a late erasure, the two copies were not checked | Likewise. The records must then be readable without that disk |
| A host that had missed the last attempt was not checked, in the campaign and in `Night::expect_complete_night` | Every host with status 0 needs the job's marker, and no file that it does not list |
| A launcher that still ran 10 s after the end passed | The links are healed, and every launcher must exit. Only one that never found a job may fail, at `--recover-timeout`: it has started after the end, and cannot be told from the first host of the next job |

CI runs `history.night` and `history.night-model`. A job of the first has one kill, at the start of a stage or at any later moment, and no host returns. Pauses, partitions and restarts
have durations whose effect depends on the machine's load, so they stay in `check-night`.

| Campaign without the exemptions | Result |
|---|---|
| `--single-fault`, each pair of a fault and a stage twice | 156 of 156 |
| `--night`, seeds 1 to 50, before a drain needed a release | 47 of 50. Two launchers started as the job ended, and had only 40 s to exit then. In one job a spare drained while the job waited for a partition |
| `--night`, seeds 40 to 63, afterwards | 24 of 24 |
| `--amended --repair`, seeds 200 to 213 | 9 of 14. In five, a host without ranks exited with 1 and said that the job was complete: with their new columns, the 300 books compress to 36 KB instead of 10 KB, and no longer fit the outcome |

## Further exemptions

A second model reviewer found these, which the fixes had added.

| Exemption | Replacement |
|---|---|
| In the campaign, a drain could exit with 1 after any earlier fault | No fault of the campaign lasts into a drain, so each must give 143. The launchers that are replaced during a job are checked too |
| In `check_lifecycle`, any fault of any host during a drain explained status 1 | The host itself must have been cut off, or the drain must have lasted for its 15 s |
| Status 1 after "cannot assemble all ranks" needed no evidence | The job is complete, and no rendezvous host ran for 1 s beside that launcher |
| The three checkers of exports accepted an equal file on two hosts | Only files that the test has gathered may be copies. [The product failed that](../night/export-file-on-two-hosts.md) |
