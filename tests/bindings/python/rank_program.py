"""One rank of the Python tests: `rank_program.py NAME` runs check_NAME on the communicator of the job."""

import collections
import contextlib
import dataclasses
import functools
import itertools
import mmap
import os
import signal
import sys
import threading
import time

import numpy as np
import pytest

import rankscan

COMPOSE = rankscan.Operator("compose", lambda lower, upper: upper @ lower, np.eye(2, dtype=np.int64), exact=True,
                            element_wise=True)


def make_input(rank, count=3):
    matrices = np.tile(np.array([[10, rank + 1], [0, 1]]), (count, 1, 1))
    matrices[:, 0, 1] += np.arange(count)
    return matrices


def fold_inputs(rank_count, count=3):
    identities = np.tile(np.eye(2, dtype=np.int64), (count, 1, 1))
    return functools.reduce(lambda lower, rank: make_input(rank, count) @ lower, range(rank_count), identities)


def check_collectives(world):
    for count in (0, 3, 40_001):
        matrices, expected_total = make_input(world.rank, count), fold_inputs(world.size, count)
        assert np.array_equal(world.exclusive_scan(matrices, COMPOSE), fold_inputs(world.rank, count))
        assert np.array_equal(world.inclusive_scan(matrices, COMPOSE), fold_inputs(world.rank + 1, count))
        prefix, total = world.start_exclusive_scan_with_total(matrices, COMPOSE).wait()
        assert np.array_equal(prefix, fold_inputs(world.rank, count)) and np.array_equal(total, expected_total)
        total = world.reduce(matrices, COMPOSE, root=1)
        assert np.array_equal(total, expected_total) if world.rank == 1 else total is None
        assert world.all_reduce(matrices, COMPOSE, out=matrices) is matrices
        assert np.array_equal(matrices, expected_total)
    assert np.array_equal(world.broadcast(make_input(world.rank), root=2), make_input(2))
    total = world.all_reduce(make_input(world.rank), COMPOSE, initial=make_input(8))
    assert np.array_equal(total, fold_inputs(world.size) @ make_input(8))


def check_exchanges(world):
    def make_rows(source, count):
        return 100.0 * source + np.arange(2 * count).reshape(count, 2)

    rank, counts = world.rank, [2, 0, 1]
    assert world.all_gather(rank).tolist() == [0, 1, 2]
    expected = np.concatenate([make_rows(source, count) for source, count in enumerate(counts)])
    assert np.array_equal(world.start_all_gather(make_rows(rank, counts[rank]), counts).wait(), expected)
    gathered = world.gather(make_rows(rank, counts[rank]), root=1, receive_counts=counts if rank == 1 else None)
    assert np.array_equal(gathered, expected) if rank == 1 else gathered is None
    scattered = world.scatter(gathered, np.empty((counts[rank], 2)), 1, counts)
    assert np.array_equal(scattered, make_rows(rank, counts[rank]))
    assert np.array_equal(world.scatter(gathered, np.empty(2), root=1), expected[rank])

    matrix = 10 * rank + np.arange(3)[:, None] + np.zeros((3, 200_000), int)
    assert world.all_to_all(matrix, out=matrix) is matrix
    assert (matrix == 10 * np.arange(3)[:, None] + rank).all()
    rows = world.all_to_all(make_rows(rank, 3), counts, world.all_to_all(counts))
    block = slice(sum(counts[:rank]), sum(counts[:rank + 1]))
    assert np.array_equal(rows, np.concatenate([make_rows(source, 3)[block] for source in range(3)]))

    for error, text, call in [
        (rankscan.MismatchError, "mismatched counts", lambda: world.all_gather(np.zeros(rank))),
        (rankscan.MismatchError, "data type", lambda: world.all_gather(np.zeros((2, 3) if rank else (3, 2)))),
        (rankscan.InvalidArgumentError, "2 rows, which is not a multiple", lambda: world.all_to_all(np.zeros((2, 3)))),
        (rankscan.InvalidArgumentError, "needs receive_counts", lambda: world.all_to_all(np.zeros(3), counts)),
        (rankscan.InvalidArgumentError, "3 non-negative integers", lambda: world.all_gather([1], [1, -1, 1])),
        (rankscan.InvalidArgumentError, "3 non-negative integers", lambda: world.all_gather([1], [1.0, 1.0, 1.0])),
        (rankscan.InvalidArgumentError, "exceeds the limit", lambda: world.all_gather([1], [2**62] * 3)),
        (rankscan.InvalidArgumentError, "out has", lambda: world.all_gather([1.0], out=np.zeros(3, int))),
        (rankscan.InvalidArgumentError, "out has", lambda: world.all_gather([[1, 2]], out=np.zeros((2, 3), int))),
    ]:
        with pytest.raises(error, match=text):
            call()
        world.recover()


def check_builtin_operators(world):
    references = {rankscan.SUM: np.add, rankscan.PRODUCT: np.multiply, rankscan.MIN: np.minimum,
                  rankscan.MAX: np.maximum}
    for dtype in ("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f8"):
        inputs = (np.arange(world.size * 4).reshape(world.size, 4) - 5).astype(dtype)
        for operator, reference in references.items():
            strided_input = inputs[world.rank, ::2]
            expected = reference.reduce(inputs[:world.rank + 1, ::2], dtype=dtype)
            assert np.array_equal(world.inclusive_scan(strided_input, operator), expected)
    assert world.all_reduce([True, world.rank != 1], rankscan.LOGICAL_AND).tolist() == [True, False]
    assert world.all_reduce(1 << world.rank, rankscan.BITWISE_OR) == (1 << world.size) - 1


