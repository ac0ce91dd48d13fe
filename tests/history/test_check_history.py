"""The checker accepts a real history, and rejects each corrupted copy of it for the right reason."""

import copy
import json
import os
import signal
from pathlib import Path
from typing import Any, Callable

import pytest

from check_history import LOCAL_FAILURES, check_history
from history import Isolation
from job import Job, wait_until
from recorder_run import wait_for_progress

Record = dict[str, Any]
Logs = dict[str, list[Record]]

RANK_COUNT = 3
TIMEOUT_NS = 60 * 10**9
# Enough for two periods of the recorder's cases.
LEAST_LINE_COUNT = 1300


@pytest.fixture(scope="module")
def recorded_logs(tmp_path_factory: pytest.TempPathFactory) -> Logs:
    """The history of a job in which one rank was killed."""
    binary_directory = Path(os.environ["RANKSCAN_BINARY_DIRECTORY"])
    directory = tmp_path_factory.mktemp("history")
    with Job([str(binary_directory / "rankscan"), "run", "-n", str(RANK_COUNT), "--timeout", f"{TIMEOUT_NS}ns",
              "--max-restarts", "1", "--", str(binary_directory / "history_recorder"), str(directory)],
             directory) as job:
        assert wait_for_progress(job, directory, RANK_COUNT)
        assert wait_until(lambda: next(directory.glob("rank-0-*")).read_text().count("\n") > LEAST_LINE_COUNT, 60)
        assert job.list_ranks()[0].send_signal(signal.SIGKILL)
        assert wait_until(lambda: len(list(directory.glob("rank-*"))) > RANK_COUNT, 60)
        (directory / "stop").touch()
        assert job.wait_for_exit(60) == 0
    return read_logs(directory)


def read_logs(directory: Path) -> Logs:
    return {path.name: [json.loads(line) for line in path.read_text().split("\n")[:-1]]
            for path in sorted(directory.glob("rank-*"))}


def find_call(logs: Logs, **fields: object) -> Record:
    return next(record for records in logs.values() for record in records if fields.items() <= record.items())


def find_total(logs: Logs, arithmetic: str) -> list[int]:
    total: list[int] = find_call(logs, status="ok", collective="all-reduce", arithmetic=arithmetic)["outputs"][1]
    return total


def flip_bit(words: list[int], index: int, bit: int = 0) -> None:
    words[index] ^= 1 << bit


def write_logs(logs: Logs, directory: Path) -> None:
    for name, records in logs.items():
        (directory / name).write_text("".join(json.dumps(record) + "\n" for record in records))


def list_violated_promises(logs: Logs, directory: Path, **options: Any) -> set[str]:
    write_logs(logs, directory)
    return {violation.promise for violation in check_history(directory, RANK_COUNT, TIMEOUT_NS, **options).violations}


def corrupt_provisional_value(logs: Logs) -> None:
    call = next(record for records in logs.values() for record in records
                if record.get("arithmetic") == "exact" and record.get("provisional", [None])[0])
    flip_bit(call["provisional"][0], 0)


def append_success_after_failure(logs: Logs) -> None:
    failure = find_call(logs, status="rank-failed")
    records = next(records for records in logs.values() if any(record is failure for record in records))
    index = max(index for index, record in enumerate(records) if record.get("epoch") == failure["epoch"])
    success = find_call(logs, status="ok", collective="barrier") | {"sequence": records[index]["sequence"] + 100}
    records.insert(index + 1, success)


def fail_one_call_of_a_group(logs: Logs) -> None:
    """All ranks still agree on each call."""
    for records in logs.values():
        for record in records:
            if record.get("group_index") == 1 and record["status"] == "ok":
                record.update(status="timeout")


def run_a_rank_twice(logs: Logs) -> None:
    logs["rank-0-0.jsonl"] = copy.deepcopy(logs[min(logs)])


def continue_the_first_epoch_after_the_second(logs: Logs) -> None:
    for records in logs.values():
        for record in records:
            if record.get("epoch") == 0:
                record.update(start_ns=record["start_ns"] + 10**15, end_ns=record["end_ns"] + 10**15)


