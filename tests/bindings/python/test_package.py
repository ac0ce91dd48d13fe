"""Tests of the Python package. RANKSCAN_BUILD_DIRECTORY names the CMake build."""

import collections
import copy
import dataclasses
import decimal
import functools
import itertools
import math
import os
import pickle
import shutil
import signal
import subprocess
import sys
import types
from pathlib import Path

import numpy as np
import pytest

import rankscan
from rankscan._parameters import are_equal

BUILD_DIRECTORY = Path(os.environ["RANKSCAN_BUILD_DIRECTORY"])
SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
TIMEOUT_SECONDS = 100


def run_command(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def run_rank_program(name, launch_options="", **options):
    return run_command(BUILD_DIRECTORY / "bin/rankscan", "run", "-n", "3", "--timeout", "30s", *launch_options.split(),
                       "--", sys.executable, Path(__file__).with_name("rank_program.py"), name, **options)


@pytest.mark.parametrize("name, launch_options", [
    ("collectives", ""), ("collectives", "--virtual-nodes 2"), ("builtin_operators", ""), ("affine_operator", ""),
    ("deferred_commit", "--virtual-nodes 3"), ("split", ""), ("invalid_arguments", ""), ("operator_failures", ""),
    ("interrupt", ""), ("restart", "--max-restarts 1"), ("marks", "--max-restarts 1"),
    ("mismatched_arrays", ""), ("type_of_mark", ""),
    ("mismatched_arrays", "--virtual-nodes 3"), ("lossy_arguments", ""), ("forked_child", ""),
    ("exit_during_daemon_calls", ""), ("exit_during_daemon_calls", "--virtual-nodes 3"),
    ("exit_during_daemon_operator", ""), ("group", "--virtual-nodes 2"), ("fail_call", ""),
    ("host_of_each_rank", "--virtual-nodes 2"), ("kill_after_completion", "--virtual-nodes 2"),
    ("identity_parameters", ""), ("exception_with_surrogate", ""),
    ("nested_field_views", ""), ("exit_in_fold", ""), ("records_in_payload_field", ""),
    ("strided_view_of_pending_output", ""), ("shadowed_signal_module", ""), ("field_view_of_request", ""),
    ("field_view_of_unstructured_array", ""), ("long_field_view", "--agreement none"),
    ("shared_object_with_own_getattr", ""), ("exchanges", "--virtual-nodes 2"),
    ("exchanged_rows", "--virtual-nodes 2"), ("wrapped_masks", ""), ("memory_order_of_parameters", ""),
    ("non_finite_states", ""), ("base_exception_of_step", ""),
])
def test_three_ranks(name, launch_options):
    run_rank_program(name, launch_options)


@pytest.mark.parametrize("launch_options", ["", "--cores 1"])
@pytest.mark.parametrize("name", ["constants_with_equal_fields", "new_and_cached_identity_parameters",
                                  "overwritten_object_behind_own_equality", "constants_in_shared_objects",
                                  "expiring_identity_parameters", "constants_with_cached_closure",
                                  "cached_closure_of_one_rank"])
def test_parameters_that_are_compared_by_identity(name, launch_options):
    run_rank_program(name, launch_options)


@pytest.mark.parametrize("name", ["exit_in_fold_with_signal_handler", "exception_of_signal_handler",
                                  "signal_while_an_exception_is_formatted", "signal_while_a_result_is_converted",
                                  "exception_of_step_with_code_of_signal_handler",
                                  "exit_after_exception_of_signal_handler", "exit_of_native_signal_handler",
                                  "frame_whose_locals_are_no_dictionary", "exception_of_native_signal_handler",
                                  "exit_of_handler_that_assigns_its_parameters", "exit_of_step_within_except_clause"])
def test_signal_handlers(name):
    run_rank_program(name)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="See journal/bugs/python/python-dictionary-order.md")
def test_known_issue_dictionary_order_differs_between_ranks():
    if "mismatch" in run_rank_program("dictionary_order"):
        pytest.fail("the loop has failed for parameters that are equal except for their order")