def check_affine_operator(world):
    maps = rankscan.affine.make_maps(2, np.diag([1, 10, 1]), [0, -(world.rank + 1) << 70, 0], counter=1)
    total = world.all_reduce(maps, rankscan.AFFINE)
    assert rankscan.affine.apply_maps(total, [4, 0, 5]).tolist() == [[4, -123 << 70, 5]] * 2
    assert total["counter"].tolist() == [3, 3]
    with pytest.raises(rankscan.OperatorFailedError, match="overflow"):
        world.all_reduce(rankscan.affine.make_maps(1, np.diag([1 << 40] * 3)), rankscan.AFFINE)


def check_deferred_commit(world):
    out = np.zeros((3, 2, 2), np.int64)
    request = world.start_all_reduce(make_input(world.rank), COMPOSE, out=out, deferred=True)
    provisional = request.wait_provisional()
    assert not out.any()
    world.start_exclusive_scan(make_input(0), COMPOSE)  # Its arrays must outlive the dropped request.
    world.barrier()
    while not request.test():
        pass
    assert request.wait() is out
    assert np.array_equal(out, fold_inputs(world.size)) and np.array_equal(provisional, out)


def check_group(world):
    with world.group_calls():
        requests = [world.start_exclusive_scan(make_input(world.rank, count), COMPOSE) for count in range(1, 20)]
        world.begin_group()
        total = world.start_all_reduce(world.rank, rankscan.SUM)
        world.end_group()
    for count, request in enumerate(requests, 1):
        assert np.array_equal(request.wait(), fold_inputs(world.rank, count))
    assert total.wait() == 3 and world.get_statistics()["calls"] == 1
    with pytest.raises(rankscan.InvalidArgumentError, match="group"):
        world.end_group()
    with world.group_calls():
        requests = [world.start_all_reduce(np.ones(shape), rankscan.SUM) for shape in (1, (2, 3) if world.rank else 6)]
    for request in requests:
        with pytest.raises(rankscan.MismatchError):
            request.wait()


def check_split(world):
    child = world.split(-1 if world.rank == 0 else 0, key=-world.rank)
    assert (child is None) == (world.rank == 0)
    if child:
        assert np.array_equal(child.all_reduce(make_input(world.rank), COMPOSE), make_input(1) @ make_input(2))


def check_invalid_arguments(world):
    valid = {"input": np.ones(4), "operator": rankscan.SUM, "out": np.zeros(4)}
    cases = [({"out": np.zeros(5)}, "out has 5 elements"), ({"out": np.zeros(8)[::2]}, "C-contiguous"),
             ({"out": np.frombuffer(bytes(32))}, "writable"), ({"out": np.zeros(4, np.int64)}, "dtype int64"),
             ({"input": np.ones(4, ">f8")}, "dtype >f8"), ({"input": [None] * 4}, "dtype object"),
             ({"operator": rankscan.BITWISE_OR}, "not defined"), ({"operator": COMPOSE}, "expects elements"),
             ({"operator": max}, "rankscan.Operator")]
    for change, message in cases:
        with pytest.raises(rankscan.InvalidArgumentError, match=message) as raised:
            world.all_reduce(**(valid | change if world.rank == 1 else valid))
        assert (raised.value.failed_ranks, raised.value.sequence, raised.value.is_transient) == ((1,), 1, False)
        assert not valid["out"].any()
        world.recover()
    with pytest.raises(rankscan.MismatchError, match="count"):
        world.all_reduce(np.ones(world.rank + 1), rankscan.SUM)


def check_exchanged_rows(world):
    rank, counts = world.rank, [2, 0, 1]
    empty_rows = np.ones((counts[rank], 0))
    assert world.all_gather(empty_rows, counts).shape == (3, 0)
    assert world.start_all_gather(np.ones((2, 3, 0))).wait().shape == (6, 3, 0)
    assert world.all_to_all(np.ones((3, 0)), counts, [counts[rank]] * 3).shape == (3 * counts[rank], 0)
    assert world.scatter(np.ones((3, 0)), empty_rows, 0, counts) is empty_rows
    rows = np.arange(36).reshape(6, 2, 3)
    for shape in ((2, 2, 3), (12,)):
        assert np.array_equal(world.scatter(rows, np.zeros(shape, int), 0).ravel(), rows[2 * rank:][:2].ravel())
    for call in [lambda: world.all_gather(empty_rows), lambda: world.gather(empty_rows, root=0),
                 lambda: world.all_gather(empty_rows, [1, 1, 1] if rank == 2 else counts),
                 lambda: world.all_to_all(np.ones((3 + 3 * rank, 0))),
                 lambda: world.scatter(np.ones((6, 0)), empty_rows, 0),
                 lambda: world.scatter(rows[:, 0], np.zeros((3, 2) if rank == 1 else (2, 3), int), 0),
                 lambda: world.scatter(rows, np.zeros((2, 3, 2) if rank == 1 else (2, 2, 3), int), 0),
                 lambda: world.scatter(rows[:3], np.zeros((3, 2) if rank == 1 else (2, 3), int), 0)]:
        with pytest.raises(rankscan.MismatchError):
            call()
        world.recover()


