"""The lifecycle checker accepts a job with a drain, and rejects each corrupted copy of it for the right reason."""

import dataclasses
import json
from pathlib import Path
from typing import Any, Callable, Optional

import pytest

from check_lifecycle import RELEASE_TIMEOUT_NS, check_lifecycle
from history import Isolation
from launch import KILLED_STATUS, TERMINATED_STATUS, Launch
from test_check_history import Logs, write_logs


@dataclasses.dataclass
class Run:
    logs: Logs
    launches: dict[str, dict[str, Any]]  # By machine.


def make_log(rank: int, *epochs: tuple[int, int, int]) -> list[dict[str, Any]]:
    """Each epoch is its recovery count, its first step and its start time. It applies 10 steps."""
    log: list[dict[str, Any]] = [{"event": "start", "rank": rank, "clock_offset_ns": 0}]
    for epoch, first_step, start_ns in epochs:
        log.append({"event": "begin", "epoch": epoch, "first_step": first_step, "eviction_count": 0,
                    "start_ns": start_ns})
        log.append({"event": "apply", "first_step": first_step, "step_count": 10, "start_ns": start_ns + 1})
    return log


@pytest.fixture(name="run")
def make_run() -> Run:
    """Machine "drained" gets SIGTERM at time 20, and its rank moves to "survivor". The job is complete at time 50."""
    finish = {"event": "finish", "start_ns": 50}
    logs = {"rank-0-1.jsonl": [*make_log(0, (0, 0, 10), (1, 10, 30)), finish],
            "rank-1-1.jsonl": make_log(1, (0, 0, 10)),
            "rank-1-2.jsonl": [*make_log(1, (1, 10, 30)), finish]}
    launches = [Launch("survivor", 1, None, 60, 0), Launch("drained", 1, 20, 28, TERMINATED_STATUS),
                Launch("spare", 1, None, 60, 0), Launch("killed", 1, None, 5, KILLED_STATUS)]
    return Run(logs, {launch.machine: dataclasses.asdict(launch) for launch in launches})


def list_violated_promises(run: Run, directory: Path, isolations: Optional[list[Isolation]]) -> set[str]:
    write_logs(run.logs, directory)
    for machine, launch in run.launches.items():
        (directory / f"launch-{machine}.json").write_text(json.dumps(launch))
    return {violation.promise for violation in check_lifecycle(directory, 2, isolations).violations}


DEFECTS: dict[str, tuple[str, Callable[[Run], object]]] = {
    "spare exits early": ("exit status", lambda run: run.launches["spare"].update(end_ns=49)),
    "unfinished rank": ("exit status", lambda run: run.logs["rank-1-2.jsonl"].pop()),
    "spare fails": ("job outcome", lambda run: run.launches["spare"].update(exit_status=1)),
    "two outcomes": ("job outcome", lambda run: run.launches["spare"].update(exit_status=TERMINATED_STATUS)),
    "drain without a signal": ("job outcome", lambda run: run.launches["drained"].update(signal_ns=None)),
    "drain fails": ("drain", lambda run: run.launches["drained"].update(exit_status=1)),
    "no release": ("drain", lambda run: run.launches["drained"].update(exit_status=1, must_keep_directories=True)),
    "repeated step": ("drain", lambda run: run.logs["rank-1-1.jsonl"][-1].update(step_count=11)),
    "timeout in a drain": ("drain", lambda run: run.logs["rank-1-1.jsonl"].append(
        {"event": "call", "status": "timeout", "start_ns": 15, "end_ns": 25})),
    "other eviction count": ("eviction count", lambda run: run.logs["rank-1-2.jsonl"][1].update(eviction_count=1)),
    "two sides": ("one membership", lambda run: run.logs.update({"rank-1-3.jsonl": make_log(1, (1, 10, 30))})),
}


def test_correct_job_is_accepted(run: Run, tmp_path: Path) -> None:
    assert list_violated_promises(run, tmp_path, []) == set()


@pytest.mark.parametrize("defect", DEFECTS)
def test_defect_is_reported(run: Run, defect: str, tmp_path: Path) -> None:
    promise, corrupt_run = DEFECTS[defect]
    corrupt_run(run)
    assert list_violated_promises(run, tmp_path, []) == {promise}


@pytest.mark.parametrize("machine, expected", [("spare", set()), ("survivor", {"job outcome"})])
def test_only_an_isolated_launcher_may_fail(run: Run, machine: str, expected: set[str], tmp_path: Path) -> None:
    run.launches["spare"].update(exit_status=1)
    assert list_violated_promises(run, tmp_path, [Isolation("partition", 40, 70, [machine])]) == expected


@pytest.mark.parametrize("exit_status", [1, 2, TERMINATED_STATUS])
@pytest.mark.parametrize("must_keep_directories", [False, True])
def test_a_drain_in_a_partition_has_the_status_of_its_message(run: Run, exit_status: int, must_keep_directories: bool,
                                                              tmp_path: Path) -> None:
    run.launches["drained"].update(exit_status=exit_status, must_keep_directories=must_keep_directories)
    is_valid = (exit_status, must_keep_directories) in ((1, True), (TERMINATED_STATUS, False))
    promises = list_violated_promises(run, tmp_path, [Isolation("partition", 15, 25, ["drained"])])
    assert promises == (set() if is_valid else {"drain"})


@pytest.mark.parametrize("duration_ns, expected", [(RELEASE_TIMEOUT_NS - 1, {"drain"}), (RELEASE_TIMEOUT_NS, set())])
def test_a_fault_of_another_host_explains_only_a_drain_that_has_timed_out(run: Run, duration_ns: int,
                                                                          expected: set[str], tmp_path: Path) -> None:
    run.launches["drained"].update(exit_status=1, must_keep_directories=True, end_ns=20 + duration_ns)
    assert list_violated_promises(run, tmp_path, [Isolation("partition", 15, 25, ["killed"])]) == expected
