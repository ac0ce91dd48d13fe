# The Slurm recipe hung, failed without a requeue, or requeued a healthy attempt

**Found by** a model tester of the operator's tools, on Slurm 22.05.

| Trigger | Result | Cause |
|---|---|---|
| The first node is marked down while it answers, or is shut down | FAILED | Slurm or the shutdown kills the batch script. The watchdog only looked for a job that still ran |
| The first node's launcher exits or hangs before it joins | FAILED, or RUNNING until `--time` | One rendezvous address |
| A launcher hangs, and the replay is stopped | RUNNING until `--time` | Only a success started the script's last 20 s |
| The other two of three nodes fail | FAILED | The script counted the launchers that had started, and not those that had exited |
| A cut-off first node returns during the next attempt | A second requeue | Its watchdog identified the job only by its id |

**Fix.** An attempt ends with the replay's outcome, from any launcher, and a failure counts only if every launcher has exited by itself. Any other end
requeues that attempt and no other: all requeues pass through one function, which compares the job's state and restart count. The first three nodes are the rendezvous.

**Wrong guess.** A trap in the batch script does not suffice: for a node that is marked down, Slurm sends it SIGKILL. The watchdog does get SIGTERM then, while the job is
COMPLETING with the reason `JobLaunchFailure`; after `scancel` the reason is `None`. The recipe also accepts `RaisedSignal`, which I recall from later releases and have not tested.

**Cost.** Each node queries the controller once at the job's end. Invalid input and a lost node together cost one needless requeue.

**What remains.** If a launcher hangs and the others lose their majority, nobody learns an outcome, and only `--time` ends the job.

**Tests.** `check_slurm.py` has `first_node_marked_down`, `shutdown_of_first_node`, `lost_majority` and `stop_with_paused_first_launcher`. They run beside the others, and took
5 to 33 s, against 49 s for the longest earlier case. The tester's scripts for the launcher that does not join, and for the returning node (2.5 minutes), pass, and are not in CI.
