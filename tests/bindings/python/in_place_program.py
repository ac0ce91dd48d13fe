"""One rank of the Python tests of in-place steps and touched elements: `in_place_program.py NAME` runs check_NAME."""

import dataclasses
import functools
import sys
import time
import weakref

import numpy as np
import pytest

import rankscan

MODULUS = 1_000_003
IDENTITY = np.eye(2, dtype=np.int64)
ELEMENT_COUNT = 40
INITIAL = np.array([[[1, index], [0, 1]] for index in range(ELEMENT_COUNT)])
STEP_COUNT = 60


def compose(lower, upper):
    return upper @ lower % MODULUS


COMPOSE = rankscan.Operator("compose", compose, IDENTITY, exact=True, element_wise=True)


def get_surcharge(step, carry):
    return int(carry[4, 0, 1] % 3)


def list_indices(step, rank):
    return (7 * step + rank + np.array([2, 0])) % ELEMENT_COUNT


def update_elements(step, surcharge, rank, elements):
    return compose(elements, np.array([[3, step + surcharge + rank], [0, 1]]))


def fold_dense(step, surcharge, vector):
    indices = list_indices(step, world.rank)
    vector[indices] = update_elements(step, surcharge, world.rank, vector[indices])


def apply_dense(step, surcharge, state, output):
    output.add_to_digest(state[list_indices(step, world.rank)].sum())
    fold_dense(step, surcharge, state)


def apply_sparse(step, surcharge, state, output=None):
    assert len(state) == ELEMENT_COUNT and state.touch_elements([]).shape == (0, 2, 2)
    indices = list_indices(step, world.rank)
    for part in [indices] if step % 2 else [indices[:1].tolist(), indices[1:].astype(np.uint8)]:
        elements = state.touch_elements(part)
        if output is not None:
            output.add_to_digest(elements.sum())
        elements[:] = update_elements(step, surcharge, world.rank, elements)


def make_loop(operator=COMPOSE, **options):
    return rankscan.StepLoop(world, operator, STEP_COUNT, **options)


def check_result(result):
    carry, digest = INITIAL.copy(), 0
    for step in range(STEP_COUNT):
        surcharge = get_surcharge(step, carry)
        for rank in range(world.size):
            indices = list_indices(step, rank)
            digest += carry[indices].sum()
            carry[indices] = update_elements(step, surcharge, rank, carry[indices])
    assert np.array_equal(result.carry, carry) and result.digest == digest


def check_results():
    def return_successor(step, surcharge, state, output):
        successor = state.copy()
        apply_dense(step, surcharge, successor, output)
        return successor

    for options in [{}, {"has_uniform_parameters": True}, {"window": 1}, {"window": 1, "has_uniform_parameters": True}]:
        for apply in (apply_dense, return_successor):
            check_result(make_loop(is_in_place=True, **options).run(INITIAL, get_surcharge, fold_dense, apply))
        check_result(make_loop(**options).run_sparse(INITIAL, get_surcharge, apply_sparse, apply_sparse))

    def deposit(step, parameters, balances, output=None):
        assert parameters is None
        accounts, positions = np.unique([step % 6, 4, 4], return_inverse=True)
        np.add.at(balances.touch_elements(accounts), positions, 1)

    result = make_loop(rankscan.SUM).run_sparse(np.zeros((2, 3), np.int32), None, deposit, deposit)
    assert (result.carry / world.size).tolist() == [[10, 10, 10], [10, 130, 10]]


