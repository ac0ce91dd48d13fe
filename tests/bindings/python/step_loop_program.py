"""One rank of the step loop's Python tests: `step_loop_program.py NAME` runs check_NAME in an empty directory."""

import dataclasses
import datetime
import itertools
import os
import signal
import sys
import threading

import numpy as np
import pytest

import rankscan

MODULUS = 1_000_003
COMPOSE = rankscan.Operator("compose", lambda lower, upper: upper @ lower % MODULUS, np.eye(2, dtype=np.int64),
                            exact=True, element_wise=True)
INITIAL = np.array([[[1, 7], [0, 1]]] * 2)
STEP_COUNT = 200


def get_parameters(step, carry):
    return {"surcharges": carry[:, 0, 1] % 13 == 0}


def make_input(step, parameters, rank):
    return np.array([[[3 + index, step + rank + surcharge], [0, 1]]
                     for index, surcharge in enumerate(parameters["surcharges"])])


def fold(step, parameters, vector):
    vector[:] = make_input(step, parameters, world.rank) @ vector


def apply(step, parameters, state, output):
    output.append_bytes(state)
    output.add_to_digest(-state[0, 0, 1])


def check_result(result):
    """Compare with the sequential program, and return that program's output."""
    carry, states = INITIAL, []
    for step in range(result.step_count):
        parameters = get_parameters(step, carry)
        for rank in range(world.size):
            states.append(carry)
            carry = make_input(step, parameters, rank) @ carry % MODULUS
    assert np.array_equal(result.carry, carry) and result.is_stopped == (result.step_count < STEP_COUNT)
    assert result.digest == -sum(int(state[0, 0, 1]) for state in states) % 2**64
    return np.array(states).tobytes()


def run_loop(initial=INITIAL, get_parameters=get_parameters, fold=fold, apply=apply, **options):
    loop = rankscan.StepLoop(**{"communicator": world, "operator": COMPOSE, "step_count": STEP_COUNT} | options)
    return loop.run(initial, get_parameters, fold, apply)


def check_chained_steps():
    for window in (1, 32):
        result = run_loop(window=window, has_uniform_parameters=True)
        check_result(result)
        assert (result.statistics["chained_step_count"] > 0) == (window > 1)


