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
