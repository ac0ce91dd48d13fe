"""A chain of dependent scans, with speculation, recovery, checkpoints and ordered output."""

import dataclasses
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._core import Communicator, DataSet, Operator, SparseView, StepOutput, run_step_loop
from ._output import OutputOptions

_Parameters = TypeVar("_Parameters")


class StepContext(NamedTuple):
    """input is the partition's cell. If is_prediction, the vector is not its state, and the output is discarded."""

    step: int
    partition: int
    input: bytes
    is_prediction: bool


class RangeContext(NamedTuple):
    """Consecutive partitions of one step. input[offsets[i]:offsets[i + 1]] is the cell of partitions[i]."""

    step: int
    partitions: range
    input: bytes
    offsets: NDArray[np.int64]
    is_prediction: bool


@dataclasses.dataclass(frozen=True, eq=False)
class StepLoopResult:
    """Equal on all ranks. carry and digest belong to the first step_count steps."""

    carry: NDArray[Any]
    digest: int
    step_count: int
    is_stopped: bool
    statistics: dict[str, float]


def _clear_equal_non_finite_values(first: NDArray[Any], second: NDArray[Any]) -> None:
    for name in first.dtype.names or ():
        _clear_equal_non_finite_values(first[name], second[name])
    if first.dtype.kind == "c":
        _clear_equal_non_finite_values(first.real, second.real)
        _clear_equal_non_finite_values(first.imag, second.imag)
    elif first.dtype.kind == "f":
        is_equal = np.isnan(first) & np.isnan(second) | np.isinf(first) & (first == second)
        first[is_equal] = second[is_equal] = 0


def compare_finite_values(are_close: Callable[[NDArray[Any], NDArray[Any]], ArrayLike], expected: NDArray[Any],
                          actual: NDArray[Any]) -> ArrayLike:
    """Return the flags of are_close, after setting each NaN or infinity that both states have at one index to 0."""
    _clear_equal_non_finite_values(expected, actual)
    return are_close(expected, actual)


@dataclasses.dataclass(slots=True)
class StepLoop:
    """The options of a loop. window is the most steps in flight: None adapts it, and 1 is lockstep.

    The result depends on partition_count, and not on the rank count. Both counts default to those of input, and
    partition_count otherwise to the rank count. partition_count and input need run_steps.

    on_start(first_step) and on_finish(result) may make collective calls, and a recovery calls them again.
    is_stop_requested() and on_progress(step_count, saved_step_count) are called once for each batch.

    With is_in_place and an exact operator, each rank gets the state that the previous rank's apply has left. fold and
    apply must both combine this rank's input onto any vector that they get, which the loop verifies in every step.

    With has_uniform_parameters, all ranks use the parameters that get_parameters returns on rank 0. They reuse them,
    and compare their pickled forms.

    run_steps needs are_close(expected, actual), such as numpy.isclose, if the operator is not exact. It gets the
    combination of a state with its input, and what step has made of that state. The loop fails unless all of its result
    is true. A NaN or infinity that both have at one index counts as 0.
    """

    communicator: Communicator
    operator: Operator
    step_count: int | None = None
    _: dataclasses.KW_ONLY
    partition_count: int | None = None
    input: DataSet | None = None
    window: int | None = None
    output: OutputOptions | None = None
    deferred: bool = True
    is_in_place: bool = False
    has_uniform_parameters: bool = False
    are_close: Callable[[NDArray[Any], NDArray[Any]], ArrayLike] | None = None
    is_stop_requested: Callable[[], bool] | None = None
    on_start: Callable[[int], object] | None = None
    on_progress: Callable[[int, int], object] | None = None
    on_finish: Callable[[StepLoopResult], object] | None = None

    def run_steps(self, initial: ArrayLike, step: Callable[..., "ArrayLike | None"], *,
                  get_parameters: Callable[[int, NDArray[Any]], object] | None = None, sparse: bool = False,
                  vectorized: bool = False) -> StepLoopResult:
        """Run the loop on all ranks, and recover from transient failures. Rank 0's initial value counts.

        step(context, state, output) modifies state or returns the new one, and appends the partition's output. It must
        be pure, because the loop also runs it on the identity. With get_parameters(step, carry), which returns all that
        a step takes from the carry, the call is step(context, parameters, state, output).
        With sparse, state is a SparseView. With vectorized, context is a RangeContext, and step processes its
        partitions in order and calls output.append_partitions.
        """
        def call_without_parameters(context: object, _: None, state: object, output: StepOutput) -> "ArrayLike | None":
            return step(context, state, output)

        function: Callable[..., object] = step
        if get_parameters is None:
            function = call_without_parameters
        return run_step_loop(self, initial, get_parameters, None, function, sparse, True, vectorized)

    def run(self, initial: ArrayLike, get_parameters: Callable[[int, NDArray[Any]], _Parameters] | None,
            fold: Callable[[int, _Parameters, NDArray[Any]], "ArrayLike | None"],
            apply: Callable[[int, _Parameters, NDArray[Any], StepOutput], object]) -> StepLoopResult:
        """Like run_steps, with separate functions for the scan's input and for the output.

        get_parameters(step, carry) returns all that the step takes from earlier steps. If it is None, so are the
        parameters.
        fold(step, parameters, input) modifies input, which starts as the identity, or returns this rank's vector.
        apply(step, parameters, state, output) gets the carry combined with the inputs of all lower ranks.
        The first two must be pure, because they are also called with predicted arguments.
        """
        return run_step_loop(self, initial, get_parameters, fold, apply, False, False, False)

    def run_sparse(self, initial: ArrayLike, get_parameters: Callable[[int, NDArray[Any]], _Parameters] | None,
                   fold: Callable[[int, _Parameters, SparseView], None],
                   apply: Callable[[int, _Parameters, SparseView, StepOutput], None]) -> StepLoopResult:
        """Like run with is_in_place, for steps that touch few elements of a long vector.

        fold and apply modify the arrays that their SparseView's touch_elements returns. apply may touch only the
        elements that this rank's fold has touched in the same step.
        """
        return run_step_loop(self, initial, get_parameters, fold, apply, True, False, False)
