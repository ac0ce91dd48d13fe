# A stop ended as a failure

**Symptom.** `ClusterFinishedLoop.ADrainOfTheLastCopyStopsTheJob` exited with 1 instead of 143, in 1 of 150 runs on an overloaded machine. No output was lost.

**Cause.** A stop travels in the coordinator's polls. The ranks of hosts 0 and 1 had polled it and thrown, which failed the epoch. That view change reached
host 2 before the directive did. Its ranks exited with 1, so it reported a failure, about 20 ms before the other hosts reported the stop. Any stop can end like this.

| Option | Assessment |
|---|---|
| Carry the stop in the view change's reports and decision | Exact for one communicator, but it changes the agreed value, and each subgroup needs it too |
| Let the coordinator prefer a stop to any failure that is no root cause | A timeout that a SIGTERM follows seconds later would be reported as a stop |
| Defer the exit for 0.25 s, as for a rank that dies of SIGTERM before its agent gets that signal | Chosen. The mechanism existed |

**Fix.** `HostTermination::may_follow_from_signal`. It applies to an exit that would fail the job, of a rank that has not left a running epoch. All such exits have the
same delay, so their order stays. A job without a root cause, as after a timeout, fails 0.25 s later.
The first version deferred no exit on a draining host. The process test then failed once in about 150 runs, with the same race on that host.

**Test.** `Outcome.IsStoppedIfRanksFailAfterAViewChangeThatPrecedesTheStopDirective` fails without the fix. Its first two versions did not. In one, the partition that held back the
directive caused a takeover. In the other, host 0 reported the stop first, and an earlier stop decides the outcome.

## The order of a stop and a failure

The race remained if the directive was over 0.25 s late, if only a subgroup's epoch had failed (J30), or if ranks [learned of the stop in a call](../storage/refused-drain-without-a-message.md).

**Fix.** A rank learns of a stop only from an agent, directly or through other ranks. So if a failure follows from a stop, some agent knew of the stop before it knew of any failure.
Each host reports whether that holds for itself, and the coordinator then chooses "stopped" whatever fails later. A stop that is requested on a host which knows of a failure changes nothing.
If the two are concurrent, either outcome is true, and all hosts have the same. It costs one bit in a response.

**Rejected.** A rank could tell its own agent before it returns the error. That covers only the library's own stages and loops, and not a program that agrees on the request itself.

**What the delay is still for.** A scheduler that signals all processes may reach a rank before any agent. No message orders those events, so only a tolerance can join them.

**Tests.** `LateStop.*`.
