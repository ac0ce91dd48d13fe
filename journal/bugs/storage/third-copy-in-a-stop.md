# A test assumed that no directory has all output

**Symptom.** `ReplayOutputOnHosts.ARunOnLocalDisksResumesOnFewerHostsAndWithAnotherRankCount` failed once in CI. After SIGTERM to three launchers, it expected host 0's directory alone
to lack a part, but `records --check` verified all saved records from it.

**Cause,** from reading the code. SIGTERM first starts a drain. A host that saves before it has learned of the stop counts as leaving, and its output gets a further copy on a host that stays.
That costs a needless copy, and is safe.

**Fix.** The test reads host 0's directory without its replicas, and requires the name of the missing part and status 1, as it did before there were replicas.
