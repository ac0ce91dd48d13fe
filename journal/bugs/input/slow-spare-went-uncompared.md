# A slow host without ranks went uncompared

**Found** by reading the promise against [an earlier fix](../membership/idle-hosts-failed-or-hung-the-job.md). A spare that read slowly had delayed a night without a message, so that fix named the
spare and ended the wait after `--recover-timeout`. A differing copy on such a host then gave status 0 and a warning. That narrowed the promise that only a host which never answers goes uncompared.

**Fix.** The wait has no timeout of its own. It is bounded by the host's progress: a read that blocks for `--io-timeout`, silence and a crash loop each end it. The warning repeats after 5, 10, 20 s and so on,
and says how to continue without the host.

**Tests.** `SlowIdleHost.*` replace the test that asserted the timeout. The first fails without the fix.

**Cost.** A spare that reads at 600 KB/s delays the job until it has read its copies, or until the operator ends it.

**What no fix can cover.** A copy that no process can read, and that of a host which sends nothing, cannot be told from an equal one. Failing the job for them would make each lost disk fatal.
No event comes from such a copy.
