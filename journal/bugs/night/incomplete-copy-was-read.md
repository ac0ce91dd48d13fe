# An incomplete copy of a file was read although another host had all of it

**Symptom.** A plain file was on two hosts, and one copy ended after an earlier row, as during a delivery. In 2 of 8 jobs, all hosts exited with 0 and
books without the other rows. Two jobs read the complete copy, and four were refused.

**Cause.** Hashes ensure that all tasks of a file read the same bytes. If all of them ran on one host, nothing looked at the other copy.

**Fix.** After the survey, each host compares the size of each file that it has with the surveyed size. That costs a `stat` for each file and host.
Hashing every copy would also reveal a difference of equal size, but doubles the reads of local disks, and multiplies those of a shared file system by the host count. So with
such copies, a job either fails or gives the result of one whole copy.

Test: `Night.ACopyThatEndsAfterAnEarlierRowIsRefusedOnAnyHost`.