def test_directories_of_two_runs_without_an_identity_are_never_mixed(tmp_path):
    def run_job(runs):
        return run_rank_program("loop_without_identity", "--virtual-nodes 3", cwd=tmp_path,
                                env=os.environ | {"RUNS": runs})

    assert [run_job(runs) for runs in ("aaa", "bbb", "bab")] == [""] * 3
    states = rankscan.OutputReader(*(tmp_path / name for name in ("b0", "a1", "b2"))).read()
    assert list(memoryview(states).cast("q")) == [index * ord("b") for index in range(12)]
    with pytest.raises(rankscan.Error, match="belongs to another run"):
        rankscan.OutputReader(*(tmp_path / name for name in ("a0", "a1", "a2")))


@pytest.mark.parametrize("name, expected", [("stop_request", "None\nstop\n"), ("stopped_loop", "0\ninterrupted\n")])
def test_sigterm_to_the_only_launcher_requests_a_stop(name, expected):
    command = [BUILD_DIRECTORY / "bin/rankscan", "run", "-n", "1", "--no-label", "--", sys.executable,
               Path(__file__).with_name("rank_program.py"), name]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        first_line = launcher.stdout.readline()
        launcher.terminate()
        assert first_line + launcher.communicate(timeout=TIMEOUT_SECONDS)[0] == expected


@pytest.mark.parametrize("name", ["windows", "exceptions", "invalid_arguments", "stop_and_resume", "killed_ranks",
                                  "interrupt_in_a_speculated_step", "exit_during_a_daemon_loop",
                                  "lack_of_memory_on_one_rank", "killed_rank_in_a_subgroup_callback",
                                  "resume_with_other_padding", "interrupt_in_the_operator",
                                  "killed_rank_between_unnamed_subgroup_loops"])
def test_step_loop(name, tmp_path):
    restart_count = 2 if name.startswith("killed_rank") else 0
    run_command(BUILD_DIRECTORY / "bin/rankscan", "run", "-n", "3", "--timeout", "30s", "--virtual-nodes", "2",
                f"--max-restarts={restart_count}", "--", sys.executable,
                Path(__file__).with_name("step_loop_program.py"), name, cwd=tmp_path)


def test_step_loop_counts_chained_steps(tmp_path):
    run_command(BUILD_DIRECTORY / "bin/rankscan", "run", "-n", "3", "--timeout", "30s", "--virtual-nodes", "2",
                "--algorithm", "chained-tree", "--", sys.executable,
                Path(__file__).with_name("step_loop_program.py"), "chained_steps", cwd=tmp_path)


@pytest.mark.parametrize("name", ["results", "broken_promise", "padding", "invalid_indices", "exact_identity",
                                  "kept_and_changed_arrays", "byte_order", "equal_values", "changed_attributes"])
def test_in_place_loop(name):
    run_command(BUILD_DIRECTORY / "bin/rankscan", "run", "-n", "5", "--timeout", "30s", "--virtual-nodes", "2",
                "--cores", "1", "--", sys.executable, Path(__file__).with_name("in_place_program.py"), name)


@pytest.mark.parametrize("name, rank_count", [("step_forms", 2), ("step_forms", 9), ("restart", 3), ("task_error", 3),
                                              ("invalid_offsets", 2), ("unassigned_output", 2),
                                              ("rounding_step", 3), ("partitions_without_context", 2)])
def test_data_set(name, rank_count, tmp_path):
    run_command(BUILD_DIRECTORY / "bin/rankscan", "run", "-n", str(rank_count), "--timeout", "30s", "--virtual-nodes",
                "2", "--", sys.executable, Path(__file__).with_name("data_set_program.py"), name, tmp_path)


@dataclasses.dataclass
class Terms:
    rates: np.ndarray


def test_parameters_equal_only_their_own_copies():
    values = [None, 0, False, 0.0, -0.0, math.nan, "0", (0,), [0], (0, 0), {"a": 0}, {"b": 0}, np.zeros(2), np.zeros(1),
              np.zeros(2, int), np.array([math.nan]), np.ma.array([0], mask=True), np.ma.array([999999]),
              np.array([1 << 70]), np.array([1 << 71]), Terms(np.zeros(2)), Terms(np.ones(2)),
              decimal.Decimal("2.5"), decimal.Decimal("2.50"), decimal.Decimal("NaN"), complex(0, 0), complex(0, -0.0),
              np.array([0.0], np.longdouble), np.array([-0.0], np.longdouble), np.array([math.nan], np.clongdouble)]
    for first, second in itertools.product(values, repeat=2):
        assert are_equal(first, copy.deepcopy(second)) == (first is second), (first, second)


