# A launcher waited without a limit for its closing file

**Found by** an independent model tester of the operator's tools.

**Symptom.** A host's disk was frozen, and the job evicted that host and completed. Its launcher then blocked in the write of `--closing`, without a message. A disk that was frozen
before the start blocked the check of that path.

**Cause.** Only the ranks' write had a deadline.

**Fix.** The launcher first creates a file there in a child process, as it does in the state directory, because a process with a thread that waits for a frozen disk cannot exit. It then
reads and writes on a thread. Each of these has `--io-timeout`. If the disk freezes between the two, the launcher prints the error, but the kernel delays its exit.

**Test.** `LocalDisks.AHostWithoutRanksWhoseClosingFileBlocksFailsAlone`.

**Cost.** Up to three short child processes for a launcher with `--closing`. A pipe of a host without ranks must now be read within `--io-timeout`, like that of any other host.