def check_wrapped_masks(world):
    class Variable(collections.UserList):
        def __init__(self, values):
            super().__init__(values.tolist())
            self.values = values

        def __array__(self, *arguments, **options):
            return self.values

    for wrap in (Variable, lambda values: collections.deque([values]), lambda values: [Variable(values)],
                 lambda values: collections.UserList([(Variable(values),)])):
        with pytest.raises(rankscan.InvalidArgumentError, match="masked"):
            world.all_reduce(wrap(np.ma.array([1, 999], mask=[False, True])), rankscan.SUM)
        world.recover()
        total = world.all_reduce(wrap(np.array([1, 2]).view(np.recarray)), rankscan.SUM)
        assert type(total) is np.ndarray and total.ravel().tolist() == [3, 6]
    assert world.all_reduce([range(2), bytearray([1, 2])], rankscan.SUM).tolist() == [[0, 3], [3, 6]]


def check_memory_order_of_parameters(world):
    def get_amount(table):
        return int(list(np.nditer(table))[1]) + (table.dtype.metadata or {}).get("fee", 0)

    table = np.array([[1, 2], [3, 4]])
    for later_table in (np.asfortranarray(table), np.flip(np.flip(table).copy()), np.broadcast_to(table[0], (2, 2)),
                        table.astype(np.dtype(int, metadata={"fee": 5}))):
        def get_tables(step, carry):
            return [later_table if carry[0] >= 200 else table]

        expected = 0
        for step in range(100):
            expected += 4 * get_amount(get_tables(step, [expected])[0])
        result = rankscan.StepLoop(world, rankscan.SUM, 100, partition_count=4, window=16).run_steps(
            [0], lambda context, tables, state, output: state + get_amount(tables[0]), get_parameters=get_tables)
        assert result.carry[0] == expected


def check_non_finite_states(world):
    def deposit(context, balances, output):
        balances[1] += 0.05
        balances[1] += 0.05
        balances[2] = late_value if context.step == 3 and not context.is_prediction else balances[2]

    def run_steps(are_close):
        loop = rankscan.StepLoop(world, rankscan.SUM, 7, partition_count=14, are_close=are_close)
        return loop.run_steps(np.array([np.nan, 0, 0, np.inf]), deposit).carry

    late_value = 0
    for are_close in (np.isclose, np.allclose, lambda expected, actual: abs(expected - actual) < 1e-9):
        assert np.allclose(run_steps(are_close), [np.nan, 9.8, 0, np.inf], equal_nan=True)
    late_value = np.nan
    with pytest.raises(rankscan.InvalidArgumentError, match="step 3: verification failed"):
        run_steps(np.isclose)


def check_mismatched_arrays(world):
    long_name = "field" * 20
    cases = [("<f8", "<i8"), (">f8", "<f8"), ("M8[s]", "M8[ms]"), ("S4", "U1"), ("i4,f4", "f4,i4"),
             ([(long_name, "<f8")], [(long_name, ">f8")]), ([("a", "i4", (2, 3))], [("a", "i4", (3, 2))])]
    for dtypes in cases:
        buffer = np.ones(2, dtypes[0]) if world.rank == 0 else np.zeros(2, dtypes[1])
        expected_bytes = buffer.tobytes()
        with pytest.raises(rankscan.MismatchError, match="data type"):
            world.broadcast(buffer, root=0)
        assert buffer.tobytes() == expected_bytes
        world.recover()
    with pytest.raises(rankscan.MismatchError, match=r"<f8\[3,2\]"):
        world.all_reduce(np.ones((3, 2) if world.rank == 1 else (2, 3)), rankscan.SUM)
    world.recover()
    values = np.ones(2, "f8" if world.rank == 1 else "i8")
    with pytest.raises(rankscan.MismatchError, match="data type"):
        world.start_all_reduce(values, rankscan.Operator("add", np.add, values[0] * 0), deferred=True).wait()
    world.recover()
    dtype = np.dtype([("a", np.longlong)], align=True) if world.rank == 1 else np.dtype([("a", "=i8")])
    assert world.broadcast(np.full(2, world.rank, dtype), root=2)["a"].tolist() == [2, 2]


def check_lossy_arguments(world):
    plain, masked = np.ones((2, 3)), np.ma.array(np.ones((2, 3)), mask=np.eye(2, 3))
    valid = {"input": plain, "operator": rankscan.SUM}
    cases = [({"input": masked}, "masked"), ({"input": list(masked)}, "masked"), ({"out": masked}, "masked"),
             ({"initial": masked}, "masked"), ({"initial": plain.T}, "shape"), ({"out": np.ones((3, 2))}, "shape")]
    for change, message in cases:
        with pytest.raises(rankscan.InvalidArgumentError, match=message):
            world.all_reduce(**(valid | change if world.rank == 0 else valid))
        world.recover()
    assert world.all_reduce(**valid, out=np.zeros(6)).tolist() == [world.size] * 6
    with pytest.raises(rankscan.InvalidArgumentError, match="masked"):
        world.broadcast(masked, root=0)
    world.recover()
    books = np.full(2, world.rank, [("price", "i8"), ("fee", "i8"), ("position", "i8")])
    world.broadcast(books[["price", "fee"]], root=0)
    assert books.tolist() == [(0, 0, world.rank)] * 2
    world.broadcast(books[["price", "fee", "position"]][1:], root=0)
    assert books["position"].tolist() == [world.rank, 0]
    with pytest.raises(rankscan.OperatorFailedError, match="masked"):
        world.all_reduce(plain, rankscan.Operator("divide", np.ma.divide, 1.0))


def check_nested_field_views(world):
    book = np.dtype([("price", "i8"), ("fee", "i4"), ("position", "i8")], align=True)
    accounts = np.full(2, world.rank, [("id", "i8"), ("books", book, 4)])
    for books in accounts["books"][0], accounts[1]["books"]:
        world.broadcast(books[["price", "fee"]], root=0)
        assert books.tolist() == [(0, 0, world.rank)] * 4
        assert world.broadcast(books, root=0)["position"].tolist() == [0] * 4
    assert accounts["id"].tolist() == [world.rank] * 2