@dataclasses.dataclass
class DerivedRate:
    initial_rate: dataclasses.InitVar[int]

    def __post_init__(self, initial_rate):
        self.rate = initial_rate

    @functools.cached_property
    def percentage(self):
        return self.rate * 100


@dataclasses.dataclass(slots=True, frozen=True)
class SlottedRate:
    rate: int


class SlottedTerms(Terms):
    __slots__ = ("rate",)


def add_rate(base, *arguments):
    def make_value(rate):
        value = subclass(*arguments)
        value.rate = rate
        return value
    subclass = type("Subclass", (base,), {})
    return make_value


@dataclasses.dataclass
class FieldOverCachedProperty(DerivedRate):
    percentage: int = 0


def assign_cached_property(rate):
    value = DerivedRate(0)
    value.percentage = rate
    return value


@dataclasses.dataclass
class DerivedObjects:
    initial_rate: dataclasses.InitVar[int]

    def __post_init__(self, initial_rate):
        self.limit_fee = functools.partial(max, initial_rate)
        self.seeds = np.random.SeedSequence(7)
        self.terms = Terms(np.ones(2))
        self.terms.owner = self
        self.callback = self.__repr__
        self.history = collections.deque([types.SimpleNamespace(rates=np.ones(2))])
        self.accounts = [Terms(np.ones(2)) for _ in range(14)]
        for account in self.accounts:
            account.counterparties = self.accounts


class RateSet(Terms, set):
    def __init__(self, rates=()):
        Terms.__init__(self, np.ones(2))
        set.__init__(self, rates)

    def __eq__(self, other):
        return set.__eq__(self, other)


@pytest.mark.parametrize("make_value", [DerivedRate, SlottedRate, add_rate(Terms, np.ones(2)), DerivedObjects,
                                        lambda rate: FieldOverCachedProperty(0, rate), assign_cached_property,
                                        lambda rate: DerivedRate(bytes([rate])), lambda rate: DerivedRate({rate}),
                                        lambda rate: DerivedRate(collections.deque([np.full(2, rate)])),
                                        lambda rate: RateSet([rate]), lambda rate: Terms if rate == 1 else SlottedTerms,
                                        lambda rate: np.ma.array([0], mask=True, fill_value=rate),
                                        lambda rate: collections.defaultdict(functools.partial(int, rate)),
                                        add_rate(SlottedTerms, np.ones(2)), add_rate(float, 1), add_rate(int, 1),
                                        add_rate(str, "a"), add_rate(tuple, [1]), add_rate(list, [1]),
                                        add_rate(dict, {"a": 1})])
def test_attributes_of_parameters_are_compared(make_value):
    assert are_equal(make_value(1), copy.deepcopy(make_value(1)))
    assert not are_equal(make_value(1), make_value(50))


def test_an_own_equality_that_rejects_a_nan_is_ignored():
    class NanTerms(Terms):
        def __eq__(self, other):
            return np.array_equal(self.rates, other.rates)

    assert are_equal(NanTerms(np.array([math.nan])), NanTerms(np.array([math.nan])))
    assert not are_equal(NanTerms(np.array([math.nan])), NanTerms(np.zeros(1)))


def test_cached_properties_of_parameters_are_ignored():
    parameters = DerivedRate(1)
    assert parameters.percentage == 100 and are_equal(parameters, DerivedRate(1))


@dataclasses.dataclass
class Dividend:
    holder_count: int

    @functools.cached_property
    def amount(self):
        return 600 // self.holder_count


def test_cached_properties_of_unequal_parameters_are_not_evaluated():
    first, second = Dividend(2), Dividend(3)
    assert first.amount == 300 and not are_equal(first, second) and not are_equal(second, first)
    assert "amount" not in vars(second)


def test_a_cached_property_that_raises_differs_from_an_assigned_value():
    assigned = Dividend(0)
    assigned.amount = 0
    assert not are_equal(assigned, Dividend(0)) and not are_equal(Dividend(0), assigned)


