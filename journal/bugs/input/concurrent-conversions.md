# A failed conversion deleted the shards of another

An independent model tester of the operator's tools paused one `convert` between its check for an empty directory and the creation
of the marker file `incomplete`. A second one ran to its end and exited with 0. The first then failed, and its clean-up removed every shard.

The marker is a lock, but the check was made outside it. It is now repeated under the lock. Reading the code showed a second window:
the marker was removed before the manifest was written, and in no fixed order during a clean-up, so a failing conversion could still
remove files while another held the lock. The marker now goes last in both cases. A conversion that is killed just after its manifest
leaves the marker in a complete directory, where nothing reads it.

Test: `Destination.AConversionThatLosesARaceKeepsTheShardsOfTheOther`, which holds the marker's `openat` with seccomp. The second window has no test.