def check_broken_promise():
    def add_one(step, parameters, vector):
        vector += 1

    # Rank 1 sees the error of rank 0, which shares its core, and removes it.
    def apply_with_cancelling_errors(step, parameters, state, output):
        output.add_to_digest(state[0])
        state += {0: 2, 1: 0}.get(world.rank, 1) if step == 41 else 1

    def apply_with_one_error(step, parameters, state, output):
        state += 2 if (step, world.rank) == (41, 0) else 1

    loop = make_loop(rankscan.SUM, is_in_place=True)
    assert loop.run([0], None, add_one, apply_with_cancelling_errors).digest == sum(range(STEP_COUNT * world.size)) + 1
    with pytest.raises(rankscan.InvalidArgumentError, match="step 41: verification failed"):
        loop.run([0], None, add_one, apply_with_one_error)
    world.recover()
    subtract = rankscan.Operator("subtract", lambda lower, upper: lower - upper, np.int64(0), exact=True)
    with pytest.raises(rankscan.InvalidArgumentError, match="step 0: verification failed"):
        make_loop(subtract).run([0], None, add_one, lambda *arguments: None)
    world.recover()

    @dataclasses.dataclass
    class Rates:
        table: np.ndarray
        name: str

    def get_rates(step, carry):
        table = np.frombuffer(np.random.bytes(16), np.dtype([("tier", "i1"), ("rate", "i8")], align=True)).copy()
        table["tier"], table["rate"] = 1, step // 20
        return Rates(table, "deviating" if world.rank == deviating_rank else "standard")

    loop = make_loop(rankscan.SUM, has_uniform_parameters=True)
    deviating_rank = None
    assert loop.run([0], get_rates, add_one, lambda *arguments: None).carry[0] == STEP_COUNT * world.size
    deviating_rank = 1
    with pytest.raises(rankscan.Error, match="different values on different ranks"):
        loop.run([0], get_rates, add_one, lambda *arguments: None)


def check_byte_order():
    # The inputs differ from the identity only in bytes that are padding in the native byte order.
    dtype = np.dtype(np.longdouble).newbyteorder()
    operator = rankscan.Operator("max", lambda lower, upper: np.maximum(lower, upper).astype(dtype), np.ones((), dtype),
                                 exact=True, element_wise=True)

    def raise_element(step, parameters, vector, output=None):
        vector[step] = max(vector[step], 1 + (world.rank + 1) * 2.0**-40)

    loop = make_loop(operator, is_in_place=True)
    result = loop.run(np.ones(STEP_COUNT, dtype), None, raise_element, raise_element)
    assert np.all(result.carry == 1 + world.size * 2.0**-40)


def check_padding():
    dtype = np.dtype([("count", "i2"), ("sum", np.longdouble)], align=True)
    random = np.random.default_rng(world.rank)

    def add_fields(lower, upper):
        result = random.integers(256, size=lower.nbytes, dtype=np.uint8).view(dtype)
        for name in ("count", "sum"):
            np.add(lower[name], upper[name], out=result[name])
        return result

    def add_one(step, parameters, vector, output=None):
        return add_fields(vector, np.ones(3, dtype))

    operator = rankscan.Operator("add-fields", add_fields, np.zeros((), dtype), exact=True, element_wise=True)
    loop = make_loop(operator, is_in_place=True)
    result = loop.run(np.zeros(3, dtype), lambda step, carry: None, add_one, add_one)
    assert result.carry.tolist() == [(STEP_COUNT * world.size,) * 2] * 3


def check_invalid_indices():
    def touch_twice(view):
        view.touch_elements([3])
        view.touch_elements([5, 3])

    def resize_elements(view):
        view.touch_elements([1, 2]).resize(1, refcheck=False)

    cases = [(lambda view: view.touch_elements([ELEMENT_COUNT]), "IndexError: index 40 is out of range"),
             (lambda view: view.touch_elements([-1]), "index -1 is negative"),
             (lambda view: view.touch_elements([1, 1]), "index 1 is touched twice"),
             (lambda view: view.touch_elements([1.0]), "expected a sequence of integers"),
             (lambda view: view.touch_elements([True]), "expected a sequence of integers"),
             (lambda view: view.touch_elements(1), "expected a sequence of integers"),
             (lambda view: view.touch_elements([1]) + 1, "the result is not None"),
             (touch_twice, "index 3 is touched twice"), (resize_elements, "have changed")]
    for use_view, message in cases:
        with pytest.raises(rankscan.OperatorFailedError, match=f"rank 1: .*{message}"):
            make_loop().run_sparse(INITIAL, get_surcharge,
                                   lambda step, surcharge, view: use_view(view) if world.rank == 1 else None,
                                   lambda *arguments: None)
        world.recover()

    def fold_after_a_handled_error(step, surcharge, view):
        views.append(view)
        with pytest.raises(ValueError):
            view.touch_elements(2 * list_indices(step, world.rank).tolist())
        apply_sparse(step, surcharge, view)

    views: list[rankscan.SparseView] = []
    check_result(make_loop().run_sparse(INITIAL, get_surcharge, fold_after_a_handled_error, apply_sparse))
    with pytest.raises(RuntimeError, match="only during"):
        views[0].touch_elements([0])


