"""Checks the exit statuses and the drains of one job on named machines, with either recorder."""

import dataclasses
import math
from pathlib import Path
from typing import Any, Iterator, Optional

from check_history import LOCAL_FAILURES, Report, Violation
from history import History, Isolation
from launch import FAILED_STATUS, KILLED_STATUS, TERMINATED_STATUS, Launch, read_launches

RELEASE_TIMEOUT_NS = 15 * 10**9  # Three fifths of the default --grace-period.


@dataclasses.dataclass
class LoopEpoch:
    begin_ns: int
    first_step: int
    end_step: int  # Follows the last step that any rank applied.
    eviction_count: int
    processes: dict[int, str] = dataclasses.field(default_factory=dict)  # By rank.


class LifecycleChecker:
    """All times are Unix times."""

    def __init__(self, rank_count: int, isolations: Optional[list[Isolation]], clock_skew_ns: int) -> None:
        self._isolations = isolations
        self._clock_skew_ns = clock_skew_ns
        self._completion_times = [math.inf] * rank_count
        self._timeout_times: list[int] = []
        self._last_success_ns = 0  # The latest start of a successful call or of an applied step.
        self._epochs: dict[int, LoopEpoch] = {}

    def add_log(self, process: str, records: Iterator[dict[str, Any]]) -> Iterator[Violation]:
        epoch = None
        for record in records:
            event, rank, time_ns = record["event"], record["rank"], record["start_ns"] + record["clock_offset_ns"]
            if event == "apply" or record.get("status") == "ok":
                self._last_success_ns = max(self._last_success_ns, time_ns)
            if record.get("status") in {"timeout", *LOCAL_FAILURES}:
                self._timeout_times.append(record["end_ns"] + record["clock_offset_ns"])
            if event == "deliver":
                self.record_completion(rank, time_ns)
            elif event == "apply" and epoch:
                epoch.end_step = max(epoch.end_step, record["first_step"] + record["step_count"])
            elif event == "begin":
                first_step = record["first_step"]
                epoch = self._epochs.setdefault(record["epoch"],
                                                LoopEpoch(time_ns, first_step, first_step, record["eviction_count"]))
                if record["eviction_count"] != epoch.eviction_count:
                    yield Violation("eviction count", f"another rank counted {epoch.eviction_count}: {record}")
                if (other_process := epoch.processes.setdefault(rank, process)) != process:
                    yield Violation("one membership", f"{other_process} has the same rank and epoch: {record}")

    def count_evictions(self) -> int:
        return max((epoch.eviction_count for epoch in self._epochs.values()), default=0)

    def record_completion(self, rank: int, time_ns: int) -> None:
        self._completion_times[rank] = min(self._completion_times[rank], time_ns)

    def check_launch(self, launch: Launch) -> Iterator[Violation]:
        """Call it after all logs."""
        completion_ns = max(self._completion_times)
        if launch.exit_status == KILLED_STATUS:
            return
        if launch.exit_status == 0:
            if completion_ns > launch.end_ns + self._clock_skew_ns:
                yield Violation("exit status", f"the job was not complete: {launch}")
        elif launch.signal_ns is not None:
            yield from self._check_drain(launch, launch.signal_ns)
        elif launch.exit_status == TERMINATED_STATUS:
            if self._last_success_ns > launch.end_ns + self._clock_skew_ns:
                yield Violation("job outcome", f"the job continued after it had stopped for {launch}")
        elif not self._may_have_fault(launch.end_ns, launch.end_ns, launch.machine):
            yield Violation("job outcome", f"a launcher that was connected to a majority failed: {launch}")

    def _check_drain(self, launch: Launch, signal_ns: int) -> Iterator[Violation]:
        """A host exits with 1, and says so, if it is cut off, or if another fault delays its release for too long."""
        has_timed_out = launch.end_ns - signal_ns >= RELEASE_TIMEOUT_NS
        may_fail = self._may_have_fault(signal_ns, launch.end_ns, None if has_timed_out else launch.machine)
        if launch.must_keep_directories and not may_fail:
            yield Violation("drain", f"the job has not released a host that it could reach: {launch}")
        expected_status = FAILED_STATUS if launch.must_keep_directories else TERMINATED_STATUS
        if launch.exit_status != expected_status:
            yield Violation("drain", f"expected exit status {expected_status}: {launch}")
        if self._may_have_fault(signal_ns, launch.end_ns):
            return
        if any(signal_ns <= time_ns <= launch.end_ns for time_ns in self._timeout_times):
            yield Violation("drain", f"a call timed out during {launch}")
        count = max((count for count, epoch in self._epochs.items() if epoch.begin_ns < signal_ns), default=None)
        if count is not None and (successor := self._epochs.get(count + 1)) and \
                not self._may_have_fault(signal_ns, successor.begin_ns) and \
                successor.first_step < self._epochs[count].end_step:
            yield Violation("drain", f"steps {successor.first_step} to {self._epochs[count].end_step - 1} were "
                                     f"repeated after {launch}")

    def _may_have_fault(self, start_ns: int, end_ns: int, machine: Optional[str] = None) -> bool:
        return self._isolations is None or any(
            isolation.start_ns - self._clock_skew_ns <= end_ns and start_ns <= isolation.end_ns + self._clock_skew_ns
            and machine in (None, *isolation.machines) for isolation in self._isolations)


def check_lifecycle(directory: Path, rank_count: int, isolations: Optional[list[Isolation]],
                    clock_skew_ns: int = 0) -> Report:
    """`directory` has the logs of one job. Without `isolations`, any machine may have had a fault at any time."""
    report = Report()
    history = History(directory)
    checker = LifecycleChecker(rank_count, isolations, clock_skew_ns)
    for path in history.paths:
        report.violations.extend(checker.add_log(path.name, history.read_records(path)))
    for rank, time_ns in history.finish_times.items():
        checker.record_completion(rank, time_ns)
    report.status_counts["evictions"] += checker.count_evictions()
    launches = read_launches(directory)
    for launch in launches:
        report.status_counts[f"exit status {launch.exit_status}"] += 1
        report.violations.extend(checker.check_launch(launch))
    if {0, TERMINATED_STATUS} <= {launch.exit_status for launch in launches if launch.signal_ns is None}:
        report.violations.append(Violation("job outcome", f"{directory.name} was both complete and stopped"))
    return report
