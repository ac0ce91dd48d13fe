# A restarted rank joined the loop of a later connection

## How it showed
An independent model tester of recorded histories called `connect()` and ran one step loop for each of two days, and killed a rank on
day 2. Its new process folded the input of day 1 into the others' day 2. They returned a carry of 5,202 instead of 6,000, and every
launcher exited with status 0.

## Cause and fix
The result log belonged to the communicator, so on day 2 it was empty on all ranks, and all seemed to be in the first loop.

Under the launcher, the log of the job's communicators now belongs to the process. The restarted rank gets the result of day 1, closes
its communicator and connects again, which costs the others one more recovery. It then joins day 2, and the carry is 6,000. Under
another launcher each `connect()` has its own agents, so different ones never pair, and several may be open at once.

| Considered, and not built | Why not |
|---|---|
| Count connections in the agent, and fail the job if the counts differ | Fails a restarted program that omits the finished days, or one that connects again after a failure |
| Compare the signature of step 0 at every entry | Only refuses, and misses loops with `on_start` or with equal first inputs |
| Drop the log with a communicator that has failed | A retry of day 2 on a new connection would pair with day 1 again |

## Cost
The rules for several loops on one communicator now hold across connections. If a program repeats a loop that has returned, with
the same arguments on a new connection, a restart fails with `kInvalidArgument`. The limit on the size of the log covers all connections.

## Test
`LoopSequence.ARestartedRankGetsTheResultsOfLoopsOnEarlierConnections` fails without the fix.
`ARestartedRankMayOmitTheConnectionsOfFinishedLoops` passes either way.