def test_the_comparison_of_parameters_raises_the_exception_of_a_signal_handler():
    class SignallingDividend(Dividend):
        @functools.cached_property
        def amount(self):
            signal.raise_signal(signal.SIGUSR1)

    assigned = SignallingDividend(1)
    assigned.amount = 0
    previous_handler = signal.signal(signal.SIGUSR1, lambda *arguments: 1 // 0)
    try:
        with pytest.raises(ZeroDivisionError):
            are_equal(assigned, SignallingDividend(1))
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)


@pytest.mark.parametrize("value_dtype", [np.int64, np.longdouble, np.clongdouble])
def test_padding_of_parameters_is_ignored(value_dtype):
    dtype = np.dtype([("tier", "u1"), ("fees", value_dtype, 2)], align=True)
    first, second = (np.full(3 * dtype.itemsize, padding, np.uint8).view(dtype) for padding in (0x11, 0x22))
    for table in (first, second):
        table["tier"] = 1
        np.add(np.ones((3, 2), value_dtype), 1, out=table["fees"])
    assert are_equal(first, second) and are_equal(first[0], second[0])
    second["fees"][2, 1] = 3
    assert not are_equal(first, second) and not are_equal(first[2], second[2])


def test_process_without_launcher_is_a_job_of_one_rank():
    with rankscan.connect(timeout=math.inf) as communicator:
        assert (communicator.rank, communicator.size) == (0, 1)
        assert communicator.exclusive_scan([5.0], rankscan.MIN).tolist() == [math.inf]
        request = communicator.start_all_reduce([5], rankscan.SUM)
    assert request.wait().tolist() == [5]
    with pytest.raises(ValueError, match="closed"):
        communicator.barrier()


@pytest.mark.parametrize("options", [{"timeout": 0}, {"timeout": math.nan}, {"agreement": "all"}])
def test_connect_refuses_invalid_options(options):
    with pytest.raises(ValueError, match=next(iter(options))):
        rankscan.connect(**options)


@pytest.mark.parametrize("identity", [None, [], np.ma.array([0], mask=[True])])
def test_operator_refuses_an_identity_that_cannot_be_sent(identity):
    with pytest.raises(ValueError, match="identity"):
        rankscan.Operator("add", np.add, identity)


@pytest.mark.parametrize("coefficients, error", [
    ({"translation": 0.5}, TypeError), ({"translation": 1 << 127}, OverflowError),
    ({"linear": 1 << 63}, OverflowError), ({"counter": np.array([1 << 63], np.uint64)}, OverflowError),
])
def test_affine_coefficients_are_never_rounded_or_wrapped(coefficients, error):
    with pytest.raises(error):
        rankscan.affine.make_maps(1, **coefficients)


def test_error_keeps_its_status_when_pickled():
    error = pickle.loads(pickle.dumps(rankscan.RankFailedError("rank 2 exited", 7, [2], True)))
    assert (error.code, error.sequence, error.failed_ranks, str(error)) == ("rank-failed", 7, (2,), "rank 2 exited")


def test_installed_wheel_runs_an_example(tmp_path):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    source = shutil.copytree(SOURCE_DIRECTORY / "bindings/python", tmp_path / "source/bindings/python",
                             ignore=shutil.ignore_patterns("build"))
    shutil.copy(SOURCE_DIRECTORY / "CMakeLists.txt", tmp_path / "source")
    run_command(sys.executable, "-m", "pip", "wheel", "--no-build-isolation", "--no-deps", "--no-index", "--wheel-dir",
                tmp_path, source, env=environment)
    run_command(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv")
    python = tmp_path / "venv/bin/python"
    run_command(python, "-m", "pip", "install", "--no-index", *tmp_path.glob("*.whl"), env=environment)
    output = run_command(python.with_name("rankscan"), "run", "-n", "4", "--", python,
                         SOURCE_DIRECTORY / "examples/balances.py", env=environment, cwd=tmp_path)
    assert "rank 3: inherits 811" in output
    assert list(tmp_path.glob("venv/lib/*/site-packages/rankscan/_core.pyi"))
