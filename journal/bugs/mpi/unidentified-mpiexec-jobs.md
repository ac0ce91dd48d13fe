# Jobs of mpiexec were merged, or split into jobs of one rank

**Found by** an independent model tester of the clients. Both bugs gave status 0 without a fault.

## Two jobs combined their inputs
MPICH's launcher has no variable that names a job, so the ranks of a host meet at a socket that is named after the process ID of their proxy. That ID is 0 for a rank in a PID namespace of
its own. Two such jobs on one host thus had one name, and all four ranks got the total 1,001 instead of 2 and 2,000.

The name now includes the PID namespace, because two containers can also have equal IDs. If the ID is 0, `connect()` uses `RANKSCAN_RENDEZVOUS` as the name, and fails without it. The tester's script
expects such jobs to succeed unchanged, so it still exits with 1; only the PMI protocol itself could name the job, and a rank's own MPI may be using that connection.

My first version preferred the rendezvous whenever it was set. That would have merged the jobs of a user who exports the variable once, which the proxy had kept apart.

## Each process was a job of one rank
Under `mpiexec -pmi-port` there is no `PMI_RANK` or `PMI_SIZE`, so no launcher was recognised, and each process got the identity as its prefix. The size is in no variable, so `connect()` now fails. It does
the same for other launchers that show only `PMI_SIZE` above 1 or `PMIX_RANK` above 0.

## Tests
`ForeignLauncher.MpichRanksThatCannotSeeTheirProxyNeedARendezvousToNameTheJob`, `ForeignLauncher.MpichWithAPortDoesNotStartJobsOfOneRank` and `ForeignJob.RankOfAnUnsupportedLauncherIsNoJobOfOneRank`
fail without the fixes.
