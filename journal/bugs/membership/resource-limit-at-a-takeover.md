# Partly open: one host's resource limit fails the job at a takeover

**Found by** independent model testers of the operator's tools and of the core.

**Symptom.** A spare under `ulimit -v 4000000` or `ulimit -f 1000000` joined without a warning, and all hosts exited with 1 once it got ranks.
So did all survivors of a lost host if one of them was at its `ulimit -u`.

**Cause.** A failed `connect()` or `clone` is a termination of the job, and not a condition of the host.

**Fix.** A spare's launcher first maps the shared memory of one rank, and exits with the size and the limit if it cannot.

A host can still exceed a limit with the ranks that it gets. If its agent cannot create an epoch, and ranks may move, its ranks now keep waiting, and it reports
a crash loop, so that the next recovery quarantines it. If it still has ranks after two such epochs, the error ends the job as before.

**Wrong guess.** I first reported a failed disk. `--evict-slow-hosts never` turns that eviction off, and it would have revoked the host's intact output.

**What remains.** A rank that cannot map the memory, or a host that cannot create a process or a thread, still fails the job.

**Tests.** `UnequalHost.SpareThatCannotCreateSharedMemoryIsRefused`, and `ResourceLimit.*` for `ulimit -f`. A test of the process limit, with launchers under another user ID, showed the
symptom on idle cores. It was dropped: it failed in 16 of 20 runs on overloaded cores, where `rankscan status` printed nothing. That was not traced.
