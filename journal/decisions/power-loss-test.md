# Does saved output survive a real power loss?

## The question
Killing processes on one machine keeps the page cache, so it cannot show a missing `fsync`. The disk simulation drops unsynchronised pages, but only as its own model
of a file system says. Only machines whose unsynchronised writes are really lost can answer this: after a power loss, is every step that any host reported as saved
readable without any one host's directory, and does a resume finish with the right records?

Four machines are the fewest on which each host has partners that are not all the others' partners, and on which a majority remains after one loss.

## Method and result
Commit `c84f0e9`, on four virtual machines of 2 cores, with 8 ranks, 8 million generated events, 12,000 lockstep steps, a checkpoint each second and local disks. A power loss
killed the processes and dropped all unsynchronised writes. The directories were then read together, and with each one omitted, and compared byte by byte with the records of release 0.3.0.

| Power loss | Reported as saved | Readable without any one directory |
|---|---|---|
| All machines, during the steps | 1,813 steps | 1,813 steps, equal |
| All machines, after the resume had exited with 0 | 12,000 | 12,000, equal |
| One machine during the steps, and all after the others had exited with 0 | 12,000; the recovery cost 2.6 s | 12,000, equal |

**Limits.** Each case ran once. On those machines any `fsync` also saves all earlier creations and renames, and direct writes always survive, so a missing `fsync` of a directory would not
have shown. The disk simulation remains the only check of that.
