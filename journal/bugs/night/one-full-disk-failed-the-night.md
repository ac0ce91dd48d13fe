# One full disk failed the night

**Symptom.** With a small tmpfs as one host's output or export directory, the job failed on all hosts in `parse` or `export`. The manual promises an eviction.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Only the library's own writes requested an eviction. A task that wrote its own file just threw | A task's `std::system_error` with a disk's error code requests one, once for each stage and process. If the host stays, the next one fails the stage |
| Inside a loop, the other ranks got that request as `kInvalidArgument`. The export took it for its end, and removed files whose tasks stayed finished | A nested stage throws it as `kTimeout`, as an outer stage treats it |
| A missing file was noticed only in the marker's stage, after other hosts had written a marker that lists it | The renaming fails instead, before any marker |

An evicted host with the only copy of a file makes the job wait for `--recover-timeout`, and then fail. Test: `NightWithFullDirectory`.
