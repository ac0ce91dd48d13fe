# EIO on one host's trade file failed all hosts

An independent model tester of the operator's tools shut down the file system with one host's output and its copy of a binary trade file.
All hosts failed. With shards, the same fault only evicted that host.

## The cause

The read failed before any write did. An exception of `fold` or `apply` is the step's permanent error, and only the shard reader handled
a read error.

## The fix

`InputFailureHandler` treats EIO, EUCLEAN and EBADMSG like a failure of the output disk: it signals the failed disk and requests a recovery.
A rank that outlives that recovery could not move, and fails the job with the error. It covers a rank's opening of the input, the steps
and `--verify`. A corrupt or replaced file still stops the replay.

The first version relied on the recovery's message to name the file. Its test showed that the hosts printed only "rank 0 called recover()",
so the rank now prints the error itself.

**Cost.** If all hosts share one unreadable file, some can be evicted before the job fails.

## Tests

`LocalDisks.AHostThatCannotReadItsTradeFileIsEvicted`. `LocalDisks.AJobStopsIfNoHostCanReadTheTradeFile` checks that the recoveries end.