def check_records_in_payload_field(world):
    order = np.dtype([("side", "u1"), ("quantity", "i8")], align=True)
    for payload in ("u1", 64), "V64":
        arena = np.zeros(1, [("size", "i8"), ("payload", payload)])
        orders = arena["payload"].view(order)
        orders["quantity"] = world.rank + 1
        assert (world.broadcast(orders, root=0)["quantity"] == 1).all()


def check_strided_view_of_pending_output(world):
    matrix = np.ones((3, 4), "i8")
    for view in matrix[1, ::2], matrix[::-1, 0]:
        world.start_all_reduce(np.ones(4, "i8"), rankscan.SUM, out=matrix[1])
        assert (world.all_reduce(matrix[::2], rankscan.SUM) == world.size).all()
        with pytest.raises(rankscan.InvalidArgumentError, match="an output of an incomplete request"):
            world.all_reduce(view, rankscan.SUM)
        world.recover()
    request = world.start_all_reduce(matrix, rankscan.SUM, out=matrix, deferred=True)
    request.wait_provisional()
    matrix[:] = 10
    assert (world.all_reduce(matrix[:, 0], rankscan.SUM) == 10 * world.size).all()
    request.wait()


def check_shadowed_signal_module(world):
    sys.modules["signal"] = type(sys)("signal")
    loop = rankscan.StepLoop(world, rankscan.SUM, 2)
    assert loop.run([0], None, lambda *arguments: None, lambda *arguments: None).carry[0] == 0


def check_field_view_of_unstructured_array(world):
    books = np.full(4, world.rank, "i8").view([("price", "i8"), ("position", "i8")])
    prices = books[["price"]]

    def add_prices(lower, upper):
        result = upper.copy()
        result["price"] += lower["price"]
        return result

    operator = rankscan.Operator("add_prices", add_prices, np.zeros((), prices.dtype))
    world.inclusive_scan(prices, operator, out=prices)
    assert books.tolist() == [(sum(range(world.rank + 1)), world.rank)] * 2
    world.broadcast(prices, root=0)
    assert books.tolist() == [(0, world.rank)] * 2
    with pytest.raises(rankscan.InvalidArgumentError, match="overlap"):
        world.exclusive_scan_with_total(prices, operator, out=prices, total_out=prices)


def check_long_field_view(world):
    books = np.full(300000, world.rank, [("price", "i8"), ("position", "i8")])
    world.broadcast(books[["price"]], root=1)
    assert (books == np.array((1, world.rank), books.dtype)).all()


def check_field_view_of_request(world):
    books = np.zeros(300000, [("price", "i8"), ("position", "i8")])
    books["price"] = world.rank + 1
    prices = books[["price"]]
    request = world.start_broadcast(prices, root=1)
    books["position"] = 7
    assert request.wait() is prices
    assert (books == np.array((2, 7), books.dtype)).all()
    books["price"] = 1
    assert request.test() and (books["price"] == 1).all()

    request = world.start_broadcast(prices, root=1, deferred=True)
    request.wait_provisional()
    books["price"] = 7
    later_request = world.start_all_reduce(books.view("i8"), rankscan.SUM)
    request.wait()
    assert (later_request.wait() == 7 * world.size).all()
    assert (books["price"] == 1).all()

    books["position"] = world.rank
    world.start_broadcast(books[["position"]], root=1)
    world.barrier()
    world.recover()
    assert (books["position"] == 1).all()
    world.restore_mark()

    for read_output in (lambda: world.all_reduce(books.view("i8"), rankscan.SUM),
                        lambda: world.broadcast(books, root=0), lambda: world.broadcast(prices, root=0)):
        world.start_broadcast(prices, root=1)
        with pytest.raises(rankscan.InvalidArgumentError, match="an output of an incomplete request"):
            read_output()
        world.recover()


def check_exit_in_fold(world):
    def fold_step(step, phase, values):
        if step >= 500 and phase == 0:
            sys.exit("mispredicted")
        if step == 1000:
            sys.exit("sequential")
        values[0] = 1

    def run_loop(step_count):
        return rankscan.StepLoop(world, rankscan.SUM, step_count, window=64).run(
            [0], lambda step, carry: int(carry[0] >= 500 * world.size), fold_step, lambda *arguments: None)

    assert run_loop(1000).carry[0] == 1000 * world.size
    with pytest.raises(SystemExit if world.rank == 0 else (SystemExit, rankscan.OperatorFailedError),
                       match="sequential"):
        run_loop(1001)


def check_base_exception_of_step(world):
    class Rejection(BaseException):
        pass

    def reject(*arguments):
        raise Rejection("rejected")

    def add_bounded(lower, upper):
        return reject() if (upper < 0).any() else lower + upper

    assert run_mispredicted_loop(world, reject).carry[0] == 1000 * world.size
    loop = rankscan.StepLoop(world, rankscan.Operator("add", add_bounded, 0, exact=True), 100, window=16)
    result = loop.run([0], lambda step, carry: int(carry[0]),
                      lambda step, total, values: [1 if total == step * world.size else -1], lambda *arguments: None)
    assert result.carry[0] == 100 * world.size
    with pytest.raises(Rejection if world.rank == 0 else (Rejection, rankscan.OperatorFailedError), match="rejected"):
        rankscan.StepLoop(world, rankscan.SUM, 10).run([0], None, reject, reject)


