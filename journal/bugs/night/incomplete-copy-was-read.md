# An incomplete copy of a file was read although another host had all of it

**Symptom.** A plain file was on two hosts, and one copy ended after an earlier row, as during a delivery. In 2 of 8 jobs, all hosts exited with 0 and
books without the other rows. Two jobs read the complete copy, and four were refused.

**Cause.** Hashes ensure that all tasks of a file read the same bytes. If all of them ran on one host, nothing looked at the other copy.

**Fix.** After the survey, each host compares the size of each file that it has with the surveyed size. That costs a `stat` for each file and host.
That left copies of equal size with different bytes, so the stage `compare copies` now [hashes every copy](../../decisions/distributed-ingest.md) that was not parsed.
A signature, which exempts a shared file from that, includes the machine and device of a local file system, because cloned disks have equal inodes and times.

**What remains.** Copies on absent hosts are not compared. Hosts that share a file without equal signatures each read it, and so do hosts that share a second copy.

Tests: `Night.ACopyThatEndsAfterAnEarlierRowIsRefusedOnAnyHost`, `Night.ACopyOfEqualSizeThatDiffersIsRefusedOnAnyHost`, and `IngestStage` for a lost host.
