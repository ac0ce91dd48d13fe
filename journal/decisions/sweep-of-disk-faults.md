# A fault at every file operation of a night

## The problem
Each stage handled a disk's errors in its own way, and the tests injected faults at a few named paths. Nobody knew how many other operations failed the job.

## The design
`inject_disk_fault` intercepts all file calls of one launcher and its descendants with seccomp, so it sees the static binary, the agent and `rankscan-parquet`. From the n-th call on the host's directory, it gives one EIO,
a failed disk, a full disk, one blocked call, a blocked disk or a kill. Two tiny nights cover the key join, three input formats, a merge and both export formats. Each has about 1,500 calls on a host, which
makes about 31,500 jobs for six faults on two hosts. Each job is followed by a resume.

| Option | Verdict |
|---|---|
| `LD_PRELOAD` | The command is linked statically |
| `strace --inject` | It cannot select by a directory and a count together, or block for ever. With delays, it also stalled the agents for 0.5 s, which looked like a bug of drains |
| Exact replay of a schedule | Threads race, so an index is another call in each job. The report names the call that was hit |

## Results

| Code | Sample | Passed |
|---|---|---|
| Before the fixes | Every 7th kind of call | 547 of 964 |
| After the first fixes | Every 11th kind of call | 622 of 622 |
| After most | Every 7th call | 4,505 of 4,507. Twice, one EIO on a commit record was taken for a run of release 0.3 |

The whole sweep has not run. The third row took about 27 minutes with 20 jobs at once on a shared machine, so the whole would take about three hours.

## Wrong guesses
- The first call of each kind was taken to stand for all. The failures of the third row were later reads of a file whose first read was handled.
- The harness killed only the injector after a hang. Its orphans then got ENOSYS from each file call, and spun on several cores. The faulty host now has its own PID namespace.
- The checker first skipped the directories of hosts without a result, and so [hid a bug](../bugs/night/check-of-an-unused-directory.md).
