# Copies of a trade file were compared only as a side effect of parsing

**Found by** a model tester of the night (N4, N13), and a model reviewer (2.9).

| Case | Cause | Fix | Test |
|---|---|---|---|
| A resume exited with 0 although one host had a corrected copy of equal size | The job returned the committed events before the comparison | That path has the stage `compare` | `Night.AResumeWithConvertedEventsRefusesACorrectedCopyOnAnyHost` |
| A host that got its ranks after the conversion was never compared | Nothing kept the files' hashes | The conversion returns them, and such a host compares its copies after the last step | `NightWithLateCopy.ItFailsTheJobOnceItsHostHasRanks` |
| A copy in an unreadable directory was skipped without the promised warning, and an unreadable file failed the job | Availability meant that the path exists, and any error meant absence | It means that the host may read the file. The survey warns of each error but `ENOENT` | `Night.AHostThatMayNotReadItsCopiesWarnsOfEach` |
| Copies on squashfs, erofs, virtiofs or FUSE with equal inodes and times were not hashed (only read, not reproduced on two machines) | Any type but seven local ones counted as shared | Only the network file systems that the output also knows count as shared | `FileVersion.OnlyANetworkFileSystemCountsAsShared` |

A host that has no ranks in the conversion and none at the end was not compared at first. It now gets [a notice](../../decisions/notices-to-idle-hosts.md). These options were rejected:

| Option | Why not |
|---|---|
| Each launcher hashes its copies before it joins | Every host would read all its files once more before the start, and an identity cannot hold thousands of hashes |
| The outcome has the hashes, and the launcher compares | Too large for a big night, and the other hosts have already exited with 0 |
| The job gives each idle host a rank before it ends | It would work, at the cost of a recovery for each spare in every night, and it would use hosts that were evicted for a failed disk. Not attempted |

A copy that its own host cannot read cannot be compared by anyone.

**Cost.** Each rank keeps about 80 bytes for each file, and the end of a job has one more all-reduce. In a resume that finds its events, each host reads all its local copies, and not only those that it has surveyed. On a shared FUSE mount each machine reads each file.
