# Repeating a replay without --resume printed three errors

The ranks found the run in the output directory. The agent printed their failed call, the launcher printed that a rank "is not restarted
because it had closed its communicator", and the command printed the ranks' error again.

On one machine the launcher now refuses the directory before it starts any rank, as it does for an export directory. With `--nodes` it cannot:
a replacement host finds the run of its own job there. An error that only the ranks can find still prints all three lines. Dropping the
first two was not attempted, because they are the only report of a failure whose rank cannot record its error.
