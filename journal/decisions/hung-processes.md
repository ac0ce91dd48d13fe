# Hung processes, and calls after a peer has closed

## The problem

One SIGSTOP to a rank or an agent hung the replay for ever, without a message. The call timed out as promised, but the
recovery then waited for the stopped rank, and nothing ever ended that process. Separately, a call after a peer had closed
its communicator took the whole timeout, and never returned under `--timeout none`.

## What counts as a hung rank

| Rule | Verdict |
|---|---|
| It has not called `recover()` some time after the failure | Rejected. A program may answer a failure by writing a long dump and exiting, and a kill would lose that data |
| The kernel reports it as stopped | Not enough: it misses a deadlock and an endless loop |
| Another rank waits in `recover()`, and it does not | Kept. Somebody is provably blocked by it |
| The same rule before `connect()` | Rejected. A program whose start-up takes longer than `--kill-after` would be killed at every restart |

So the third rule applies to connected ranks, and the second wherever a rank may legitimately compute for long: before
`connect()`, and after another rank has exited. Without that last case a rank that stops between its last call and its
exit still hung the launcher.

Time is counted in consecutive samples, 250 ms apart. With the clock, a suspended machine or Ctrl-Z would kill every
process on resumption, because the observer can run first. A single sample is no evidence either, since `strace` shows a
process as stopped at each system call. `/proc` is read only from the second sample of a stall, so an ordinary recovery
does not pay for it.

## What counts as a hung agent

The agent sets a byte in memory that it shares with the launcher, at each sample. Two blocked states are not hangs, and a
kill in them would lose the ranks' output: a write to a full standard error, and the final flush of the output relay to a
slow reader such as a pager. In both only a stopped agent is killed.

## Calls after a closure

| Option | Verdict |
|---|---|
| Start a view change at every closure | Rejected. Every job and every freed MPI communicator would pay for one, and without agreement it can fail a slower rank's last call |
| Broadcast the closed rank's last step, and let each host fail later steps by itself | Rejected. It is a second way to decide, and hosts could name different ranks |
| The closed rank's agent watches for a later step, in shared memory and in retransmission requests | Kept. It samples every 10 ms |

The last option alone has a gap: that agent exits a few seconds after its ranks, and a call that starts later would wait
again, perhaps without a majority. So the agent also starts the view change when the communicator outlives the closure by
1 s. That cannot fail an earlier call, because the closed rank had completed it. The launcher does not print this
decision, since a program whose rank 0 goes on to write a report has done nothing wrong.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Hung processes
A stopped or hung rank fails the current call at the timeout. If restarts are allowed, its agent kills and restarts it
once the other ranks have waited for it in `recover`, of the job or of a subgroup, for `--kill-after`. The launcher does the same with an agent that
has not run for that long, and with that agent's ranks. The wait always ends 10 s before `--recover-timeout`, or at half
of it if that is later, so that the restart can still join the recovery. If a rank has already exited with status 0, a
stopped agent gets SIGCONT instead, because only it can relay that rank's last output.

Before `connect` and after its last call a rank may compute for any time. There it is killed only if the kernel reports
it as stopped while other ranks wait for it or have exited.

A disk can block a process in the kernel even after its exit or SIGKILL. The launcher abandons it after 3 s if the job is ending, and
otherwise after `--recover-timeout`, which fails the job unless the host has been evicted.
A host whose write of the state file has blocked for half of the wait above
has no vote until that write ends.
