# Containers and schedulers

## CPU quotas

It was suspected that ranks spin away a container's quota. They do. A lockstep replay of 500 steps ran in a control group
with a quota of 2 cores, on a loaded machine of 32, in three alternating runs:

| Ranks | Planning for the affinity mask | Planning for the quota, unbound |
|---|---|---|
| 64 | over 12 s, over 12 s, 11.3 s | 1.03, 0.93, 0.82 s |
| 8 (3,000 steps) | 0.67, 0.71, 0.67 s | 0.71, 0.68, 0.70 s |

With 64 ranks, each of 32 bound lanes believed that it had a core of its own. Binding to two cores instead was not built:
every container on a node would choose the same two.

Jobs with `--cores` had that very fault on one machine. They now claim cores through the names of abstract sockets, which
end with their process. Lock files would need a directory that all users share, and choosing by load fails for two jobs
that start together.

## Heterogeneous Slurm jobs

The reported cause was that the sorted node list does not begin with rank 0's node. Making the list's first node the
rendezvous host passed the test with variables, and still hung on a real Slurm 22.05. There `SLURM_STEP_TASKS_PER_NODE`
follows the sorted list, while `SLURM_NODEID` follows the ranks, so each agent expected the other's rank count. The count
now comes from `SLURM_GTIDS`.

## A restart right after a killed job

An agent under another launcher lingered for at least 5 s, to answer hosts that had missed its last message. It kept the
ports, and told the next job's agents that the job had failed. Retrying the bind would fix only the first. A rank that ends
normally waits for its agent, so if all ranks are gone they were killed, and the agent now exits within half a second.

## The batch script

`srun` exits with its worst task's status, so the first script would have reported a night as failed although the survivors
had finished it. The script now succeeds if any host does.
