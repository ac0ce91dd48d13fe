# Three ordinary faults defeated the Slurm and systemd recipes

**Found by** a model tester who ran the recipes on a private Slurm cluster and on user instances of systemd.

| Trigger | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| A node fails before its task starts, and is not yet marked down | The job failed, without a requeue | `--no-kill` does not cover the launch | The script counts the launchers that have started, and requeues if one is missing, for up to 10 restarts | `check_slurm.py node_lost_before_launch` |
| One launcher stays paused | A complete night held its nodes, and ended as TIMEOUT | The script judged the result only when `srun` had ended | After any status 0, it ends once the output has paused for 20 s | `check_slurm.py paused_launcher` |
| Invalid input, and then its correction | `systemctl start` was refused for an hour | Five restarts had used up `StartLimitBurst` | The recipe starts a night with `reset-failed` | None in the repository; the tester's script passes with that command |

`srun --wait` would also count from a launcher that has failed, and so end the survivors. The unit cannot tell invalid input from a transient
failure, because both have status 1, so it still converts such a night five times.
