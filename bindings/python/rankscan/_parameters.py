"""Compares the values that a step loop's get_parameters returns."""

import dataclasses
import decimal
import functools
import math
import types
from typing import Any

import numpy as np
from numpy.typing import NDArray

_CONTENT_TYPES = (float, int, str, complex, decimal.Decimal, tuple, list, np.ndarray, np.generic, dict)
# The attributes of their types are private state, and no part of the value.
_LIBRARY_MODULES = ("builtins", "decimal", "numpy")


def _are_arrays_equal(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Both have one shape, and one dtype without objects."""
    if first.dtype.names is not None:
        return all(_are_arrays_equal(first[name], second[name]) for name in first.dtype.names)
    if first.dtype.type is np.clongdouble:
        return _are_arrays_equal(first.real, second.real) and _are_arrays_equal(first.imag, second.imag)
    if first.dtype.type is np.longdouble:  # On x86-64, 6 of its 16 bytes are padding.
        return np.array_equal(first, second, equal_nan=True) and np.array_equal(np.signbit(first), np.signbit(second))
    return first.tobytes() == second.tobytes()


def _get_attributes(value: Any) -> dict[str, Any]:
    """Returns the entries of __dict__ and __slots__, without the values of cached properties."""
    attributes = dict(getattr(value, "__dict__", {}))
    for base in type(value).__mro__:
        for name, member in vars(base).items():
            if isinstance(member, functools.cached_property):
                attributes.pop(name, None)
            elif "__slots__" in vars(base) and isinstance(member, types.MemberDescriptorType) and hasattr(value, name):
                attributes[name] = getattr(value, name)
    return attributes


def _are_attributes_equal(first: Any, second: Any) -> bool:
    first_attributes, second_attributes = _get_attributes(first), _get_attributes(second)
    return first_attributes.keys() == second_attributes.keys() and all(
        are_equal(value, second_attributes[name]) for name, value in first_attributes.items())


def are_equal(first: Any, second: Any) -> bool:
    """Unlike ==, this accepts arrays at any depth, tells 1 from 1.0 and 0.0 from -0.0, and equates two NaNs.

    It ignores the padding of arrays, and compares the exponents of decimals. For a dataclass, or a subclass of a type
    that it compares by content, it also compares all attributes.
    """
    if first is second:
        return True
    if type(first) is not type(second):
        return False
    if dataclasses.is_dataclass(first) and not isinstance(first, _CONTENT_TYPES):
        return _are_attributes_equal(first, second)
    if isinstance(first, _CONTENT_TYPES) and type(first).__module__.partition(".")[0] not in _LIBRARY_MODULES:
        return _are_contents_equal(first, second) and _are_attributes_equal(first, second)
    return _are_contents_equal(first, second)


def _are_contents_equal(first: Any, second: Any) -> bool:
    """Both have one type."""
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
    return bool(first == second)
