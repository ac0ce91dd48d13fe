# The replay as a chain of stages

## Problem

The launcher converted all files before it started a rank, and derived from the result the job's identity, the step count, the timeout and the checks
of the opening books. Once the job itself converts, none of that is known at the launch.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The job's identity | The list of files, the schema and the rules. For shards, the fingerprint, which an empty directory leaves open | The fingerprint of delivered files: no host knows it |
| The stored step count | One stage, whose result restarted ranks and spares get | A call at the start of every epoch, which needed an internal hook in the loop |
| The timeout for many books | `extend_timeout` on each rank | A second `connect()`: a restarted rank's first connection would pair with it |
| Verification, export and the closing file | Inside the loop's `on_finish`, so that each recovery first restores the output and then repeats them | Stages after the loop: a host that is lost during the closing file would take its exported files with it |
| One binary trade file | Read directly | An import, which would need a second copy of the file |
| Shards of versions 1 to 7 | An import into a temporary data set | Keeping their server and restorer, which is a second mechanism for copies |
| Resuming a run of release 0.3 from CSV | Its launchers convert locally, as they did, and offer the old fingerprint as an alias of the new one | A task that reads all events whenever fingerprints differ, also for a wrong input |
| A host that has lost its ranks | The outcome carries the compressed closing file, after a recovery only | Always: the outcome is in every host's response |

## Comparing the copies of a delivered file

| Case | What happens |
|---|---|
| Hosts share the file | It is read at most once more. They must see one size, inode and times, and one type of file system. A local type, such as ext4, XFS or tmpfs, also needs one machine and device |
| They cannot be shown to share it, as on a FUSE mount with other inode numbers on each host | Each host reads all the files that it sees. Mount such a file system on few hosts |
| A host is lost, absent or without a rank | The job continues without its copies, and verifies any that it parses later |
| A copy is unreadable | Its host prints a warning |
| An uncompressed binary trade file | Its size and first 256 KiB are compared. They include the hash of its contents |
| A directory of shards, or a resume that finds the committed events | Only the copies that the job reads are verified |
