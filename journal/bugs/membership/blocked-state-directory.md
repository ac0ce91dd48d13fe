# A launcher waited forever for a state directory that blocked at its start

**Found by** an independent model tester of the operator's tools, who froze one host's file system before the start.

**Symptom.** The others finished without that host. After 40 s, with `--recover-timeout 4s`, its launcher was still in `mkdir`, and had printed nothing.

**Cause.** Only the agent's later writes of the state file had a timeout.

**Fix.** A child process first creates the directory and an unnamed file in it. If that takes longer than `--recover-timeout`, the launcher names the directory
and exits with 1. A thread would not do, because a process cannot exit while a thread is blocked on a frozen file system. Continuing without the file would leave
older votes in it for a later launcher.

**Cost.** One fork at the start of a launcher with `--nodes`.

**Test.** `BlockedProcess.ALauncherWhoseStateDirectoryBlocksAtItsStartFails`.

**Limit.** A disk that begins to block between that check and the read of the state file, or blocks only that read, still has no timeout. `KnownIssueBlockedProcess.*` shows it.
