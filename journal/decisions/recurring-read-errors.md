# Read errors that recur after a recovery

## The problem
`TransientReadErrors.AHostSurvivesSeveralAndTakesOverRanksAfterwards` failed once in CI, and once in about 130 runs on a loaded machine. 600 further runs under uniform load,
and 92 with random pauses of processes, did not fail. A trace of the intercepted reads showed the cause. An event takes two reads, and the test starts its next burst of errors when
the first has succeeded. A burst can thus hit the same step again after the recovery. The replay allowed one recovery for each failed step, so the job failed although every error was transient.

The wrong guess was that `apply` reads the event again, and that the burst hit that read. A test of this passed on the old code.

## Decision
The replay requests up to eight recoveries before it gives up on a step, and asks for the host's eviction in each. A bad sector on all hosts now fails the job after 1.5 s instead of 0.3 s.
The test is unchanged. A new one has a single burst of ten errors, and always fails with the old rule.

Resetting the count after any successful read was rejected: a step's first read can succeed and its second hit a bad sector. The loop's limit of ten timeouts would then end the job, with a worse message.

## A second race, in the test
The same test later failed once with "to hosts 0-1" instead of "to hosts 0, 3". It sent SIGTERM as soon as the last burst's read had begun to succeed, when the step was not yet applied.
If a recovery for that burst was still pending, the drain joined it. The host still reported a failed disk then, and rightly got no ranks. The test now waits for 200 further steps, and asserts the same.

It took pauses of single agents of up to 0.9 s to see this message again, once in 76 runs. The cause is inferred from that run's log. 198 runs with pauses of any process of up to 0.15 s passed, and so did
runs that held the last read for up to 6 s. In two more of the 76 runs, the paused host lost its ranks in a takeover, which the test's exact placement does not allow for.
