from __future__ import annotations

from collections.abc import Callable
from typing import Any, Generic, Literal, TypeVar

from numpy.typing import ArrayLike, NDArray

_Array = NDArray[Any]
_Result = TypeVar("_Result", covariant=True)

__version__: str


class Operator:
    def __init__(
        self, name: str, function: Callable[[_Array, _Array], _Array], identity: ArrayLike, *, exact: bool = False,
        element_wise: bool = False,
    ) -> None: ...
    @property
    def name(self) -> str: ...


AFFINE: Operator
BITWISE_AND: Operator
BITWISE_OR: Operator
BITWISE_XOR: Operator
LOGICAL_AND: Operator
LOGICAL_OR: Operator
LOGICAL_XOR: Operator
MAX: Operator
MIN: Operator
PRODUCT: Operator
SUM: Operator


class Request(Generic[_Result]):
    def wait(self) -> _Result: ...
    def test(self) -> bool: ...
    def wait_provisional(self) -> _Result: ...


class Communicator:
    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...
    def get_recovery_count(self) -> int: ...
    def get_statistics(self) -> dict[str, int]: ...
    def reset_statistics(self) -> None: ...
    def recover(self) -> None: ...
    def split(self, color: int, key: int = 0) -> Communicator | None: ...
    def close(self) -> None: ...
    def __enter__(self) -> Communicator: ...
    def __exit__(self, *exception_info: object) -> None: ...

    def exclusive_scan(
        self, input: ArrayLike, operator: Operator, out: _Array | None = None, initial: ArrayLike | None = None,
    ) -> _Array: ...

    def start_exclusive_scan(
        self, input: ArrayLike, operator: Operator, out: _Array | None = None, initial: ArrayLike | None = None,
        deferred: bool = False,
    ) -> Request[_Array]: ...

    def exclusive_scan_with_total(
        self, input: ArrayLike, operator: Operator, out: _Array | None = None, total_out: _Array | None = None,
        initial: ArrayLike | None = None,
    ) -> tuple[_Array, _Array]: ...

    def start_exclusive_scan_with_total(
        self, input: ArrayLike, operator: Operator, out: _Array | None = None, total_out: _Array | None = None,
        initial: ArrayLike | None = None, deferred: bool = False,
    ) -> Request[tuple[_Array, _Array]]: ...

    def inclusive_scan(
        self, input: ArrayLike, operator: Operator, out: _Array | None = None, initial: ArrayLike | None = None,
    ) -> _Array: ...

    def start_inclusive_scan(
        self, input: ArrayLike, operator: Operator, out: _Array | None = None, initial: ArrayLike | None = None,
        deferred: bool = False,
    ) -> Request[_Array]: ...

    def reduce(
        self, input: ArrayLike, operator: Operator, root: int, out: _Array | None = None,
        initial: ArrayLike | None = None,
    ) -> _Array | None: ...

    def start_reduce(
        self, input: ArrayLike, operator: Operator, root: int, out: _Array | None = None,
        initial: ArrayLike | None = None, deferred: bool = False,
    ) -> Request[_Array | None]: ...

    def all_reduce(
        self, input: ArrayLike, operator: Operator, out: _Array | None = None, initial: ArrayLike | None = None,
    ) -> _Array: ...

    def start_all_reduce(
        self, input: ArrayLike, operator: Operator, out: _Array | None = None, initial: ArrayLike | None = None,
        deferred: bool = False,
    ) -> Request[_Array]: ...
    def broadcast(self, buffer: _Array, root: int) -> _Array: ...
    def start_broadcast(self, buffer: _Array, root: int, deferred: bool = False) -> Request[_Array]: ...
    def barrier(self) -> None: ...
    def start_barrier(self, deferred: bool = False) -> Request[None]: ...


def connect(
    *, timeout: float | None = None, agreement: Literal["uniform", "survivors", "none"] | None = None,
) -> Communicator: ...
