# Copies of a trade file were compared only as a side effect of parsing

**Found by** a model tester of the night (N4, N13), and a model reviewer (2.9).

| Case | Cause | Fix | Test |
|---|---|---|---|
| A resume exited with 0 although one host had a corrected copy of equal size | The job returned the committed events before the comparison | That path has the stage `compare` | `Night.AResumeWithConvertedEventsRefusesACorrectedCopyOnAnyHost` |
| A copy in an unreadable directory was skipped without the promised warning, and an unreadable file failed the job | Availability meant that the path exists, and any error meant absence | It means that the host may read the file. The survey warns of each error but `ENOENT` | `Night.AHostThatMayNotReadItsCopiesWarnsOfEach` |
| Copies on squashfs, erofs, virtiofs or FUSE with equal inodes and times were not hashed (only read, not reproduced on two machines) | Any type but seven local ones counted as shared | Only the network file systems that the output also knows count as shared | `FileVersion.OnlyANetworkFileSystemCountsAsShared` |

**Cost.** In a resume that finds its events, each host reads all its local copies, and not only those that it has surveyed. On a shared FUSE mount each machine reads each file.
