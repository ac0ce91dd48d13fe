"""One rank of a test of data sets, partitions and the step function. The arguments are the case and a directory."""

import os
import signal
import sys
from pathlib import Path

import numpy as np
import pytest

import rankscan

STEP_COUNT, PARTITION_COUNT, ELEMENT_COUNT = 12, 7, 3
IDENTITY = np.eye(2, dtype=np.uint64)
INITIAL = np.array([IDENTITY * (index + 1) for index in range(ELEMENT_COUNT)])
COMPOSE = rankscan.Operator("compose", lambda lower, upper: upper @ lower, IDENTITY, exact=True, element_wise=True)


def make_events(step):
    """Returns the events of a step, and the offsets of its partitions, some of which are empty."""
    generator = np.random.default_rng(step)
    offsets = np.cumsum([0, *generator.integers(0, 4, PARTITION_COUNT)])
    return generator.integers(0, 1000, offsets[-1], np.uint16), offsets


def write_step(task_index, writer):
    writer.append_partitions(task_index, *make_events(task_index))


def write_input(job, directory, write_task=write_step, **options):
    return rankscan.write_data_set(job, directory, [f"step {step}" for step in range(STEP_COUNT)], write_task,
                                   step_count=STEP_COUNT, partition_count=PARTITION_COUNT, **options)


def apply_events(events, elements, indices, fee=0):
    records = np.zeros(len(events), np.uint64)
    for row, (event, index) in enumerate(zip(events, indices)):
        elements[index] = np.array([[3, int(event) + fee], [0, 1]], np.uint64) @ elements[index]
        records[row] = elements[index, 0, 1]
    return records


def get_fee(step, carry):
    return int(carry[0, 0, 1]) % 3 if step % 4 == 0 else 0


def run_dense_step(context, state, output):
    events = np.frombuffer(context.input, np.uint16)
    output.append_bytes(apply_events(events, state, events % ELEMENT_COUNT))


def run_sparse_step(context, state, output):
    events = np.frombuffer(context.input, np.uint16)
    indices, positions = np.unique(events % ELEMENT_COUNT, return_inverse=True)
    output.append_bytes(apply_events(events, state.touch_elements(indices), positions))


def run_vectorized_step(context, fee, state, output):
    assert len(context.offsets) == len(context.partitions) + 1
    events = np.frombuffer(context.input, np.uint16)
    output.append_partitions(apply_events(events, state, events % ELEMENT_COUNT, fee), context.offsets // 2)


def check_loop(job, data_set, directory, step, **options):
    output = rankscan.OutputOptions(directory, identity={"loop": directory.name})
    result = rankscan.StepLoop(job, COMPOSE, input=data_set, output=output).run_steps(INITIAL, step, **options)
    state, records = INITIAL.copy(), []
    for step_index in range(STEP_COUNT):
        events = make_events(step_index)[0]
        fee = get_fee(step_index, state) if "get_parameters" in options else 0
        records.append(apply_events(events, state, events % ELEMENT_COUNT, fee))
    assert np.array_equal(result.carry, state)
    with rankscan.OutputReader(directory) as reader:
        assert reader.read() == np.concatenate(records).tobytes()


def run_step_forms(job, directory):
    data_set = write_input(job, directory / "input", metadata={"type": "uint16"})
    assert (data_set.step_count, data_set.partition_count) == (STEP_COUNT, PARTITION_COUNT)
    assert data_set.metadata == {"type": "uint16"}
    events, offsets = make_events(5)
    assert data_set.read(5, 6) == events[offsets[6]:].tobytes()
    check_loop(job, data_set, directory / "dense", run_dense_step)
    check_loop(job, data_set, directory / "sparse", run_sparse_step, sparse=True)
    check_loop(job, data_set, directory / "vectorized", run_vectorized_step, get_parameters=get_fee, vectorized=True)
    assert rankscan.open_data_set(job, directory / "input").fingerprint == data_set.fingerprint
    assert rankscan.open_data_set(job, directory / "absent", identity={"day": "1"}) is None


def run_restart(job, directory):
    is_first_process = job.get_recovery_count() == 0

    def run_fatal_step(context, state, output):
        if is_first_process and (context.step, context.partition) == (6, 3):
            os.kill(os.getpid(), signal.SIGKILL)
        run_dense_step(context, state, output)

    check_loop(job, write_input(job, directory / "input"), directory / "output", run_fatal_step)
    assert job.get_recovery_count() > 0


def run_task_error(job, directory):
    def write_invalid_step(task_index, writer):
        if task_index >= 4:
            raise ValueError(f"row of task {task_index}")

    with pytest.raises(rankscan.Error, match="ValueError: row of task 4"):
        write_input(job, directory, write_invalid_step)


def run_invalid_offsets(job, directory):
    with pytest.raises(rankscan.Error, match="expected ascending indices from 0 to len"):
        write_input(job, directory, lambda task_index, writer: writer.append_partitions(0, b"abc", [0, 2]))


def run_unassigned_output(job, directory):
    with pytest.raises(rankscan.OperatorFailedError, match="append_partitions"):
        rankscan.StepLoop(job, COMPOSE, 3).run_steps(INITIAL, run_dense_step, vectorized=True)


def run_rounding_step(job, directory):
    def deposit(context, balances, output):
        if balances[1] > 9.95:
            balances[1] -= 0.01
        balances += 0.05
        balances += 0.05

    def run_steps(step_count):
        loop = rankscan.StepLoop(job, rankscan.SUM, step_count, partition_count=14, are_close=np.isclose)
        return loop.run_steps(np.zeros(2), deposit)

    assert run_steps(7).carry[1] == pytest.approx(9.8)
    with pytest.raises(rankscan.InvalidArgumentError, match="step 7: verification failed on partition 2: element 1"):
        run_steps(9)
    with pytest.raises(rankscan.InvalidArgumentError, match="give the loop are_close"):
        rankscan.StepLoop(job, rankscan.SUM, 3).run_steps(np.zeros(2), deposit)


def run_partitions_without_context(job, directory):
    with pytest.raises(rankscan.InvalidArgumentError, match="need StepLoop.run_steps"):
        rankscan.StepLoop(job, COMPOSE, 3, partition_count=5).run(INITIAL, None, print, print)


with rankscan.connect() as communicator:
    globals()[f"run_{sys.argv[1]}"](communicator, Path(sys.argv[2]))