def add_wrapper(function):
    return lambda *arguments: function(*arguments)


def check_exit_in_fold_with_signal_handler(world):
    signal.signal(signal.SIGUSR1, lambda *arguments: sys.exit(1))
    check_exit_in_fold(world)


@contextlib.contextmanager
def expect_interrupt(world, error_type, text, ranks=(1,)):
    """A rank that becomes idle after its signal aborts its call. The others then get no text, and maybe no signal."""
    with pytest.raises(BaseException) as raised:
        yield raised
    if raised.type is rankscan.CallInterruptedError and set(ranks) != {world.rank}:
        raised.match("was interrupted")
    else:
        assert raised.type is (error_type if world.rank in ranks else rankscan.OperatorFailedError), raised.value
        raised.match(text)


def run_mispredicted_loop(world, on_misprediction, ranks=(1,)):
    def fold_step(step, phase, values):
        if step >= 500 and phase == 0 and world.rank in ranks:
            return on_misprediction()
        values[0] = 1

    return rankscan.StepLoop(world, rankscan.SUM, 1000, window=64).run(
        [0], lambda step, carry: int(carry[0] >= 500 * world.size), fold_step, lambda *arguments: None)


def check_exception_of_signal_handler(world):
    def raise_error(*arguments):
        raise error_type("watchdog")

    def remove_and_raise(number, frame):
        del number, frame
        signal.signal(signal.SIGALRM, signal.SIG_IGN)
        raise_error()

    class Watchdog:
        def __call__(self, number, frame):
            frame = frame.f_back
            raise_error()

    handlers = [raise_error, remove_and_raise, Watchdog(), Watchdog().__call__, add_wrapper(remove_and_raise),
                functools.partial(Watchdog.__call__, None)]
    for ranks in ((1,), range(world.size)):
        messages = []
        for error_type, handler in itertools.product((TimeoutError, SystemExit), handlers):
            signal.signal(signal.SIGALRM, handler)
            with expect_interrupt(world, error_type, "watchdog", ranks) as raised:
                run_mispredicted_loop(world, lambda: signal.raise_signal(signal.SIGALRM), ranks)
            messages.append(str(raised.value))
            world.recover()
        assert any("watchdog" in message for message in messages)
    # The wrapper has the handler's code object.
    signal.signal(signal.SIGALRM, add_wrapper(raise_error))
    assert run_mispredicted_loop(world, lambda: add_wrapper(divmod)(1, 0)).carry[0] == 1000 * world.size


def check_exit_of_native_signal_handler(world):
    # It calls sys.exit(number) without a Python frame.
    signal.signal(signal.SIGALRM, functools.partial(min, key=sys.exit))
    with expect_interrupt(world, SystemExit, f"{signal.SIGALRM:d}$"):
        run_mispredicted_loop(world, lambda: signal.raise_signal(signal.SIGALRM))


