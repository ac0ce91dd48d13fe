# Metrics of a restarted agent and of a spare

Independent model testers of the operator's tools found both.

**Counters.** A restarted agent served `rankscan_calls_total` as 0, then as the calls of its own epoch, and only then with the earlier epochs that a
neighbor had told it. Prometheus takes a decrease for a reset, and counted the history again: `increase()` was 228,390 for at most 126,700 calls. Each
counter is now absent until its value is known. It was then 119,104 for at most 136,380, and 121,566 for at most 135,398. If no neighbor has a count after 10 s,
all have restarted, and the counter really begins again. The tester's script needs a sample in every scrape, so I let it skip absent ones.
Tests: `JobReport.HasNoCounterUntilItsValueIsKnown`, `JobStatus.ARestartedAgentKnowsTheCallCountOnlyAfterANeighborHasSentIt`.

**`rankscan_running`** was the host's phase, so it was 0 on a spare or a draining host of a healthy job. It now follows the job's epoch. My first version asked
on a spare whether its membership had an epoch and no host was waiting. That stayed 0: the membership that admits a spare has no epoch of its own, and a spare
always waits. A spare therefore reports 1 from the job's first epoch to its end, also in a recovery. Test: `RunningJob.ASpareReportsThatTheJobRuns`.
