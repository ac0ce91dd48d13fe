# Partly open: one host's resource limit fails the job at a takeover

**Found by** independent model testers of the operator's tools and of the core.

**Symptom.** A spare under `ulimit -v 4000000` or `ulimit -f 1000000` joined without a warning, and all hosts exited with 1 once it got ranks.
So did all survivors of a lost host if one of them was at its `ulimit -u`.

**Cause.** A failed `connect()` or `clone` is a termination of the job, and not a condition of the host.

**Fix.** A spare's launcher first maps the shared memory of one rank, and exits with the size and the limit if it cannot.

**What remains.** A host can still exceed a limit with the ranks that it gets. No check at the start decides that, because their number is unknown,
and other processes count towards `ulimit -u`. No fix was tried. It needs a new cause of eviction, which a rank that cannot create a thread must report too.

**Tests.** `UnequalHost.SpareThatCannotCreateSharedMemoryIsRefused`, and `KnownIssueResourceLimit.*` for `ulimit -f`. A test of the process limit, with launchers under another user ID, showed the
symptom on idle cores. It was dropped: it failed in 16 of 20 runs on overloaded cores, where `rankscan status` printed nothing. That was not traced.
