# The job did not wait for a lost host that had joined

A model tester paused a `--join` host for 1.5 s in a night with one copy. All hosts failed at once with "no host has an intact copy of partition 1". For a host with a node rank, the job waits.

The ranks wait for a file or a copy only if a host is absent. That counted idle hosts and missing node ranks, and a lost host that had joined is neither. Now every former host counts,
unless it has drained. The test is `PausedAddedHost.TheJobWaitsForItsOnlyCopy`.

The cost: after the loss of such a host, a file that no host has fails the job only after `--recover-timeout`, as it does after the loss of any other host.