def check_exact_identity():
    def count_applications(**options):
        counts = []

        def compose_and_count(lower, upper):
            counts.append(len(lower))
            time.sleep(1e-5 * len(lower))  # The library skips applications only if they are costly.
            return compose(lower, upper)

        operator = rankscan.Operator("counted", compose_and_count, IDENTITY, exact=True, element_wise=True, **options)
        check_result(make_loop(operator, window=4).run(INITIAL, get_surcharge, fold_dense, apply_dense))
        return world.all_reduce(sum(counts), rankscan.SUM)

    # It saves those of the prediction, but the verification applies a Python operator to whole vectors.
    verification_count = STEP_COUNT * world.size * ELEMENT_COUNT
    prediction_count = count_applications() - verification_count
    assert 2 * (count_applications(exact_identity=True) - verification_count) < prediction_count


def check_equal_values():
    # The sign of a zero product depends on the grouping, unless the operator adds 0.0.
    dtype = np.dtype([("flag", "i1"), ("scale", "f8"), ("offset", "f4")])

    def compose_lines(lower, upper):
        result = upper.copy()
        result["scale"] *= lower["scale"]
        result["offset"] += upper["scale"] * lower["offset"] + 0.0
        return result

    def fold_line(step, parameters, line):
        line[0] = (0, -1, {3: 1, 4: -0.0}.get(world.rank, 0))

    operator = rankscan.Operator("lines", compose_lines, np.array((0, 1, 0), dtype), exact=True)
    make_loop(operator).run(np.array([(0, 1, -1)], dtype), None, fold_line, lambda *arguments: None)

    @dataclasses.dataclass
    class Terms:
        names: frozenset
        rate: np.ndarray
        round_fee: object

        @functools.cached_property
        def name_count(self):
            return len(self.names)

    def round_fee(fee):
        return int(fee)

    def get_terms(step, carry):
        rate = np.frombuffer(np.random.bytes(np.dtype(np.longdouble).itemsize), np.longdouble).copy()
        np.add(np.longdouble(step // 20), 1, out=rate)
        terms = Terms(frozenset("abcdefgh"), rate, round_fee)
        assert world.rank % 2 == 0 or terms.name_count == 8
        return terms

    def add_fee(step, terms, vector):
        vector += terms.round_fee(terms.rate[0]) * terms.name_count

    result = make_loop(rankscan.SUM, has_uniform_parameters=True).run([0], get_terms, add_fee, lambda *arguments: None)
    assert result.carry[0] == 20 * (1 + 2 + 3) * 8 * world.size


def check_changed_attributes():
    class Rates(np.ndarray):
        def __deepcopy__(self, memo):
            return make_rates(self.factor)

    def make_rates(factor):
        rates = np.ones(1, np.int64).view(Rates)
        rates.factor = factor
        return rates

    def add_rate(step, rates, vector):
        vector += int(rates[0]) * rates.factor

    result = make_loop(rankscan.SUM, has_uniform_parameters=True).run(
        [0], lambda step, carry: make_rates(step // 20), add_rate, lambda *arguments: None)
    assert result.carry[0] == 20 * (0 + 1 + 2) * world.size


def check_kept_and_changed_arrays():
    def get_and_change(step, carry):
        surcharge = get_surcharge(step, carry)
        if step % 4 == 0:
            carry.shape = (-1,)
        elif step % 4 == 1:
            carry.dtype = np.float64
        elif step % 4 == 2:
            carry.flags.writeable = False
        return surcharge

    def apply_and_keep(step, surcharge, state, output):
        apply_dense(step, surcharge, state, output)
        if step % 3 == 0:
            weak_references.append((weakref.ref(state), state.copy()))
        else:
            kept.append((state if step % 3 == 1 else state[:], state.copy()))
        assert all(reference() is None or np.array_equal(reference(), copy) for reference, copy in weak_references)

    kept, weak_references = [], []
    check_result(make_loop(is_in_place=True).run(INITIAL, get_and_change, fold_dense, apply_and_keep))
    assert kept and all(np.array_equal(array, copy) for array, copy in kept)


if __name__ == "__main__":
    world = rankscan.connect()
    globals()[f"check_{sys.argv[1]}"]()
