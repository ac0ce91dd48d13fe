"""The loop checker accepts a real history, and rejects each corrupted copy of it for the right reason."""

import copy
import dataclasses
import os
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from check_loop import Reference, check_loop
from loop_model import RECORD, LoopSettings
from loop_run import make_loop_arguments, read_output, record_reference
from test_check_history import Logs, find_call, flip_bit, read_logs, write_logs

RANK_COUNT = 3
STEP_COUNT = 600
STEP_BYTES = RANK_COUNT * RECORD.size


@dataclasses.dataclass
class Run:
    settings: LoopSettings
    reference: Reference
    logs: Logs
    output: bytearray


@pytest.fixture(scope="module", params=["exact vectors", "rounding vectors", "exact in-place", "exact touched"])
def recorded_run(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Run:
    binary_directory = Path(os.environ["RANKSCAN_BINARY_DIRECTORY"])
    arithmetic, mode = request.param.split()
    settings = LoopSettings(arithmetic, STEP_COUNT, window=32, mode=mode)
    reference = record_reference(binary_directory, tmp_path_factory.mktemp("reference"), RANK_COUNT, settings)
    directory = tmp_path_factory.mktemp("history")
    subprocess.run([binary_directory / "rankscan", "run", "-n", str(RANK_COUNT), "--timeout", "60s",
                    *make_loop_arguments(binary_directory, directory, directory / "output", settings)], check=True)
    output = bytearray(read_output(binary_directory, [directory / "output"]))
    return Run(settings, reference, read_logs(directory), output)


def list_violated_promises(run: Run, directory: Path) -> set[str]:
    write_logs(run.logs, directory)
    return {violation.promise for violation in check_loop(directory, run.reference, bytes(run.output)).violations}


def swap_first_records(run: Run) -> None:
    run.output[:2 * RECORD.size] = run.output[RECORD.size:2 * RECORD.size] + run.output[:RECORD.size]


def report_a_save_before_the_first_step(run: Run) -> None:
    run.logs[min(run.logs)].insert(1, {"event": "saved", "step_count": 1, "start_ns": 0})


DEFECTS: dict[str, tuple[str, Callable[[Run], object]]] = {
    "mispredicted step": ("true arguments", lambda run: find_call(run.logs, event="apply").update(checksum=1)),
    "step after the last": ("true arguments",
                            lambda run: find_call(run.logs, event="apply").update(step_count=STEP_COUNT + 1)),
    "repeated step": ("step order", lambda run: find_call(run.logs, event="begin").update(first_step=1)),
    "skipped step": ("step order", lambda run: run.logs[min(run.logs)].remove(find_call(run.logs, event="apply"))),
    "wrong digest": ("same result", lambda run: find_call(run.logs, event="result").update(digest=1)),
    "other last bit": ("same result", lambda run: flip_bit(find_call(run.logs, event="result")["carry"], 1)),
    "undelivered result": ("delivered result",
                           lambda run: run.logs[min(run.logs)].remove(find_call(run.logs, event="deliver"))),
    "swapped records": ("ordered output", swap_first_records),
    "duplicate output": ("ordered output", lambda run: run.output.extend(run.output[-STEP_BYTES:])),
    "lost output": ("durable", lambda run: run.output.__delitem__(slice(-STEP_BYTES, None))),
    "lost checkpoint": ("durable", report_a_save_before_the_first_step),
    "stop at another step": ("stop", lambda run: find_call(run.logs, event="result").update(event="stopped",
                                                                                            step_count=1)),
    "unfinished rank": ("progress", lambda run: run.logs[max(run.logs)].pop()),
}


def test_accepts_a_real_history_with_mispredictions(recorded_run: Run, tmp_path: Path) -> None:
    assert find_call(recorded_run.logs, event="result")["discarded_step_count"] > 0
    assert list(recorded_run.reference.check_against_model(recorded_run.settings)) == []
    assert list_violated_promises(recorded_run, tmp_path) == set()


@pytest.mark.parametrize("defect", DEFECTS)
def test_rejects_a_corrupted_history(recorded_run: Run, tmp_path: Path, defect: str) -> None:
    promise, apply_defect = DEFECTS[defect]
    run = copy.deepcopy(recorded_run)
    apply_defect(run)
    assert promise in list_violated_promises(run, tmp_path)


@pytest.mark.parametrize("defect", ["step", "rank", "parameters", "first offset", "last offset", "carry", "length"])
def test_rejects_a_reference_that_differs_from_the_model(recorded_run: Run, defect: str) -> None:
    output, carry = bytearray(recorded_run.output), list(recorded_run.reference.carry)
    if defect == "carry":
        flip_bit(carry, 0, bit=32)
    elif defect == "length":
        del output[-STEP_BYTES:]
    else:
        word_index = ["step", "rank", "parameters", "first offset", "last offset"].index(defect)
        output[-RECORD.size + 8 * word_index + 4] ^= 1
    violations = Reference(bytes(output), carry, RANK_COUNT).check_against_model(recorded_run.settings)
    assert [violation.promise for violation in violations] == ["sequential program"]
