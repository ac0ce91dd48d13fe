# The Slurm recipe requeues its own job, and CI runs it on real Slurm

The recipe had only run against a mock of `srun`. On Debian's Slurm 22.05 an independent model tester found two faults.

## The job stayed RUNNING after the loss of its first node

With `--no-kill`, `kill_running_job_by_node_name` in Slurm's controller removes a failed node from the allocation, and does not
ask whether that node ran the batch script. The development version of December 2026 does the same. Only the script's exit ends a job.

| Option | Verdict |
|---|---|
| Omit `--no-kill` | Slurm requeues the job itself, but after the loss of any node. Each loss then costs 2 minutes and the queue |
| A task checks the batch node when it exits | Slurm needs `SlurmdTimeout`, 300 s by default, to find the loss. The survivors often exit before that |
| The batch script sends heartbeats to the tasks | A suspended or slow script would requeue a healthy job |
| A second step asks the controller until the job ends | Chosen. It covers the time after the replay too |

The watchdog's nodes take turns, which gives one query every 5 s. It asks only for a running job: the node list of a completing job
shrinks too, and it would requeue a job that has succeeded. From the node's state DOWN to the job's state PENDING took 24 to 29 s,
of which the watchdog accounts for at most 10 s.

## A preemption with a GraceTime ended as FAILED

Slurm signals only the steps. The replay stopped, and the script exited with 1 before the controller had requeued it. The current
manual says that such a job is handled according to `PreemptMode`; 22.05 does not do that. The script could wait to be killed, but would hold
the nodes for the whole `GraceTime`. It now requeues the job if `PreemptTime` is set. A manual run showed that Slurm clears that time for
the next run, so a later `rankscan stop` ends the job.

## The check

`tests/deployment/check_slurm.py` replaces the mock. Each case has its own cluster in new namespaces, and each node its own
network, process table and `munged`. A fault must find the replay running on a machine of any speed:

| Attempt | Result |
|---|---|
| Lockstep in the first run, and batches in the second | 26,000 against 64,000 steps a second. No step count is long for one and short for the other |
| 1 Mbit/s after a burst of 8 MB | Steps are small, so two survivors finished all 30,000 |
| 200 packets a second | All cases passed, but stops took 4 to 10 s. Heartbeats and retransmissions alone exceeded the rate, the queue grew, and one stop saved nothing |
| 1,000 packets a second | Chosen. The queue has at most 20 packets, three hosts run 450 steps a second and two run 900, and a stop takes under 1 s |

A low `cred_expire` would shorten the requeue delay, but a credential could then expire on a busy machine. The check sets the job's
start time instead, once the clock has passed the second in which the old credential was revoked.

Slurm's packages do not affect the other tests. CMake finds MPI's launchers by their own names, and those use Slurm only within a job.
