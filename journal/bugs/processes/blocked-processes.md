# Processes that a disk blocks in the kernel

An independent model tester of storage froze a file system under a replay. `--io-timeout` was reported, but no launcher exited until
the disk answered. With the state directory frozen, that host's launcher never exited; that was a documented limit.

## The causes

- A thread in an uninterruptible write outlives its process's exit, and `waitpid` reports nothing until it ends. The agent waited
  for its rank, and the launcher for the agent and for its orphans, without a timeout.
- A write of the state file had no timeout, and an agent does not exit before its last write has ended.

## The fix

A process counts as ended once `/proc` shows every thread as exiting or killed. The first thread alone proves nothing, because a
program may call `pthread_exit` there. Such a process is abandoned after 3 s if the job is ending, and otherwise after
`--recover-timeout`. One short limit for both was my first plan. It would fail a job whose killed rank only waits for a slow `fsync`,
or whose successful rank takes seconds to free its memory.

An abandoned rank is never restarted, since its write may land after its successor's. It never counts as a success either: the kernel
shows the exit status 0 to a reader without permission to trace the process.

A state write fails after half of the time after which an agent counts as hung, which is 5 s for the replay. The host then has no vote,
as after any failed write. A late success of the same state counts, so a disk that is always that slow still votes.

**What remains.** The blocked process keeps its descriptors until the disk answers, so a reader of the job's output sees the end of
the pipe only then. No signal can end it.

## Tests

`BlockedProcess.*`. A tracer that does not wait for its tracee keeps it from being reaped, without root or a frozen file system.

## A rank that hangs outside the library: no fix

A rank that hangs before `connect()` or after its last call is awaited without a limit, if no other rank waits for it. Seen from
outside, `sleep 600; program` and a deadlock are the same for 600 s, and so are a long report and an endless loop. Any deadline
would kill correct programs, and a false kill there loses work that no recovery repeats. The caller knows the limit, and can put
`timeout` around the program. `KnownIssueJobEnd.*` shows both cases.
