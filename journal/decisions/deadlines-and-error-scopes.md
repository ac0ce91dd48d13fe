# One deadline for all file operations, and one scope for all errors

## The problem
Only a loop's output and a data set's store ran on an `IoThread`, whose owner polls a watchdog and can abandon the thread. Tasks, the callbacks of a
stage, the code between stages and a loop's reads used files directly, so one blocked disk hung all hosts. Whether an error moved the work depended on where
it was thrown: three lists of error numbers, and a flag that was false at the start of each data set.

## The deadline
| Option | Verdict |
|---|---|
| Run every operation on an `IoThread` | Rejected. Two thread switches for each read, and each operation would have to own its buffer |
| Poll watchdogs in the stage's rounds | That was the state for reads. The rounds run on the thread that can block |
| Read `/proc/self/task/*/syscall` from a monitor | Rejected, though it needs no marks and would cover the programs' own files. It cannot tell a disk from a FIFO or a lock that a task may wait for, and needs a table for each architecture |
| Mark each operation, and let one thread of the process check the marks | Chosen. `File` and `Directory` mark their calls, and the sweep of file faults finds an unmarked one |

A mark takes two mutexes that only its thread and the monitor use. One global list was rejected, because the export's threads have idle priority, and would
hold its mutex while they are preempted. For the same reason a runnable thread does not count as blocked. The monitor starts with a process's first mark, and
wakes 24 times in each timeout. Each rank thus needs one more thread, which the check of `ulimit -u` counts.

## What happens to the blocked thread
A task uses the stack of the stage's caller, so the stage cannot return beside it. Parking the thread when its call returns is not safe either: the kernel
may still write into a buffer that the program has freed, and the thread may hold a mutex. So the process ends. Normally the eviction does that. If the host keeps
its ranks, the monitor closes the communicator, so that the rank is not restarted only to block again, and exits with 1.

For the same reason a stage cannot end on a host with a blocked task. Once all tasks have results, that host asks for its eviction at the first warning, and not
at the timeout, which saves 50 of 60 s.

**A wrong guess.** Raising the disk's failure signal was expected to evict the host. It does so only in a recovery, because no coordinator runs otherwise,
and a rank that is blocked cannot end the epoch. The sweep showed it: 7 blocks on the leader's thread between two stages failed the job. A timeout now has a
signal of its own, which starts a coordinator. The older signal does not, because a transient read error withdraws it again.

## The scope
`is_host_error` decides. `std::filesystem`, Python and C tasks throw plain `std::system_error`, so the error number decides for those, and `HostError` is for
faults without one. Treating every `std::system_error` as a host's was rejected: a task that names a missing file would evict hosts until only a majority is left.
`EACCES`, `std::bad_alloc` and a shared file system can do the same, so a stage stops evicting after four hosts in a row without a finished task.
The first version asked whether any task had ended in the attempt, and let one task evict 11 of 24 hosts. The count of finished tasks must exceed its earlier maximum.

A request for an eviction lives in the `LoopReporter` under the stage's key. It used to live in the task log or in the rounds, and the latter did not outlast the
recovery of an enclosing loop.

## A needed host with a failed disk
| Option | Verdict |
|---|---|
| Keep the host if it is needed, instead of evicting it | Rejected. A disk that is full at the start fails before any task list is known |
| Parse its file again for each block, without storing rows | Rejected. It is quadratic for a long compressed file |
| Evict it, recall it for unavailable tasks, and let it store nothing | Chosen. Its parsed rows may take half of the available memory |

Only a wait for a task recalls it. In a wait for a second machine it would fail again, and that eviction can be refused for lack of a majority, which would turn
a wait into a failure. Three recalls bound the case in which the file is on the failed disk too.
