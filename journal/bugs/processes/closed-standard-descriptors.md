# Closed, broken and full standard descriptors

Independent model testers of the operator's tools and of the code found the first two. The third was a documented limit.

| Trigger | How it showed | Cause |
|---|---|---|
| `2>&-` | The launcher died of SIGSEGV, a replay with `--opening` failed, or all hosts stalled until `--recover-timeout` | The next file got descriptor 2: the monitor's memory, the opening books, or a rank's socket to its agent. Log lines overwrote it |
| The reader of standard error exits | Each progress line killed a rank, and a complete job exited with 141 | SIGPIPE |
| Nobody reads standard error | One launcher never exited | Its agent blocked in `write`, and the launcher exempted that state from its check for hung agents |

## The fix

The command and `connect()` open `/dev/null` for each closed standard descriptor. Standard output is opened for reading only, so
that a result which cannot be printed is still an error. That alone does not cover a program that closes a descriptor after
`connect()`, since `recover()` receives new ones. So `FileDescriptor` also moves any number below 3 upwards. That alone would
leave an interval in which another thread's log line hits the file.

A log line is written with SIGPIPE blocked, which also protects a user's program. In the command, lines wait in a backlog of 1 MiB
while standard error is full, and each process waits up to 5 s for the reader when it exits. The exemption is gone.

| Option for a full pipe | Verdict |
|---|---|
| `O_NONBLOCK` | It changes the open file description, which the ranks and the user's shell share |
| Drop the line | A pager would lose "the job failed" |
| Block for a bounded time | The other hosts would take over from a healthy agent |
| A backlog | Kept |

**Cost.** A reader that accepts nothing for 5 s at the exit loses the last log lines. The output of the ranks still waits for its
reader without a limit, because it is the user's data.

**Tests.** `StandardDescriptors.*`.

## `--trace` truncated any file

A tester's lead, confirmed with a key file. An existing file is now replaced, or appended to under another launcher, only if it is
empty or begins like a trace. Test: `Trace.ReplacesAnEarlierTraceButNoOtherFile`.
