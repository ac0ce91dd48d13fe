# Faults that reached a replay late, or only in part

**Found by** pausing the test's own process at random, for up to 1 s, while its job ran on. 15 of 260 runs failed. With the fixes below and pauses of up to 0.3 s, none of 265 did.

| Race | Effect | Fix |
|---|---|---|
| Finding a rank read the status of every process of the machine | A fault was late by a time that grew with other tests' processes, and could miss the job | Only the job's own lists of children are read |
| A test killed a launcher and presumed its ranks dead. They run until their agent has noticed | In `ReplacementStepCount` the old rank completed the job, and the replacement had no result: 15 of 77 runs beside busy processes. Other tests removed a directory that a rank could still write | `kill_process_tree` stops and kills all processes of the host, and waits for their exit |
| `NightFault` paused a host that had already committed its export | The others repeated the export, and the test also read the paused host's files, which the manual says to ignore | It skips that host unless it has the final marker. All other hosts must now have equal markers |
| A test looked for the last launcher after it had sent SIGTERM to the others | That launcher had exited | All are found first |
| `SurvivesKilledRanksWithoutOutput` killed ranks after fixed sleeps | Under ASan and load all three kills preceded the first epoch, so the job counted no recovery | It first waits until the rank has mapped that epoch |
| A test replaced a directory by a file in two steps, while ranks stored copies in it | Not observed | One atomic exchange |

The first guess for `ReplacementStepCount` was that its replacement joined as a spare too late. It was never a spare: its job has `--takeover-after never`.

## Idle cores and a slow disk
Load hides another race, because it slows the job more than the test. On idle cores, three hosts run 6,000 steps in lockstep in 0.14 s, and checkpoints do not pause the steps.
A test that waits for the first checkpoint could thus inject its fault after the last step. With a preloaded library that delays each `fsync` by up to 0.2 s, 6 of 52 fault tests failed so.

More steps would have moved the risk to loaded cores, where the same tests were already near their timeouts. So `--link-delay` now also works with `--nodes`, and these jobs have a delay with which their steps
take at least 3 s on any machine. Those that had many steps only to last long now have fewer.

That is a margin, and no guarantee. Holding the steps until the fault was rejected, because a checkpoint completes only while the ranks make calls. Slowing one host would get it evicted.

`AJobWhoseOnlyAgentWasKilledContinuesInItsOwnDirectory` has one host, so its writes are throttled instead. That alone still failed 4 of 4 runs with delays of up to 1 s, presumably because the first checkpoint is
published behind the queued writes. The test now also kills the agent without a checkpoint, once a fifth of a part file exists.
