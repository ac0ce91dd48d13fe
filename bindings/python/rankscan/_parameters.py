"""Compares the values that a step loop's get_parameters returns."""

import dataclasses
import decimal
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray


def _are_arrays_equal(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Both have one shape, and one dtype without objects."""
    if first.dtype.names is not None:
        return all(_are_arrays_equal(first[name], second[name]) for name in first.dtype.names)
    if first.dtype.type is np.clongdouble:
        return _are_arrays_equal(first.real, second.real) and _are_arrays_equal(first.imag, second.imag)
    if first.dtype.type is np.longdouble:  # On x86-64, 6 of its 16 bytes are padding.
        return np.array_equal(first, second, equal_nan=True) and np.array_equal(np.signbit(first), np.signbit(second))
    return first.tobytes() == second.tobytes()


def are_equal(first: Any, second: Any) -> bool:
    """Unlike ==, this accepts arrays at any depth, tells 1 from 1.0 and 0.0 from -0.0, and equates two NaNs.

    It ignores the padding of arrays, and compares the exponents of decimals.
    """
    if type(first) is not type(second):
        return False
    if isinstance(first, float):
        if first == second:
            return first != 0 or math.copysign(1, first) == math.copysign(1, second)
        return math.isnan(first) and math.isnan(second)
    if isinstance(first, (int, str)):
        return bool(first == second)
    if isinstance(first, complex):
        return are_equal(first.real, second.real) and are_equal(first.imag, second.imag)
    if isinstance(first, decimal.Decimal):
        return bool(first.as_tuple() == second.as_tuple())
    if isinstance(first, (tuple, list)):
        return len(first) == len(second) and all(map(are_equal, first, second))
    if isinstance(first, (np.ndarray, np.generic)):
        if first.dtype != second.dtype or first.shape != second.shape:
            return False
        if first.dtype.hasobject or isinstance(first, np.ma.MaskedArray):
            return are_equal(first.tolist(), second.tolist())
        return _are_arrays_equal(np.asarray(first), np.asarray(second))
    if isinstance(first, dict):
        return are_equal(list(first.items()), list(second.items()))
    if dataclasses.is_dataclass(first):
        names = (field.name for field in dataclasses.fields(first))
        return all(are_equal(getattr(first, name), getattr(second, name)) for name in names)
    return bool(first == second)
