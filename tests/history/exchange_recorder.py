"""Usage: rankscan run LAUNCH_OPTIONS -- python3 exchange_recorder.py DIRECTORY FIRST_STEP

A rank that makes the calls of exchange_model.py until the file DIRECTORY/stop exists, on the job's communicator and on
two subgroups. It writes what it observed to a new file in DIRECTORY, which exchange_run.py checks.
"""

import functools
import json
import os
import sys
import time
import zlib
from pathlib import Path
from typing import Any, Callable

import numpy as np

import rankscan
from exchange_model import SCANS, Case, compose_maps, get_block, make_case

CYCLE_STEP_COUNT = 24
SUBGROUP_STEP_COUNT = 6  # The last steps of a cycle.
NO_STEP = 2**62
PREFILL_BYTE = 0xa5
MARGIN_COUNT = 2  # The elements before and after the buffers, which no call may change.
COMPOSE = rankscan.Operator("compose", compose_maps, np.array([1, 0], np.uint64), exact=True, element_wise=True)


class Buffers:
    """The input and the outputs of one call, as views of one array."""

    def __init__(self, case: Case, input_bytes: bytes, output_count: int, has_total: bool) -> None:
        input_count = len(input_bytes) // case.dtype.itemsize
        input_offset = MARGIN_COUNT + 1
        output_offset = input_offset + (input_count if case.output_shift is None else case.output_shift)
        total_offset = max(input_offset + input_count, output_offset + output_count)
        element_count = total_offset + output_count * has_total + MARGIN_COUNT
        self._bytes = np.full(element_count * case.dtype.itemsize, PREFILL_BYTE, np.uint8)
        elements = self._bytes.view(case.dtype)
        self.input = elements[input_offset:][:input_count]
        self.input[:] = np.frombuffer(input_bytes, case.dtype)
        self.outputs = [elements[offset:][:output_count] for offset in (output_offset, total_offset)[:1 + has_total]]
        self._original_bytes = self._bytes.copy()
        self._original_outputs = [output.copy() for output in self.outputs]

    def restore_outputs(self) -> None:
        for output, original in zip(self.outputs, self._original_outputs):
            output[:] = original

    def is_changed(self) -> bool:
        return not np.array_equal(self._bytes, self._original_bytes)


def prepare_scan(communicator: rankscan.Communicator, case: Case, identity: int) -> tuple[Buffers, Callable[[], Any]]:
    buffers = Buffers(case, get_block(case, identity, communicator.rank, 0).tobytes(), case.counts[0][0],
                      has_total=case.collective == "exclusive_scan_with_total")
    return buffers, functools.partial(getattr(communicator, case.collective), buffers.input.reshape(-1, 2),
                                      rankscan.SUM if case.is_builtin else COMPOSE,
                                      *(output.reshape(-1, 2) for output in buffers.outputs))


def prepare_exchange(communicator: rankscan.Communicator, case: Case,
                     identity: int) -> tuple[Buffers, Callable[[], Any]]:
    rank, size = communicator.rank, communicator.size
    defect = case.defect if rank == case.defect_rank else ""
    send_counts, receive_counts = list(case.counts[rank]), [row[rank] for row in case.counts]
    destinations = [0] if case.collective == "all_gather" else range(size)
    input_bytes = b"".join(get_block(case, identity, rank, destination) for destination in destinations)
    if defect == "count" and case.collective == "scatter":
        receive_counts[case.root] += 1
    elif defect == "count":
        input_bytes += bytes(case.dtype.itemsize)
        send_counts[case.root] += 1
    buffers = Buffers(case, input_bytes, sum(receive_counts), has_total=False)
    source, output = buffers.input, buffers.outputs[0]
    if defect == "dtype":
        source, output = (np.zeros(len(array), "V5") for array in (source, output))
    root = (case.root + (defect == "root")) % size
    sent, received = (send_counts, receive_counts) if case.has_counts else (None, None)
    calls = {"all_gather": lambda: communicator.all_gather(source, received, output),
             "gather": lambda: communicator.gather(source, root, received, output),
             "scatter": lambda: communicator.scatter(source, output, root, sent),
             "all_to_all": lambda: communicator.all_to_all(source, sent, received, output)}
    return buffers, communicator.barrier if defect == "collective" else calls[case.collective]


class Recorder:
    def __init__(self, job: rankscan.Communicator, directory: Path, first_step: int) -> None:
        self._job = job
        self._directory = directory
        self._first_step = first_step
        self._step = NO_STEP
        self._log = (directory / f"rank-{job.rank}-{time.time_ns()}.jsonl").open("w", buffering=1)
        self._write_record(event="start", rank=job.rank, clock_offset_ns=time.time_ns() - time.monotonic_ns(),
                           lineage=os.getppid() if job.get_host_count() == 1 else 0)

    def run_epochs(self) -> None:
        while True:
            try:
                self._run_epoch()
                break
            except rankscan.Error as error:
                print(f"rank {self._job.rank} recovers from {error!r}", file=sys.stderr)
            self._job.recover()
        self._write_record(event="finish", start_ns=time.monotonic_ns())

    def _run_epoch(self) -> None:
        self._job.restore_mark()
        color = self._job.rank % 2
        subgroup = self._job.split(color, -self._job.rank)
        assert subgroup is not None
        with subgroup:
            while self._agree_on_step():
                for step in range(self._step, self._step + CYCLE_STEP_COUNT):
                    is_in_subgroup = step % CYCLE_STEP_COUNT >= CYCLE_STEP_COUNT - SUBGROUP_STEP_COUNT
                    self._run_step(subgroup if is_in_subgroup else self._job, color if is_in_subgroup else -1)

    def _agree_on_step(self) -> bool:
        """Continues from the least step of any rank, so a failed call is rerun. Returns False to stop."""
        is_running = not (self._directory / "stop").exists()
        step, is_running = self._job.all_reduce(np.array([self._step, is_running]), rankscan.MIN).tolist()
        self._step = self._first_step if step == NO_STEP else step
        return is_running

    def _run_step(self, communicator: rankscan.Communicator, color: int) -> None:
        case = make_case(self._step, communicator.size)
        epoch = self._job.get_recovery_count()
        # The inputs of an odd step differ in each epoch, so that a stale message changes the result.
        identity = self._step + (epoch << 40) * (self._step % 2)
        prepare_call = prepare_scan if case.collective in SCANS else prepare_exchange
        buffers, run_call = prepare_call(communicator, case, identity)
        write_call = functools.partial(self._write_record, event="call", epoch=epoch, color=color, step=self._step,
                                       identity=identity, member=communicator.rank, member_count=communicator.size,
                                       start_ns=time.monotonic_ns())
        try:
            run_call()
        except rankscan.Error as error:
            write_call(status=type(error).__name__, failure=[error.message, error.sequence, list(error.failed_ranks)],
                       is_damaged=buffers.is_changed())
            # Every rank skips a defect, also if a fault has hidden it.
            self._step += bool(case.defect)
            raise
        checksums = [zlib.crc32(output.tobytes()) for output in buffers.outputs]
        buffers.restore_outputs()
        write_call(status="ok", failure=None, checksums=checksums, is_damaged=buffers.is_changed())
        self._step += 1

    def _write_record(self, **record: Any) -> None:
        self._log.write(json.dumps(record) + "\n")


if __name__ == "__main__":
    with rankscan.connect() as job:
        Recorder(job, Path(sys.argv[1]), int(sys.argv[2])).run_epochs()
