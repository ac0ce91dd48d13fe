"""One rank of the tests of tasks: `stage_program.py NAME` runs check_NAME in an empty directory."""

import ctypes
import errno
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import rankscan

TASK_COUNT = 12


def write_index(task_index, writer):
    writer.append(task_index, 0, bytes([task_index]))


def write_set(directory, write_task=write_index, task_count=TASK_COUNT, **options):
    return rankscan.write_data_set(job, directory, [str(index) for index in range(task_count)], write_task,
                                   step_count=task_count, identity={"name": directory}, **options)


def check_cells(data_set):
    assert [data_set.read(step, 0) for step in range(TASK_COUNT)] == [bytes([step]) for step in range(TASK_COUNT)]


def wait_for_file(name):
    while not Path(name).exists():
        time.sleep(0.01)


def add_one(context, state, output):
    state += 1


def check_padding():
    dtype = np.dtype([("side", "u1"), ("amounts", "<i8", 2)], align=True)
    records = np.full(6 * dtype.itemsize, 0x55, np.uint8).view(dtype)
    records["side"], records["amounts"] = range(6), 7
    extended = np.full(np.dtype(np.longdouble).itemsize, 0x55, np.uint8).view(np.longdouble)
    np.add(np.longdouble(1), 1, out=extended)
    other_extended = np.zeros(1, np.longdouble)
    np.add(np.longdouble(1), 1, out=other_extended)

    def pack_records(sides, amount=7):
        return b"".join(np.array([side, amount, amount], "<i8").tobytes() for side in sides)

    def append_arrays(append):
        for array in (records, records[::-2], records[4], memoryview(records[:1]), records[["side"]]):
            append(array)

    expected = pack_records([*range(6), 5, 3, 1, 4, 0]) + pack_records(range(6), 0)

    def write_task(task_index, writer):
        append_arrays(lambda array: writer.append(0, 0, array))
        writer.append_partitions(0, records[::-1], [0, 2, 6], first_partition=1)
        writer.append(0, 3, extended)
        writer.append(0, 4, other_extended)

    data_set = write_set("input", write_task, 1, partition_count=5)
    assert [data_set.read(0, index) for index in range(3)] == [expected, pack_records([5, 4]),
                                                               pack_records([3, 2, 1, 0])]
    assert data_set.read(0, 3) == data_set.read(0, 4)
    loop = rankscan.StepLoop(job, rankscan.SUM, 2, partition_count=1, output=rankscan.OutputOptions("output"))
    loop.run_steps([0], lambda context, state, output: append_arrays(output.append_bytes))
    assert rankscan.OutputReader("output").read() == 2 * expected
    assert (records.view(np.uint8)[1:8] == 0x55).all()


def check_unused_results():
    def generate_cell(task_index, writer):
        yield writer.append(task_index, 0, b"cell")

    async def write_cell(task_index, writer):
        writer.append(task_index, 0, b"cell")

    functions = [generate_cell, write_cell, lambda *arguments: b"cell", lambda *arguments: np.ones(2),
                 lambda *arguments: map(write_index, *zip(arguments))]
    for index, function in enumerate(functions):
        with pytest.raises(rankscan.InvalidArgumentError, match="never run" if index < 2 else "appended nothing"):
            write_set(f"refused{index}", function)
        job.recover()
    check_cells(write_set("list", lambda *arguments: [write_index(*arguments)]))
    assert write_set("empty", lambda index, writer: [None, [], 0, np.array(0)][index % 4]).byte_count == 0
    with pytest.raises(rankscan.OperatorFailedError, match="never run"):
        rankscan.StepLoop(job, rankscan.SUM, 2).run([0], None, lambda *arguments: [1], lambda *arguments: (yield))


def check_step_counts():
    data_set = write_set("input", partition_count=5)
    for step_count, expected_count in ((0, 0), (1, 1), (None, TASK_COUNT)):
        result = rankscan.StepLoop(job, rankscan.SUM, step_count, input=data_set).run_steps([0], add_one)
        assert (result.step_count, result.carry[0]) == (expected_count, 5 * expected_count)