def check_windows():
    for window in (None, 1, 32):
        result = run_loop(window=window, deferred=window != 1)
        check_result(result)
        assert window is None or (result.statistics["discarded_step_count"] > 0) == (window > 1)
    check_result(run_loop(fold=lambda step, parameters, vector: make_input(step, parameters, world.rank)))

    reused = {"surcharges": np.zeros(2, bool)}

    def overwrite_parameters(step, carry):
        reused["surcharges"][:] = get_parameters(step, carry)["surcharges"]
        carry[:] = 0
        return reused

    check_result(run_loop(window=32, get_parameters=overwrite_parameters))

    @dataclasses.dataclass
    class Opening:
        """Two datetimes of one instant are equal, whatever their time zones."""
        time: datetime.datetime

    def get_opening(step, carry):
        zone = datetime.timezone(datetime.timedelta(minutes=int(carry[0])))
        return Opening(datetime.datetime(2000, 1, 1, tzinfo=datetime.timezone.utc).astimezone(zone))

    result = run_loop([0], get_opening, lambda *arguments: [1],
                      lambda step, opening, state, output: output.add_to_digest(opening.time.utcoffset().seconds // 60),
                      operator=rankscan.SUM, step_count=40, window=8)
    assert result.digest == sum(range(40)) * world.size**2


def check_failing_operator():
    def add_bounded(lower, upper):
        if (abs(lower + upper) > 100).any():
            raise OverflowError("the sum exceeds 100")
        return lower + upper

    def run_sums(initial):
        # The prefix of rank 2 overflows in every even step, and two steps together leave the carry unchanged.
        return run_loop([initial], lambda step, carry: step % 2,
                        lambda step, parity, vector: [[[60, 60, -100], [0, 0, -20]][parity][world.rank]],
                        lambda step, parity, state, output: states.append(int(state[0])),
                        operator=rankscan.Operator("bounded-sum", add_bounded, 0, exact=True), step_count=10)

    states: list[int] = []
    assert run_sums(-20).carry.tolist() == [-20]
    assert states == 5 * [[-20, 0], [40, 0], [100, 0]][world.rank]
    with pytest.raises(rankscan.OperatorFailedError, match="step 0: .*OverflowError: the sum exceeds 100"):
        run_sums(0)


def check_exceptions():
    check_failing_operator()

    def fail_if_mispredicted(step, total, vector):
        return [1 // (total == step * world.size)]

    result = run_loop([0], lambda step, carry: int(carry[0]), fail_if_mispredicted, lambda *arguments: None,
                      operator=rankscan.SUM, window=8)
    assert result.carry.tolist() == [STEP_COUNT * world.size] and result.statistics["discarded_step_count"] > 0

    def fail_on_one_rank(step, parameters, vector):
        vector[0, 0, 1] = 1 // (step < 40 or world.rank != 1)

    with pytest.raises(rankscan.OperatorFailedError, match="step 40: fold failed on rank 1: ZeroDivision") as raised:
        run_loop(fold=fail_on_one_rank, window=32)
    assert world.rank != 1 or raised.value.__cause__.__traceback__.tb_frame.f_locals["step"] == 40
    cases = [({"fold": lambda step, parameters, vector: vector / 2}, "dtype float64"),
             ({"fold": lambda *arguments: world.barrier()}, "is in a call"),
             ({"get_parameters": lambda step, carry: object()}, "define __eq__"),
             ({"apply": lambda step, parameters, state, output: output.append_bytes("text")}, "bytes-like"),
             ({"on_start": lambda step: world.close()}, "cannot be closed")]
    for arguments, message in cases:
        world.recover()
        with pytest.raises(rankscan.Error, match=message):
            run_loop(**arguments)
    world.recover()
    outputs = []
    run_loop(apply=lambda step, parameters, state, output: outputs.append(output))
    with pytest.raises(RuntimeError, match="only during"):
        outputs[0].append_text("late")


def check_invalid_arguments():
    cases = [({"window": 0}, "window is 0"), ({"step_count": -1}, "step_count is -1"), ({"operator": max}, "Operator"),
             ({"initial": np.ones(4)}, "expects elements"), ({"output": "output"}, "OutputOptions"),
             ({"output": rankscan.OutputOptions("output", io_timeout=-1)}, "io_timeout"),
             ({"initial": INITIAL[np.newaxis]}, "carry type")]
    for arguments, message in cases:
        with pytest.raises(rankscan.InvalidArgumentError, match=message):
            run_loop(**arguments if world.rank == 1 else {})
        world.recover()


def check_stop_and_resume():
    output = rankscan.OutputOptions("output", resume=True, identity={"input": "a"}, metadata={"record_bytes": 64})
    progress, first_steps, results = [(0, 0)], [], []
    stopped = run_loop(window=8, output=output, on_progress=lambda *counts: progress.append(counts),
                       is_stop_requested=lambda: world.rank == 2 and progress[-1][0] >= 50)
    assert stopped.is_stopped and progress[-1] == (stopped.step_count, stopped.step_count)
    with pytest.raises(rankscan.Error, match="the run is unfinished"):
        rankscan.OutputReader("output")
    with rankscan.OutputReader("output", allows_partial=True) as reader:
        assert (reader.step_count, reader.saved_step_count) == (STEP_COUNT, stopped.step_count)
        assert reader.identity["input"] == "a" and reader.metadata == output.metadata
        assert reader.skip(64) == 64 and reader.read() == check_result(stopped)[64:]
    with pytest.raises(ValueError, match="closed"):
        reader.read(1)
    with pytest.raises(rankscan.Error, match="missing"):
        rankscan.OutputReader("missing")

    result = run_loop(output=output, on_start=first_steps.append, on_finish=results.append if world.rank == 0 else None)
    assert first_steps == [stopped.step_count] and rankscan.OutputReader("output").read() == check_result(result)
    assert [value.digest for value in results] == [result.digest] * (world.rank == 0)
    with pytest.raises(rankscan.Error, match="input"):
        run_loop(output=dataclasses.replace(output, identity={"input": "b"}))


def check_resume_with_other_padding():
    inner = np.dtype([("flag", "i1"), ("value", "f8")], align=True)
    dtype = np.dtype([("kind", "i2"), ("pairs", inner, 2)], align=True)
    keep_lower = rankscan.Operator("keep-lower", lambda lower, upper: lower, np.zeros((), dtype))

    def resume_loop(padding, value):
        initial = np.full(dtype.itemsize, padding, np.uint8).view(dtype)
        initial["kind"], initial["pairs"]["flag"], initial["pairs"]["value"] = 1, 2, [3, value + world.rank]
        return run_loop(initial, *[lambda *arguments: None] * 3, operator=keep_lower, step_count=1,
                        output=rankscan.OutputOptions("output", resume=True, identity={"input": "padded"}))

    for padding in (1, 2):
        assert resume_loop(padding, 4).carry["pairs"]["value"].tolist() == [[3, 4]]
    with pytest.raises(rankscan.Error, match="initial carry"):
        resume_loop(1, 5)


def check_killed_ranks():
    def apply_or_die(step, *arguments):
        if (world.rank, step) == (0, 120) and recovery_counts == [0]:
            os.kill(os.getpid(), signal.SIGKILL)
        apply(step, *arguments)

    def finish_or_die(result):
        if world.rank == 1 and world.get_recovery_count() == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        world.barrier()

    recovery_counts = []
    result = run_loop(apply=apply_or_die, output=rankscan.OutputOptions("output"), on_finish=finish_or_die,
                      on_start=lambda step: recovery_counts.append(world.get_recovery_count()))
    assert world.get_recovery_count() == 2 and rankscan.OutputReader("output").read() == check_result(result)


def check_killed_rank_in_a_subgroup_callback():
    def synchronize_subgroup(first_step):
        group = world.split(0)
        if world.rank == 1 and world.get_recovery_count() == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        group.barrier()

    check_result(run_loop(on_start=synchronize_subgroup))
    assert world.get_recovery_count() == 1


def check_killed_rank_between_unnamed_subgroup_loops():
    def run_day(day):
        while True:
            try:
                with world.split(0) as group:
                    run_loop([0], None, lambda *arguments: [day if world.rank == 2 else 1], lambda *arguments: None,
                             communicator=group, operator=rankscan.SUM)
                return world.barrier()
            except rankscan.Error as error:
                if not error.is_transient:
                    raise
                world.recover()

    with pytest.raises(rankscan.Error, match="mismatched positions"):
        run_day(1)
        if world.rank == 2 and world.get_recovery_count() == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        run_day(2)


def check_interrupt_in_a_speculated_step():
    def interrupt_if_mispredicted(step, total, vector):
        if world.rank == 0 and total != step * world.size:
            raise KeyboardInterrupt
        return [1]

    expected = KeyboardInterrupt if world.rank == 0 else (rankscan.OperatorFailedError, rankscan.CallInterruptedError)
    with pytest.raises(expected):
        run_loop([0], lambda step, carry: int(carry[0]), interrupt_if_mispredicted, lambda *arguments: None,
                 operator=rankscan.SUM, window=8, step_count=10**9)


def check_interrupt_in_the_operator():
    for interrupted_index in range(20, 200, 17):
        call_counter = itertools.count()

        def add_vectors(lower, upper):
            if world.rank == 0 and next(call_counter) == interrupted_index:
                raise KeyboardInterrupt
            return lower + upper

        expected = (rankscan.OperatorFailedError, rankscan.CallInterruptedError)
        with pytest.raises(KeyboardInterrupt if world.rank == 0 else expected):
            run_loop([0], lambda step, carry: int(carry[0]) // 30, lambda *arguments: [1], lambda *arguments: None,
                     operator=rankscan.Operator("add", add_vectors, 0, exact=True), window=8, step_count=10**9)
        world.recover()


def check_exit_during_a_daemon_loop():
    has_started = threading.Event()

    def run_endless_loop():
        run_loop([0], None, lambda *arguments: [1], lambda *arguments: has_started.set(), operator=rankscan.SUM,
                 step_count=10**9)

    if world.rank == 1:
        threading.Thread(target=run_endless_loop, daemon=True).start()
        has_started.wait()
    else:
        with pytest.raises(rankscan.CallInterruptedError):
            run_endless_loop()


def check_lack_of_memory_on_one_rank():
    def get_total(step, carry):
        if world.rank == 0 and carry[0] != step * world.size:
            raise MemoryError("a predicted step")
        return int(carry[0])

    def get_table(step, carry):
        if world.rank == 0 and step == 50:
            raise MemoryError("a true step")

    def add_vectors(lower, upper):
        if world.rank == 0 and lower[0] >= 50:
            raise MemoryError("a large sum")
        return lower + upper

    def check_state(step, total, state, output):
        assert state[0] == step * world.size + world.rank

    add = rankscan.Operator("add", add_vectors, 0, exact=True)
    result = run_loop([0], get_total, lambda *arguments: [1], check_state, operator=rankscan.SUM, window=8)
    assert result.carry[0] == STEP_COUNT * world.size and world.get_recovery_count() == 1
    for get_parameters, operator, text in [(get_table, rankscan.SUM, "a true step"), (None, add, "a large sum")]:
        with pytest.raises(rankscan.ResourceExhaustedError, match=f"MemoryError: {text}"):
            run_loop([0], get_parameters, lambda *arguments: [1], check_state, operator=operator, window=8)
        world.recover()


if __name__ == "__main__":
    world = rankscan.connect()
    globals()[f"check_{sys.argv[1]}"]()
