"""A rank of the sweep in test_positions.py. Usage: DIRECTORY CASE STYLE [marks] [subgroup]

CASE is a gap between two steps' calls, and one fault for each rank: `1-ab.` makes rank 0 fail after the call of step 0,
and rank 1 before that of step 1. `k` kills a rank. STYLE tells how a rank leaves the epoch: recover or fail_call.
"""

import contextlib
import os
import signal
import sys
from pathlib import Path

import numpy as np

import rankscan

STEP_COUNT = 2
MAX_ATTEMPT_COUNT = 10


class StorageError(Exception):
    pass


def inject_fault(rank: int, gap: int, throwing_fault: str) -> None:
    fault_gap, faults = case.split("-")
    event = directory / f"fault{rank}"
    if gap != int(fault_gap) or faults[rank] not in (throwing_fault, "k") or event.exists():
        return
    event.touch()
    if faults[rank] == "k":
        os.kill(os.getpid(), signal.SIGKILL)
    raise StorageError


def run_attempt(job: rankscan.Communicator, step: np.ndarray) -> None:
    if "marks" in options:
        job.restore_mark(step)
    with job.split(0) if "subgroup" in options else contextlib.nullcontext(job) as communicator:
        while step[0] < STEP_COUNT:
            if "marks" in options:
                job.set_mark(step)
            inject_fault(job.rank, step[0], "b")
            if communicator.all_reduce(step, rankscan.SUM)[0] != step[0] * job.size:
                (directory / "mixed").touch()
            inject_fault(job.rank, step[0] + 1, "a")
            (directory / f"step{step[0]}-rank{job.rank}").touch()
            step += 1
    inject_fault(job.rank, STEP_COUNT, "b")
    job.barrier()


def run_program(job: rankscan.Communicator) -> str:
    step = np.zeros(1, np.int64)
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            run_attempt(job, step)
            return "success"
        except StorageError:
            if style == "fail_call":
                with contextlib.suppress(rankscan.Error):
                    job.fail_call("injected", is_resource_exhausted=True)
        except rankscan.Error as error:
            if not error.is_transient and not isinstance(error, rankscan.ResourceExhaustedError):
                return str(error)
        try:
            job.recover()
        except rankscan.Error as error:
            return str(error)
    return "too many attempts"


directory, case, style, options = Path(sys.argv[1]), sys.argv[2], sys.argv[3], sys.argv[4:]
with rankscan.connect() as world:
    (directory / f"outcome{world.rank}").write_text(run_program(world))
