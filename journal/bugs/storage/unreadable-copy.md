# One file without read permission failed a reader that had another copy

A model tester restored a directory with the wrong owner of one part file. `records` failed, although it tolerates a deleted file. A reader now does
without such a file, and names it only if some output has no other copy. A job still fails on it, because recomputing would hide a mistake that
costs the operator one `chown`. Test: `Replication.AReaderNeedsPermissionForOnlyOneCopy`.
