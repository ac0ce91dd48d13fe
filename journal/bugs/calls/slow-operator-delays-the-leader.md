# A slow operator kept a lane's leader long after the timeout

**Found by** an independent model tester of the core.

**Symptom.** With 64 ranks on 2 cores and 200 ms for each application, rank 1 got the timeout after 1.45 s, and rank 0 after 12.2 s.

**Cause.** `LaneExecutor::advance` ran the applications of all the lane's ranks without reading the decision.

**Fix.** Before each application, the executor yields if a decision exists and the execution is unprepared and above the commit index. Such an
execution cannot succeed. A pipeline under `--agreement none` can, so it continues. Tiled batches are not interrupted either.

**Cost.** One relaxed load of the lane's state for each application. It was not measured.

**Test.** `SlowOperator.LeaderStopsItsApplicationsAtTheTimeout`.