def check_step_count_of_a_stop():
    def request_stop(first_step):
        os.kill(os.getppid(), signal.SIGTERM)

    data_set = rankscan.write_data_set(job, "input", ["none"], lambda *arguments: None, step_count=10**6)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    with pytest.raises(rankscan.CallInterruptedError, match="of 1000000 steps"):
        rankscan.StepLoop(job, rankscan.SUM, input=data_set, on_start=request_stop).run_steps([0], add_one)
    Path("passed").touch()


def check_interrupt():
    # The signal reaches the leader, whose calls never wait. All tasks together would take hours.
    def write_task(task_index, writer):
        if task_index == 0:
            os.kill(os.getpid(), signal.SIGINT)
        time.sleep(0.1)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt if job.rank == 0 else rankscan.CallInterruptedError):
        write_set("input", write_task, 200_000)
    job.recover()
    assert rankscan.open_data_set(job, "input") is None


def check_interrupted_read():
    def read_all_cells(*arguments):
        for partition in range(2):
            data_set.read(0, partition)

    def interrupt_and_read(*arguments):
        os.kill(os.getpid(), signal.SIGINT)
        read_all_cells()

    def write_cells(task_index, writer):
        writer.append_partitions(0, b"ab", [0, 1, 2])

    data_set = rankscan.write_data_set(job, f"input{job.rank}", ["cells"], write_cells, step_count=1, copy_count=1,
                                       is_available=lambda task_index: job.rank == 1)
    group = job.split(job.rank)
    other_process = int(job.all_gather(os.getpid())[1])
    if job.rank == 1:
        wait_for_file("resumed")
    else:
        os.kill(other_process, signal.SIGSTOP)
        while Path(f"/proc/{other_process}/stat").read_text().rpartition(")")[2].split()[0] != "T":
            time.sleep(0.01)
        for number in (signal.SIGINT, signal.SIGALRM):
            signal.signal(number, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            rankscan.write_data_set(group, "copy", ["copy"], interrupt_and_read, step_count=1)
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            read_all_cells()
        os.kill(other_process, signal.SIGCONT)
        Path("resumed").touch()
    assert data_set.read(0, 0) + data_set.read(0, 1) == b"ab"
    job.barrier()


def check_task_that_holds_the_gil():
    def write_task(task_index, writer):
        if task_index == 0:
            ctypes.PyDLL(None).sleep(6)  # Longer than the timeout. PyDLL does not release the GIL.
        write_index(task_index, writer)

    check_cells(write_set("input", write_task))
    assert job.get_recovery_count() == 0


def make_faulty_task(cause_fault):
    """The first task of the last rank's first process causes the fault. The other hosts wait for that."""
    is_faulty = job.rank == job.size - 1 and job.get_recovery_count() == 0

    def write_task(task_index, writer):
        if is_faulty:
            Path("fault").touch()
            cause_fault()
        wait_for_file("fault")
        write_index(task_index, writer)

    return write_task


def fail_write():
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), "scratch")


def check_disk_error():
    check_cells(write_set("input", make_faulty_task(fail_write)))
    assert job.get_host_count() == 2
    job.barrier()


def check_disk_error_in_a_callback():
    def write_report(result):
        check_cells(write_set("report", write_task))
        job.barrier()

    write_task = make_faulty_task(fail_write)
    result = rankscan.StepLoop(job, rankscan.SUM, input=write_set("input"), on_finish=write_report).run_steps(
        [0], add_one)
    assert result.carry[0] == TASK_COUNT * job.size and job.get_host_count() == 2


def check_missing_file():
    with pytest.raises(rankscan.InvalidArgumentError, match="FileNotFoundError: .*'absent'$"):
        write_set("input", lambda *arguments: open("absent"))
    assert job.get_recovery_count() == 0


if __name__ == "__main__":
    job = rankscan.connect(has_stages=True)
    globals()[f"check_{sys.argv[1]}"]()
