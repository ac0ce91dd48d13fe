"""Runs the recorder under faults, and checks its history."""

import json
import time
from pathlib import Path

from check_history import Report, Violation, check_history
from faults import FaultInjector
from job import Job, wait_until
from scenarios import Scenario

PROGRESS_TIMEOUT_S = 30
MAX_BURST_GAP_S = 0.03
TAIL_BYTES = 8192


def has_succeeded_since(path: Path, time_ns: int) -> bool:
    """Tells whether the last line of the log at `path` is a success or a step that started after `time_ns`."""
    with path.open("rb") as log:
        log.seek(max(0, path.stat().st_size - TAIL_BYTES))
        lines = log.read().split(b"\n")[1:-1]
    record = json.loads(lines[-1]) if lines else {}
    is_success = record.get("status") == "ok" or record.get("event") in ("apply", "saved")
    return is_success and int(record["start_ns"]) > time_ns


def find_latest_logs(directory: Path) -> list[Path]:
    """Returns the log of each rank's latest process."""
    return list({path.name.split("-")[1]: path for path in sorted(directory.glob("rank-*"))}.values())


def have_all_succeeded_since(directory: Path, rank_count: int, time_ns: int) -> bool:
    paths = find_latest_logs(directory)
    return len(paths) == rank_count and all(has_succeeded_since(path, time_ns) for path in paths)


def wait_for_progress(job: Job, directory: Path, rank_count: int, continues_processes: bool = True) -> bool:
    """Waits until every rank has completed a new call."""
    start_ns = time.monotonic_ns()

    def has_progressed() -> bool:
        if continues_processes:
            job.continue_processes()  # A leader can stop itself after its burst has ended.
        return have_all_succeeded_since(directory, rank_count, start_ns)

    return wait_until(lambda: not job.is_running() or has_progressed(), PROGRESS_TIMEOUT_S) and job.is_running()


def run_until_stopped(program: list[str], scenario: Scenario, injector: FaultInjector, fault_count: int,
                      binary_directory: Path, directory: Path) -> list[Violation]:
    """`program` writes its logs to `directory`, and finishes once the file "stop" exists there."""
    command = [str(binary_directory / "rankscan"), "run", *scenario.get_launch_options(), "--", *program]
    with Job(command, directory) as job:
        while (is_progressing := wait_for_progress(job, directory, scenario.rank_count,
                                                   scenario.continues_processes)) and \
                injector.counts.total() < fault_count:
            time.sleep(injector.random.uniform(0, MAX_BURST_GAP_S))
            # One agent of several must keep the recovery count, because it identifies the epochs in the logs.
            injector.inject_burst(job, max(1, scenario.host_count - 1), scenario.continues_processes)
        (directory / "stop").touch()
        exit_status = job.wait_for_exit(PROGRESS_TIMEOUT_S if is_progressing else 0)
    if exit_status != 0 or not is_progressing:
        return [Violation("progress", f"the job stalled or failed; exit status {exit_status}")]
    return []


def run_recorder(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
                 directory: Path) -> Report:
    violations = run_until_stopped([str(binary_directory / "history_recorder"), str(directory)], scenario, injector,
                                   fault_count, binary_directory, directory)
    report = check_history(directory, scenario.rank_count, scenario.timeout_ms * 10**6, scenario.allowed_failures)
    report.violations += violations
    return report
