# A launcher waited forever for a state directory that blocked at its start

**Found by** an independent model tester of the operator's tools, who froze one host's file system before the start.

**Symptom.** The others finished without that host. After 40 s, with `--recover-timeout 4s`, its launcher was still in `mkdir`, and had printed nothing.

**Cause.** Only the agent's later writes of the state file had a timeout.

**Fix.** A child process first creates the directory and an unnamed file in it. If that takes longer than `--recover-timeout`, the launcher names the directory
and exits with 1. A thread would not do, because a process cannot exit while a thread is blocked on a frozen file system. Continuing without the file would leave
older votes in it for a later launcher.

**Cost.** One fork at the start of a launcher with `--nodes`.

**Test.** `BlockedProcess.ALauncherWhoseStateDirectoryBlocksAtItsStartFails`.

## All other operations of a launcher

That check missed a disk that began to block after it, or blocked only the read of the state file. The sweep of file faults showed about 60 further kinds of operation in a replay's launcher,
such as on the key file, the opening books and the input's directories, of which most had no deadline.

**Fix.** `StallWatchdog` runs before the agents start and after they have exited. If no other thread of the process has used any processor time for the timeout, it prints what the launcher was doing, and exits with 1.
The timeout is `--io-timeout` for a replay's own work, `--recover-timeout` for the key and the state, and at least 5 s.

**Rejected.** The ranks' `WatchedOperation` needs a scope around each call, and most of these are `std::filesystem` calls in a dozen files. One scope around all would limit their sum, which is
long for 100,000 files on NFS. The ranks' monitor also never ends, and the launcher forks.

**What the sweep then found.** One task ran unwatched calls on an `IoThread`, whose caller kept waking to poll. Those calls now run on the caller's thread.

The first version used `std::thread`, whose allocator arena each agent inherited. That changed when an agent runs out of memory, and failed `MemoryLimit.AnAgentWithoutHeapMemoryIsALostHost`.

**Limits.** A launcher that reads trades or opening books from a pipe is not watched before the job, because the writer may take any time. A thread that wakes periodically hides a stall. A process that the
kernel blocks uninterruptibly prints the error, but cannot end; the child process above avoids that for a state directory that is blocked from the start.

**Tests.** `BlockedProcess.ALauncherWhoseStateFileBlocksAtItsStartFails` and `LastLine.NamesAnOperationThatBlocksTheLauncherButNoSlowPipe`.
