# Two MPICH jobs combined their inputs if no rank could find its proxy

**Found by** an independent model tester of [the search for the proxy](two-jobs-of-an-mpi-launcher.md).

**Symptom.** A wrapper exported `RANK` without `MASTER_PORT`, closed `PMI_FD`, and started the rank in a PID namespace or with `setsid -f`. Two concurrent jobs both got 1,001 and exited with 0.

**Cause.** A rank that found no proxy omitted it from the job's identity. Without exported variables it used its parent, which all detached processes share.

**Fix.** Such a rank requires `RANKSCAN_RENDEZVOUS`, unless the exported variables include `MASTER_PORT`.

**Cost.** A single such job is refused too, because it cannot know that it is alone.

**Test.** `ForeignLauncher.DetachedRanksOfMpichNeedARendezvous`.
