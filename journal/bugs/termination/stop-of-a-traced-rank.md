# A stop did not continue a paused rank under a tracer

**Found by** an independent model tester of recent changes. It was a regression of `sigcont-cancels-a-tracer.md`.

**Symptom.** A rank under `strace -D` that had received SIGSTOP never ran its SIGTERM handler, and was killed after `--grace-period`.

**Cause.** Its state is `t`, and only processes in state `T` got SIGCONT.

**Fix.** A process also gets SIGCONT if all its threads are in state `t` and none has a SIGSTOP pending. Accepting any process in state `t` could discard
the SIGSTOP of a leak checker that has attached to the first thread only.

**Cost.** One read for each thread of such a process.

**Test.** `StoppedRank.IsContinuedUnderATracer` fails without the fix.
