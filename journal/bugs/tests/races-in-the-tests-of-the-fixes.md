# Races and blind spots in the tests of the fixes after 0.4.0

**Found by** a model reviewer, by reading and by repetition: 8 to 25 tests at once on four cores of a loaded machine. The runs had
no delay, each `fsync` delayed by up to 60 or 150 ms, the test's own process paused for up to 1.5 s, or ASan. For the delays
`rankscan` was linked dynamically, so that a preloaded library applied. Of about 5,000 runs, five failed for the first cause below and one for the second.

| Test | Cause | Fix |
|---|---|---|
| `ClusterFinishedLoop.ARebootOfBothHostsOfACopySetFailsTheJob`, `KnownIssueReturnedHost.OutputSurvivesARebootOfAllItsHosts` | The new ranks of the first rebooted host exit with 1, and the failed job could end before the second reboot. They failed 5 of 36 runs, among them all 4 under ASan | Those ranks wait for a signal. All 75 runs then passed, 25 of them under ASan. `JobStatus.PrintsTheAgreedFailureOnce...` covers the message for which the exit had been allowed |
| `NightWithOtherInput.*/Late` | Host 1 could write its books before the late host had arrived, and the test requires that no host has any | Its closing file is a FIFO too, so only the late host's books are checked in these cases |
| `NightWithLateHost.*` | A host that must stay a spare started while the others could still be converting or running steps. Not observed | It starts once host 1 has written its books |
| `ClusterDrain.AHostThatStopsAloneDoesNotStopTheRunningEpoch` | It healed the links after 6 s, and requires status 1, which needs the host's timeout of 5 s to expire first. Not observed | It waits until that host's state is `ending` |
| `c_api.task_disk_error`, and any C test whose ranks may restart | A failed `CHECK` exits without closing, so the job restarted that rank and could succeed | The text of a failed `CHECK` fails every test of the bindings. An injected failure confirmed it. Python and C++ ranks close on an exception and are not restarted, and a failed GoogleTest assertion was already searched for |
| The history checker and the night campaign | They required 143 from every drain. A drain beside another fault can now end with 1. The scenarios in CI never overlap the two | Status 1 needs the launcher's message to keep its directories and another fault: an overlapping one in the checker, an earlier one in the campaign. Status 143 with that message is a violation. The campaign restarts such a host |

## Wrong guesses
`DataSetCopies.AReaderReplacesTheDamagedCopyThatItMeets` seemed to show a race between a repair and the next placement. The log of its failure
has no warning from the job, so no rank had met the damage. That version damaged only the middle piece of each fragment, which host 0 read only if it got
that partition's task. Since 67fb874a it damages every piece, and it passed all of 366 runs.

Six further runs ended without a result in the same second, while they were paused and the shell that had started the repetition exited. They are not counted as failures.

## What remains
The early cases of `NightWithOtherInput` and `DrainJob.AHostHandsOverASetThatIsStillBeingOpened` presume that launchers which start together are less than their
`--start-timeout` of 1 s apart. No run failed for that.
