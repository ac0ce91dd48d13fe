# Two concurrent jobs of an MPI launcher combined their inputs

**Found by** an independent model tester of the client interfaces.

| Symptom, with status 0 | Cause | Fix |
|---|---|---|
| Two `mpirun` jobs on one host, whose wrapper exported `RANK`, `WORLD_SIZE` and their local forms, both got 1,001 instead of 2 and 2,000 | Only the variables of `torchrun` named the agent's socket, and they were unset | Each launcher that describes the same ranks adds its identity |
| Two multi-host jobs of MPICH's `mpiexec` with one key and rendezvous did the same | No variable names such a job | The identity has the `--control-port` argument of the host's proxy |

Comparing the ranks' command lines instead would refuse jobs of several programs.

**Cost and limit.** Ranks in their own PID namespace cannot read the proxy's arguments. They still need a rendezvous that no other job uses, and a job is refused if only some of its hosts are like that.

**Tests.** `ForeignJob.HasTheIdentitiesOfTheLauncherWhosePlacementAWrapperHasExported` and `ForeignLauncher.HostsOfTwoMpichJobsDoNotFormOneJob`.

## A wrapper that closes `PMI_FD`

An independent model tester of that fix got 1,001 again when Python's `subprocess.run` started the ranks. It closes `PMI_FD`, and the rank's parent is then no proxy. The rank now searches its ancestors
for the proxy. A rank that cannot see it from its PID namespace, and whose exported variables have no `MASTER_PORT`, now needs a rendezvous like one without such variables.
`ForeignLauncher.WrappedRanksOfTwoMpichJobsDoNotFormOneJob` shows the first case.