def check_exception_of_native_signal_handler(world):
    signal.signal(signal.SIGALRM, divmod)  # It raises TypeError without a Python frame.
    with expect_interrupt(world, TypeError, "divmod"):
        run_mispredicted_loop(world, lambda: signal.raise_signal(signal.SIGALRM))
    world.recover()
    assert signal.getsignal(signal.SIGALRM) is divmod
    # A handler that has returned in an earlier step is not the origin of an exception.
    signal.signal(signal.SIGALRM, slice)
    result = rankscan.StepLoop(world, rankscan.SUM, 100, window=16).run(
        [0], lambda step, carry: int(carry[0]), lambda step, total, values: [1 // (total == step * world.size)],
        lambda *arguments: signal.raise_signal(signal.SIGALRM))
    assert result.carry[0] == 100 * world.size


def check_exit_of_handler_that_assigns_its_parameters(world):
    def exit_with_names(number, frame):
        number, frame = signal.Signals(number).name, frame.f_code.co_name
        sys.exit(f"{number} in {frame}")

    signal.signal(signal.SIGALRM, exit_with_names)
    with expect_interrupt(world, SystemExit, "SIGALRM in"):
        run_mispredicted_loop(world, lambda: signal.raise_signal(signal.SIGALRM))


def check_exit_of_step_within_except_clause(world):
    signal.signal(signal.SIGALRM, lambda number, frame: 1 / 0)
    try:
        signal.raise_signal(signal.SIGALRM)
    except ZeroDivisionError:
        assert run_mispredicted_loop(world, sys.exit).carry[0] == 1000 * world.size


def check_exception_of_step_with_code_of_signal_handler(world):
    def fail_job(number=None, frame=None):
        raise RuntimeError("mispredicted")

    for function in (fail_job, add_wrapper(fail_job)):
        signal.signal(signal.SIGALRM, function)
        assert run_mispredicted_loop(world, function).carry[0] == 1000 * world.size


def check_exit_after_exception_of_signal_handler(world):
    def exit_in_except_clause():
        try:
            signal.raise_signal(signal.SIGALRM)
        except ZeroDivisionError:
            sys.exit("watchdog")

    def exit_with_cause():
        try:
            signal.raise_signal(signal.SIGALRM)
        except ZeroDivisionError as error:
            cause = error
        raise SystemExit("watchdog") from cause

    def exit_with_itself_as_cause():
        error = SystemExit("mispredicted")
        raise error from error

    signal.signal(signal.SIGALRM, lambda *arguments: 1 // 0)
    for function in (exit_in_except_clause, exit_with_cause):
        with expect_interrupt(world, SystemExit, "watchdog"):
            run_mispredicted_loop(world, function)
        world.recover()
    assert run_mispredicted_loop(world, exit_with_itself_as_cause).carry[0] == 1000 * world.size
    try:
        signal.raise_signal(signal.SIGALRM)
    except ZeroDivisionError:  # It becomes the __context__ of each exception in the loop.
        assert run_mispredicted_loop(world, {}.popitem).carry[0] == 1000 * world.size


def check_frame_whose_locals_are_no_dictionary(world):
    record = np.array([(0, signal.raise_signal)], [("price", "i8"), ("send_signal", "O")])[0]
    with pytest.raises(rankscan.OperatorFailedError, match="IndexError"):
        rankscan.StepLoop(world, rankscan.SUM, 10).run(
            [0], None, lambda *arguments: eval("price[3]", {}, record), lambda *arguments: None)
    world.recover()
    signal.signal(signal.SIGALRM, lambda *arguments: sys.exit("watchdog"))
    with expect_interrupt(world, SystemExit, "watchdog"):
        run_mispredicted_loop(world, lambda: eval(f"send_signal({signal.SIGALRM:d})", {}, record))


def check_signal_while_an_exception_is_formatted(world):
    class SignallingError(Exception):
        def __str__(self):
            signal.raise_signal(signal.SIGALRM)

    def raise_error():
        raise SignallingError

    signal.signal(signal.SIGALRM, lambda *arguments: 1 // 0)
    with expect_interrupt(world, ZeroDivisionError, "by zero"):
        run_mispredicted_loop(world, raise_error)


def check_signal_while_a_result_is_converted(world):
    class SignallingVector:
        def __array__(self, *arguments, **keywords):
            signal.raise_signal(signal.SIGALRM)

    signal.signal(signal.SIGALRM, lambda *arguments: 1 // 0)
    with expect_interrupt(world, ZeroDivisionError, "by zero"):
        run_mispredicted_loop(world, SignallingVector)


def check_identity_parameters(world):
    @dataclasses.dataclass(eq=False)
    class Tier:
        fee: int

    standard, premium, overwritten = Tier(1), Tier(2), Tier(0)
    rebates = {premium: 1000}
    reused_list = [standard, overwritten]

    def select_tier(step, carry):
        return premium if step % 2 else standard

    def overwrite_parameters(step, carry):
        reused_list[0] = select_tier(step, carry)
        overwritten.fee = step
        return reused_list

    def compute_amount(tiers):
        return rebates.get(tiers[0], 0) + tiers[1].fee

    for get_parameters in (lambda step, carry: (select_tier(step, carry), Tier(step)), overwrite_parameters):
        result = rankscan.StepLoop(world, rankscan.SUM, 100, window=16).run(
            [0], get_parameters, lambda step, tiers, values: values + compute_amount(tiers),
            lambda step, tiers, state, output: output.add_to_digest(compute_amount(tiers)))
        assert result.carry[0] == result.digest == (50 * 1000 + sum(range(100))) * world.size


def run_tier_loop(world, select_tier, get_amount, **options):
    """Compares a loop with its sequential program. The parameters are select_tier(level), and the carry sets level."""
    def get_tier(step, carry):
        return select_tier(int(carry[0]) // (20 * world.size) % 3)

    result = rankscan.StepLoop(world, rankscan.SUM, 200, window=16, **options).run(
        [0, 0], get_tier, lambda step, tier, values: [1, get_amount(tier)],
        lambda step, tier, state, output: output.add_to_digest(get_amount(tier)))
    expected = sum(get_amount(get_tier(step, [step * world.size])) for step in range(200)) * world.size
    assert result.carry[1] == result.digest == expected
    return result.statistics


@dataclasses.dataclass(eq=False)
class FeeTier:
    fee: int


def check_constants_with_equal_fields(world):
    class SharedTier(FeeTier):
        def __deepcopy__(self, memo):
            return self

    for tier_type, is_uniform in itertools.product((FeeTier, SharedTier), (False, True)):
        tiers = [tier_type(1) for _ in range(3)]
        rebates = dict(zip(tiers, (10, 200, 3000)))
        reused_list = [None]

        def overwrite_list(level):
            reused_list[0] = tiers[level]
            return reused_list

        def overwrite_fee(level):
            tiers[0].fee = level
            return tiers[0]

        cases = [(tiers.__getitem__, rebates.__getitem__), (overwrite_list, lambda items: rebates[items[0]]),
                 (lambda level: tiers[1] if level == 1 else tier_type(1), lambda tier: rebates.get(tier, 0)),
                 (lambda level: [tiers[0], tiers[1], tiers[level % 2], tier_type(1)], lambda items: rebates[items[2]]),
                 (lambda level: {tiers[level]: 0}, lambda table: sum(map(rebates.__getitem__, table)))]
        if tier_type is FeeTier:
            cases.append((overwrite_fee, lambda tier: rebates.get(tier, 0) + tier.fee))
        for select_tier, get_amount in cases:
            run_tier_loop(world, select_tier, get_amount, has_uniform_parameters=is_uniform)


def check_constants_in_shared_objects(world):
    class SharedTier(FeeTier):
        def __deepcopy__(self, memo):
            return self

    @dataclasses.dataclass
    class SharedTerms:
        tiers: list

        def __deepcopy__(self, memo):
            return self

    tiers = [SharedTier(1) for _ in range(3)]
    rebates = dict(zip(tiers, (10, 200, 3000)))
    cases = [(lambda level: ((tiers[level], 1),), lambda items: rebates[items[0][0]]),
             (lambda level: (SharedTier(level), 1), lambda items: items[0].fee),
             (lambda level: SharedTerms([tiers[level]]), lambda terms: rebates[terms.tiers[0]])]
    for (select_tier, get_amount), cache_size in itertools.product(cases, (0, None)):
        statistics = run_tier_loop(world, functools.lru_cache(cache_size)(select_tier), get_amount)
        assert statistics["parameter_change_count"] == 9


def check_expiring_identity_parameters(world):
    def select_tier(level):
        nonlocal call_count
        call_count += 1
        return [make_tier(level, offset, (call_count + offset) // (17 + world.rank)) for offset in (0, 4, 8)]

    call_count = 0
    make_tier = functools.cache(lambda level, offset, generation: FeeTier(level))
    assert run_tier_loop(world, select_tier, lambda tiers: tiers[0].fee)["parameter_change_count"] == 9


def check_constants_with_cached_closure(world):
    class LazyTier(FeeTier):
        @functools.cached_property
        def compute_fee(self):
            return lambda quantity: self.fee * quantity

    for fees, is_uniform in itertools.product(((1, 2, 3), (1, 1, 1)), (True, False)):
        tiers = [LazyTier(fee) for fee in fees]
        rebates = dict(zip(tiers, (10, 200, 3000)))
        run_tier_loop(world, tiers.__getitem__, lambda tier: tier.compute_fee(3) + rebates.get(tier, 0),
                      has_uniform_parameters=is_uniform)


def check_new_and_cached_identity_parameters(world):
    for cache_size in (0, 1, 2, None):
        select_tier = functools.lru_cache(cache_size)(FeeTier)
        assert run_tier_loop(world, select_tier, lambda tier: tier.fee)["parameter_change_count"] == 9
        run_tier_loop(world, functools.lru_cache(cache_size)(lambda level: FeeTier(1)), lambda tier: tier.fee)


def check_overwritten_object_behind_own_equality(world):
    tier = FeeTier(0)

    class Terms:
        def __init__(self, level):
            self.level, self.tier = level, tier
            tier.fee = level

        def __eq__(self, other):
            return self.level == other.level

    result = rankscan.StepLoop(world, rankscan.SUM, 100, window=16).run(
        [0], lambda step, carry: Terms(step), lambda step, terms, values: [terms.tier.fee], lambda *arguments: None)
    assert result.carry[0] == sum(range(100)) * world.size


def check_loop_without_identity(world):
    """Stores rank N's output in the directory f"{RUNS[N]}{N}". The input is ord(RUNS[0])."""
    runs = os.environ["RUNS"]
    output = rankscan.OutputOptions(f"{runs[world.rank]}{world.rank}", resume=True)
    try:
        rankscan.StepLoop(world, rankscan.SUM, 4, output=output).run(
            [0], None, lambda *arguments: [ord(runs[0])], lambda step, _, state, output: output.append_bytes(state))
    except rankscan.Error as error:
        print(error, flush=True)


def check_dictionary_order(world):
    def get_fees(step, carry):
        names = "ab" if world.rank == 0 or carry[0] < 30 else "ba"
        return dict.fromkeys(names, 1)

    try:
        result = rankscan.StepLoop(world, rankscan.SUM, 100, window=16).run(
            [0], get_fees, lambda step, fees, values: [fees["a"]], lambda *arguments: None)
        assert result.carry[0] == 100 * world.size
    except rankscan.MismatchError:
        print("mismatch", flush=True)


def check_cached_closure_of_one_rank(world):
    @dataclasses.dataclass
    class Schedule:
        fee: int

        @functools.cached_property
        def compute_fee(self):
            return lambda: self.fee

    get_schedule = functools.lru_cache(2)(Schedule)
    result = rankscan.StepLoop(world, rankscan.SUM, 400, window=16).run(
        [0, 0], lambda step, carry: get_schedule(int(carry[0]) // (20 * world.size)),
        lambda step, schedule, values: [1, schedule.compute_fee() if world.rank == 1 else schedule.fee],
        lambda *arguments: None)
    assert result.carry[1] == world.size * sum(step // 20 for step in range(400))


def check_shared_object_with_own_getattr(world):
    class Settings:
        def __getattr__(self, name):
            return {"fee": 3}[name]

        def __deepcopy__(self, memo):
            return self

    settings = Settings()
    result = rankscan.StepLoop(world, rankscan.SUM, 10).run(
        [0], lambda step, carry: [settings], lambda step, items, values: [items[0].fee], lambda *arguments: None)
    assert result.carry[0] == 30 * world.size


def check_exception_with_surrogate(world):
    def fold_step(*arguments):
        raise OSError(os.fsdecode(b"trades-\xff.csv"))

    with pytest.raises(rankscan.OperatorFailedError, match="OSError: trades-"):
        rankscan.StepLoop(world, rankscan.SUM, 1).run([0], None, fold_step, lambda *arguments: None)


def check_forked_child(world):
    request = world.start_all_reduce(make_input(world.rank), COMPOSE)
    child = os.fork()
    if child == 0:
        # These mappings take the addresses at which the parent has its shared memory.
        mappings = [mmap.mmap(-1, 1 << 16) for _ in range(1000)]
        for method in (world.barrier, world.get_recovery_count, request.wait):
            with pytest.raises(RuntimeError, match="inherited through fork"):
                method()
        world.close()
        assert not any(mapping[0] for mapping in mappings)
        sys.exit(0)
    assert os.waitpid(child, 0)[1] == 0
    assert np.array_equal(request.wait(), fold_inputs(world.size))


def check_exit_during_daemon_calls(world):
    """At exit, one thread makes call after call, and another waits in a call that no other rank makes."""
    has_started = threading.Event()

    def run_calls(communicator):
        with contextlib.suppress(rankscan.Error):
            while True:
                communicator.all_reduce(make_input(0), COMPOSE)
                has_started.set()

    groups = [world.split(0) for _ in range(world.size)]
    for communicator in (groups[world.rank], world.split(0)):
        threading.Thread(target=run_calls, args=(communicator,), daemon=True).start()
    assert has_started.wait(30)
    world.barrier()


def check_exit_during_daemon_operator(world):
    """The operator never returns, and takes the GIL again and again while the interpreter is finalized."""
    has_started = threading.Event()

    def loop_forever(lower, upper):
        has_started.set()
        while True:
            time.sleep(0.0001)

    arguments = ([1], rankscan.Operator("endless", loop_forever, 0), None, [1])
    threading.Thread(target=world.split(world.rank).all_reduce, args=arguments, daemon=True).start()
    assert has_started.wait(30)


def check_operator_failures(world):
    cases = [(lambda lower, upper: 1 // 0, "ZeroDivisionError"), (lambda lower, upper: lower / 2, "dtype float64"),
             (lambda lower, upper: lower[:1], "shape"), (lambda lower, upper: world.barrier(), "is in a call")]
    for function, message in cases:
        with pytest.raises(rankscan.OperatorFailedError, match=message):
            world.all_reduce([1, 2], rankscan.Operator("faulty", function, 0))
        world.recover()


def check_interrupt(world):
    """Rank 0's second thread can see the call and send SIGINT only if the waiting thread has released the GIL."""
    def interrupt_call():
        with pytest.raises(RuntimeError, match="is in a call"):
            while True:
                world.get_statistics()
        os.kill(os.getpid(), signal.SIGINT)

    other = world.split(0)
    if world.rank == 0:
        threading.Thread(target=interrupt_call).start()
        with pytest.raises(KeyboardInterrupt):
            world.barrier()
    other.barrier()
    with pytest.raises(rankscan.CallInterruptedError):
        world.barrier()


def check_host_of_each_rank(world):
    assert (world.get_host_index(), world.get_host_count()) == (min(world.rank, 1), 2)
    assert world.poll_job_request() is None


def check_fail_call(world):
    for error_class in (rankscan.InvalidArgumentError, rankscan.ResourceExhaustedError):
        with pytest.raises(error_class, match="no input") as raised:
            if world.rank == 1:
                world.fail_call("no input", is_resource_exhausted=error_class is rankscan.ResourceExhaustedError)
            else:
                world.barrier()
        assert raised.value.failed_ranks == (1,)
        world.recover()


def check_kill_after_completion(world):
    world.barrier()
    if world.rank == 1:
        world.declare_job_complete()
        os.kill(os.getpid(), signal.SIGKILL)


def check_stop_request(world):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    print(world.poll_job_request(), flush=True)
    while not (request := world.poll_job_request()):
        time.sleep(0.01)
    print(request, flush=True)


def check_stopped_loop(world):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    loop = rankscan.StepLoop(world, rankscan.SUM, 1 << 40, on_start=lambda step: print(step, flush=True),
                             on_finish=print)
    with pytest.raises(rankscan.CallInterruptedError, match="the job was stopped after") as raised:
        loop.run([0], lambda step, carry: None, lambda step, parameters, input: [1], lambda *arguments: None)
    print(raised.value.code, flush=True)


def check_restart(world):
    if world.get_recovery_count() == 0:
        if world.rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(rankscan.RankFailedError) as raised:
            world.exclusive_scan(make_input(world.rank), COMPOSE)
        assert raised.value.failed_ranks == (1,) and raised.value.is_transient
        world.recover()
    world.restore_mark()
    assert np.array_equal(world.exclusive_scan(make_input(world.rank), COMPOSE), fold_inputs(world.rank))


def check_marks(world):
    state = np.zeros((), np.dtype([("is_started", "?"), ("step", "i8"), ("total", "i8")], align=True))
    state.reshape(1).view("u1")[1:8] = world.rank  # The padding is not compared.
    while True:
        try:
            world.restore_mark(state)
            while state["step"] < 6:
                world.set_mark(state)
                prefix, total = world.exclusive_scan_with_total([100 * state["step"]], rankscan.SUM)
                assert prefix[0] == 100 * state["step"] * world.rank
                if (state["step"], world.rank, world.get_recovery_count()) == (3, 1, 0):
                    os.kill(os.getpid(), signal.SIGKILL)
                state["step"] += 1
                state["total"] += total[0]
            world.barrier()
            break
        except rankscan.RankFailedError:
            world.recover()
    assert (state["total"], world.get_recovery_count()) == (1500 * world.size, 1)
    world.set_mark(np.full((), world.rank, state.dtype))
    with pytest.raises(rankscan.MismatchError, match="the state of mark"):
        world.barrier()
    world.recover()
    with pytest.raises(rankscan.InvalidArgumentError, match="has the type bytes"):
        world.restore_mark()


def check_type_of_mark(world):
    state = np.zeros(2, np.int64)
    world.restore_mark(state)
    world.set_mark((1, 3000))
    for other_state in (np.int64(1), np.uint64(3000)), state.reshape(2, 1):
        with pytest.raises(rankscan.InvalidArgumentError, match=r"that of restore_mark\(\) had <i8\[2\]"):
            world.set_mark(other_state)


if __name__ == "__main__":
    communicator = rankscan.connect()  # Not closed here: the package closes it at exit.
    globals()[f"check_{sys.argv[1]}"](communicator)
