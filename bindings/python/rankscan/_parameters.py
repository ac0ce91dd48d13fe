"""Compares the values that a step loop's get_parameters returns."""

import collections
import dataclasses
import decimal
import math
import types
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

_CONTENT_TYPES = (float, int, str, complex, decimal.Decimal, tuple, list, np.ndarray, np.generic, dict)
# The attributes of their types are private state, and no part of the value.
_LIBRARY_MODULES = ("builtins", "decimal", "numpy")
_MISSING = object()


def _are_arrays_equal(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Both have one shape, and one dtype without objects."""
    if first.dtype.names is not None:
        return all(_are_arrays_equal(first[name], second[name]) for name in first.dtype.names)
    if first.dtype.type is np.clongdouble:
        return _are_arrays_equal(first.real, second.real) and _are_arrays_equal(first.imag, second.imag)
    if first.dtype.type is np.longdouble:  # On x86-64, 6 of its 16 bytes are padding.
        return np.array_equal(first, second, equal_nan=True) and np.array_equal(np.signbit(first), np.signbit(second))
    return first.tobytes() == second.tobytes()


def _list_attribute_names(value: Any) -> set[str]:
    """Returns the names in __dict__ and in all __slots__."""
    slot_names = {name for base in type(value).__mro__ if "__slots__" in vars(base)
                  for name, member in vars(base).items() if isinstance(member, types.MemberDescriptorType)}
    return slot_names.union(getattr(value, "__dict__", ()))


def _is_refuted_by_own_method(first: Any, second: Any) -> bool:
    """Whether a hand-written __eq__ returns False. The one that dataclasses generate has no source file."""
    method = type(first).__eq__
    if not isinstance(method, types.FunctionType) or method.__code__.co_filename == "<string>":
        return False
    try:
        return not method(first, second)
    except ValueError:  # An array has no truth value.
        return False


def _get_copied_state(value: Any) -> Any:
    """Returns what copy.deepcopy rebuilds `value` from, or None if it shares the object instead."""
    try:
        parts = value.__reduce_ex__(4)
    except TypeError:
        return None
    return None if isinstance(parts, str) else [list(part) if isinstance(part, Iterator) else part for part in parts]


@dataclasses.dataclass(frozen=True)
class _Comparison:
    # The pairs of objects that enclose the current one, so that a reference back to them ends the recursion.
    ancestors: frozenset[tuple[int, int]] = frozenset()
    is_in_derived_attribute: bool = False  # One that is no field of a dataclass. It needs no __eq__.

    def are_equal(self, first: Any, second: Any) -> bool:
        if first is second:
            return True
        if type(first) is not type(second) or isinstance(first, type):
            return False
        if isinstance(first, _CONTENT_TYPES) and type(first).__module__.partition(".")[0] in _LIBRARY_MODULES:
            return self._are_contents_equal(first, second)
        if (id(first), id(second)) in self.ancestors:
            return True
        inner = dataclasses.replace(self, ancestors=self.ancestors | {(id(first), id(second))})
        if isinstance(first, _CONTENT_TYPES) or dataclasses.is_dataclass(first):
            return inner._are_instances_equal(first, second)
        if self.is_in_derived_attribute and type(first).__eq__ is object.__eq__:
            state = _get_copied_state(first)
            return state is not None and inner.are_equal(state, _get_copied_state(second))
        return bool(first == second)

    def _are_instances_equal(self, first: Any, second: Any) -> bool:
        """Both have one type: a dataclass, or a subclass of one of _CONTENT_TYPES."""
        if isinstance(first, _CONTENT_TYPES) and not self._are_contents_equal(first, second):
            return False
        field_names = {field.name for field in dataclasses.fields(first)} if dataclasses.is_dataclass(first) else set()
        derived = dataclasses.replace(self, is_in_derived_attribute=True)
        for name in field_names | _list_attribute_names(first) | _list_attribute_names(second):
            comparison = self if name in field_names else derived
            if not comparison.are_equal(getattr(first, name, _MISSING), getattr(second, name, _MISSING)):
                return False
        return not _is_refuted_by_own_method(first, second)

    def _are_contents_equal(self, first: Any, second: Any) -> bool:
        """Both have one type, which is among _CONTENT_TYPES."""
        if isinstance(first, float):
            if first == second:
                return first != 0 or math.copysign(1, first) == math.copysign(1, second)
            return math.isnan(first) and math.isnan(second)
        if isinstance(first, (int, str)):
            return bool(first == second)
        if isinstance(first, complex):
            return self.are_equal(first.real, second.real) and self.are_equal(first.imag, second.imag)
        if isinstance(first, decimal.Decimal):
            return bool(first.as_tuple() == second.as_tuple())
        if isinstance(first, (tuple, list)):
            return len(first) == len(second) and all(map(self.are_equal, first, second))
        if isinstance(first, collections.defaultdict):
            factories = dataclasses.replace(self, is_in_derived_attribute=True)
            if not factories.are_equal(first.default_factory, second.default_factory):
                return False
        if isinstance(first, dict):
            return self.are_equal(list(first.items()), list(second.items()))
        if first.dtype != second.dtype or first.shape != second.shape:
            return False
        if isinstance(first, np.ma.MaskedArray) and not self.are_equal(first.filled(), second.filled()):
            return False
        if first.dtype.hasobject or isinstance(first, np.ma.MaskedArray):
            return self.are_equal(first.tolist(), second.tolist())
        return _are_arrays_equal(np.asarray(first), np.asarray(second))


def are_equal(first: Any, second: Any) -> bool:
    """Unlike ==, this accepts arrays at any depth, tells 1 from 1.0 and 0.0 from -0.0, and equates two NaNs.

    It ignores the padding of arrays, and compares the exponents of decimals. For a dataclass, or a subclass of a type
    that it compares by content, all attributes must be equal too, and a hand-written __eq__ must agree.
    """
    return _Comparison().are_equal(first, second)
