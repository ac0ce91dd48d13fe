# Disks that are merged or cloned

An independent model tester of storage found both.

## Two part files of one name
A rank restarted on a host that was then drained. Its successor chose the same generation on another disk, and the documented copy into
one directory overwrote the longer file. A generation was one more than the highest on the disks that the job could see.

Now only a new run's first attempt has generation 0, and every later attempt draws 62 random bits. The survey tells the ranks which
generations exist, so that they still need not list a shared directory.

| Option | Why not |
|---|---|
| Remember the highest generation in memory, or reserve it on all current disks | Two resumes on disjoint hosts still choose the same |
| The directory's id as a suffix | Clones of a disk share it |
| A random name for each file | Every rank would have to list the directory |

Test: `DirectoryIdentity.DisksThatDoNotSeeEachOtherGetNoFilesOfTheSameName`.

## Clones counted as one shared directory
Three hosts got block-level copies of one volume. Only host 0 got new checkpoints, because the manifest's id and change time were equal.
Nothing that is stored can tell clones apart. So the hosts whose directories look equal all try to create one new file, and then read the
key that its creator wrote. A finished run skips that: all its directories have the last checkpoint, and may be read-only.

The cost is one small file without an `fsync` in each recovery on a shared file system.
Test: `DirectoryIdentity.EachCopyOfADiskImageGetsTheCheckpoints`.
