# The Kubernetes and systemd recipes gave up on faults that the replay survives

An independent model reviewer found both from the schedulers' documentation. Neither scheduler can run here, so the changes follow that documentation
and have no test.

**Kubernetes.** An indexed Job needs status 0 from each index, and a pod that is replaced after the replay has ended never gets it. Status 0 on any
host means that the replay is complete, so `successPolicy` now needs one pod. Evictions and status 143 no longer count as failures, and a usage error
fails the Job at once. `backoffLimit` was 32 for 64 pods, so one failure of the whole replay exhausted it; it is 320. I first used `backoffLimitPerIndex`,
and dropped it: a failed index fails the Job once all indexes have ended, which could race with the success policy. The late pod itself still exits with 1.

**systemd.** With the default `OOMPolicy=stop`, one rank that the kernel kills stops the unit. It is now `continue`.

**Slurm.** The report that the task's shell discards SIGTERM was already fixed, and `SlurmRecipe.SavesACheckpointAndFailsIfOnlyTheTaskGetsSigterm` covers it.
Its script contains a copy of the old recipe, and so shows nothing about the present one.