DEFECTS: dict[str, tuple[str, Callable[[Logs], object]]] = {
    "wrong checksum": ("exact", lambda logs: flip_bit(find_total(logs, "exact"), 0)),
    "wrong minimum": ("exact", lambda logs: flip_bit(find_total(logs, "minimum"), 2)),
    "wrong double": ("exact", lambda logs: flip_bit(find_total(logs, "rounding"), 2, bit=30)),
    "wrong provisional value": ("exact", corrupt_provisional_value),
    "missing output": ("exact", lambda logs: find_call(logs, collective="inclusive-scan").update(outputs=[None, None])),
    "other last bit": ("reproducible", lambda logs: flip_bit(find_total(logs, "rounding"), 2)),
    "other prefix in a rerun": ("reproducible", lambda logs: flip_bit(
        find_call(logs, collective="inclusive-scan", arithmetic="rounding")["outputs"][0], 0)),
    "mixed outcome": ("one outcome", lambda logs: find_call(logs, status="ok").update(status="timeout")),
    "other message": ("one outcome", lambda logs: find_call(logs, status="rank-failed")["failure"].update(message="")),
    "other ranks": ("one outcome", lambda logs: find_call(logs, status="rank-failed")["failure"].update(ranks=[])),
    "other sequence": ("sequence", lambda logs: find_call(logs, status="rank-failed")["failure"].update(sequence=0)),
    "success after a failure": ("sticky failure", append_success_after_failure),
    "permanent failure": ("status", lambda logs: find_call(logs, status="rank-failed").update(status="mismatch")),
    "changed buffer": ("unchanged buffers", lambda logs: find_call(logs, status="rank-failed").update(is_damaged=True)),
    "late return": ("timeout", lambda logs: find_call(logs, event="call").update(wait_ns=TIMEOUT_NS + 1)),
    "extra round": ("round bound", lambda logs: find_call(logs, collective="all-reduce").update(rounds=3)),
    "wrong batch": ("exact", lambda logs: flip_bit(next(
        record for record in logs[min(logs)]
        if record.get("batch_concurrency") and record["arithmetic"] == "exact")["outputs"][1], 0)),
    "wrong fused call": ("exact", lambda logs: flip_bit(
        find_call(logs, group_index=1, collective="all-reduce", arithmetic="exact")["outputs"][1], 0)),
    "divided group": ("one outcome", fail_one_call_of_a_group),
    "two halves in one epoch": ("one membership", run_a_rank_twice),
    "two halves in two epochs": ("one membership", continue_the_first_epoch_after_the_second),
    "unfinished rank": ("progress", lambda logs: logs[max(logs)].pop()),
}


def test_accepts_a_real_history(recorded_logs: Logs, tmp_path: Path) -> None:
    assert list_violated_promises(recorded_logs, tmp_path) == set()


def test_rejects_a_failure_that_the_scenario_excludes(recorded_logs: Logs, tmp_path: Path) -> None:
    assert list_violated_promises(recorded_logs, tmp_path, allowed_failures=LOCAL_FAILURES) == {"status"}


@pytest.mark.parametrize("machine, delay_ns, expected", [
    ("", 0, set()), ("other", 0, {"live majority"}), ("", 2 * TIMEOUT_NS, {"live majority"}),
    ("", -2 * TIMEOUT_NS, {"live majority"})])
def test_accepts_no_quorum_only_on_an_isolated_machine(recorded_logs: Logs, tmp_path: Path, machine: str,
                                                       delay_ns: int, expected: set[str]) -> None:
    logs = copy.deepcopy(recorded_logs)
    call = find_call(logs, status="rank-failed")
    call.update(status="no-quorum")
    time_ns = call["end_ns"] + find_call(logs, event="start")["clock_offset_ns"] + delay_ns
    isolations = [Isolation("partition", time_ns - 10**9, time_ns, [machine])]
    assert list_violated_promises(logs, tmp_path, isolations=isolations) == expected


@pytest.mark.parametrize("defect", DEFECTS)
def test_rejects_a_corrupted_history(recorded_logs: Logs, tmp_path: Path, defect: str) -> None:
    promise, apply_defect = DEFECTS[defect]
    logs = copy.deepcopy(recorded_logs)
    apply_defect(logs)
    assert promise in list_violated_promises(logs, tmp_path)
