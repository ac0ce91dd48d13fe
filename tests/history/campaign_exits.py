"""Checks the exit status, the last line and the exit time of each launcher of a campaign's job.

The rules are those of "Exit statuses" in docs/guides/cluster.md.
"""

import dataclasses
import math
import signal
import time
from typing import Optional

from job import Job
from launch import FAILED_STATUS, KILLED_STATUS, TERMINATED_STATUS

RENDEZVOUS_MACHINES = (0, 1, 2)
RECOVER_TIMEOUT_S = 300  # The default of --recover-timeout.
EXIT_TIMEOUT_S = 40
MAX_CONTACT_DELAY_S = 1  # From the start of a launcher, or the repair of its links, until it has found a running job.
MAX_COMPLETION_S = 6  # From a job's declaration that it is complete until its first launcher has exited.
EVENT_PREFIX = "== "  # Of the campaign's own lines in a launcher's log.
LATE_HOST_LINE = "error: the job is complete, but it ended before this host had joined it"
LOST_FILES_LINE = "lacks the files that this host had at the job's end; run the job with --resume to restore them"
UNKNOWN_OUTCOME_LINE = "waited 5min (--recover-timeout)"
DRAIN_LINE = "has drained, and has left the job"
STOP_LINE = "the job was stopped before it was complete"


@dataclasses.dataclass
class LauncherRun:
    """All times are monotonic."""

    machine: int
    job: Job
    start_time: float = dataclasses.field(default_factory=time.monotonic)
    exit_time: float = math.inf
    heal_time: float = -math.inf  # The end of the latest partition that has cut it off.
    last_line: str = ""
    has_other_disk: bool = False  # The campaign has erased or replaced the machine's disk before the start.
    was_killed: bool = False
    was_terminated: bool = False

    def record_exit(self, _exit_status: int) -> None:
        """The machine's next launcher appends to the same log."""
        self.exit_time = time.monotonic()
        lines = [line for line in self.job.read_standard_error().splitlines() if not line.startswith(EVENT_PREFIX)]
        self.last_line = lines[-1] if lines else ""

    def get_status(self) -> Optional[int]:
        return self.job.wait_for_exit(0)


def was_unreachable(run: LauncherRun, successes: list[LauncherRun]) -> bool:
    """No host that it could have asked for the outcome has run for MAX_CONTACT_DELAY_S while it could reach them."""
    return (all(other.exit_time < run.heal_time + MAX_CONTACT_DELAY_S for other in successes)
            or all(other.exit_time < run.start_time + MAX_CONTACT_DELAY_S
                   for other in successes if other.machine in RENDEZVOUS_MACHINES))


def is_exit_expected(run: LauncherRun, successes: list[LauncherRun], has_stop: bool) -> bool:
    status, last_line = run.get_status(), run.last_line
    end_time = min((other.exit_time for other in successes), default=math.inf)
    if status == KILLED_STATUS:
        return run.was_killed
    if status == -signal.SIGTERM:  # It can precede the launcher's handler.
        return run.was_terminated
    if status == FAILED_STATUS and UNKNOWN_OUTCOME_LINE in last_line:
        return bool(successes) and was_unreachable(run, successes)
    if run.exit_time > max(end_time, run.start_time) + EXIT_TIMEOUT_S:
        return False
    if status == FAILED_STATUS and last_line.endswith(LOST_FILES_LINE):
        return run.has_other_disk and run.start_time > end_time - MAX_COMPLETION_S
    if status == FAILED_STATUS:
        return last_line.endswith(LATE_HOST_LINE) and max(run.start_time, run.heal_time) > end_time - MAX_COMPLETION_S
    if status == TERMINATED_STATUS:
        return (run.was_terminated and last_line.endswith(DRAIN_LINE)) or (has_stop and last_line.endswith(STOP_LINE))
    return status == 0 and "error: " not in last_line


def check_exits(runs: list[LauncherRun], has_stop_request: bool) -> list[str]:
    """Returns the violations. No fault of the campaign lasts into a drain, so the job must release each such host."""
    for run in runs:
        run.job.join_watcher()
    successes = [run for run in runs if run.get_status() == 0]
    has_stop = has_stop_request or any(run.was_terminated for run in runs)
    return [f"machine {run.machine} has the status {run.get_status()} after {run.exit_time - run.start_time:.1f} s, "
            f"and the last line '{run.last_line}'"
            for run in runs if not is_exit_expected(run, successes, has_stop)]
