"""Compares the values that a step loop's get_parameters returns."""

import collections
import dataclasses
import decimal
import functools
import io
import math
import pickle
import types
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ._core import is_raised_by_signal_handler

_CONTENT_TYPES = (float, int, str, complex, decimal.Decimal, tuple, list, np.ndarray, np.generic, dict)
# The attributes of their types are private state, and no part of the value.
_LIBRARY_MODULES = ("builtins", "decimal", "numpy")
_MISSING = object()


def get_stride_signs(array: NDArray[Any]) -> list[int] | None:
    """Returns None unless an axis is reversed or broadcast, and for a subclass, whose copy could not keep that."""
    if type(array) is not np.ndarray or array.flags.forc:
        return None
    signs = [(stride > 0) - (stride < 0) if length > 1 else 1 for stride, length in zip(array.strides, array.shape)]
    return signs if min(signs) < 1 else None


def _describe_memory_order(array: NDArray[Any]) -> tuple[Any, ...] | None:
    """The order in which numpy.nditer visits the items, and a sum adds them. None is the C order."""
    if array.flags.c_contiguous:
        return None
    axes = [axis for axis, length in enumerate(array.shape) if length > 1]
    sorted_axes = sorted(axes, key=lambda axis: -abs(array.strides[axis]))
    signs = get_stride_signs(array)
    return (sorted_axes, signs) if sorted_axes != axes or signs else None


def _list_metadata(dtype: "np.dtype[Any]") -> list[Any]:
    """The equality of dtypes ignores their metadata."""
    parts = [dtype.base] if dtype.subdtype is not None else [dtype[name] for name in dtype.names or ()]
    return [dict(dtype.metadata or {}), *map(_list_metadata, parts)]


def _are_arrays_equal(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Both have one shape, and one dtype without objects."""
    if first.dtype.names is not None:
        return all(_are_arrays_equal(first[name], second[name]) for name in first.dtype.names)
    if first.dtype.type is np.clongdouble:
        return _are_arrays_equal(first.real, second.real) and _are_arrays_equal(first.imag, second.imag)
    if first.dtype.type is np.longdouble:  # On x86-64, 6 of its 16 bytes are padding.
        return np.array_equal(first, second, equal_nan=True) and np.array_equal(np.signbit(first), np.signbit(second))
    return first.tobytes() == second.tobytes()


@dataclasses.dataclass(frozen=True)
class _TypeInfo:
    has_contents: bool  # It is one of _CONTENT_TYPES, or a subclass.
    has_only_contents: bool
    field_names: frozenset[str] | None  # None unless it is a dataclass.
    member_names: frozenset[str]  # The fields and the slots.
    own_equality: Callable[[Any, Any], Any] | None  # A hand-written __eq__. A generated one has no source file.


@functools.lru_cache(maxsize=1024)
def _inspect_type(value_type: Any) -> _TypeInfo:
    has_contents = issubclass(value_type, _CONTENT_TYPES)
    field_names = None
    if dataclasses.is_dataclass(value_type):
        field_names = frozenset(field.name for field in dataclasses.fields(value_type))
    member_names = (field_names or frozenset()).union(
        name for base in value_type.__mro__ if "__slots__" in vars(base)
        for name, member in vars(base).items() if isinstance(member, types.MemberDescriptorType))
    method = value_type.__eq__
    is_hand_written = isinstance(method, types.FunctionType) and method.__code__.co_filename != "<string>"
    has_own_state = value_type.__dictoffset__ != 0 or bool(member_names) or is_hand_written
    is_library_type = value_type.__module__.partition(".")[0] in _LIBRARY_MODULES
    return _TypeInfo(has_contents, has_contents and (is_library_type or not has_own_state), field_names, member_names,
                     method if is_hand_written else None)


def _raise_if_from_signal_handler(error: Exception) -> None:
    if is_raised_by_signal_handler(error):
        raise error


def _get_copied_state(value: Any) -> Any:
    """Returns what copy.deepcopy rebuilds `value` from, or None if it shares the object instead."""
    try:
        parts = value.__reduce_ex__(4)
    except TypeError as error:
        _raise_if_from_signal_handler(error)
        return None
    return None if isinstance(parts, str) else [list(part) if isinstance(part, Iterator) else part for part in parts]


def _get_bindings(function: types.FunctionType) -> list[Any]:
    """Returns all that tells two functions with one code object apart."""
    cells = [_read_attribute(cell, "cell_contents") for cell in function.__closure__ or ()]
    return [id(function.__globals__), function.__defaults__, function.__kwdefaults__, vars(function), cells]


def _read_attribute(value: Any, name: str) -> Any:
    try:
        return getattr(value, name)
    except Exception as error:  # Of a cached property, which the program itself may never read.
        _raise_if_from_signal_handler(error)
        return _MISSING


class _Comparison:
    def __init__(self, is_in_derived_attribute: bool = False, ignores_derived_attributes: bool = False) -> None:
        # One that is no field of a dataclass. It needs no __eq__.
        self._is_in_derived_attribute = is_in_derived_attribute
        self._ignores_derived_attributes = ignores_derived_attributes
        self._shared_objects: list[Any] = []  # Both values have them, so their contents are not visited.
        # By their ids, which the references keep unique. A pair counts as equal when it is met again, because any
        # difference ends the whole comparison.
        self._visited_pairs: dict[tuple[int, int], tuple[Any, Any]] = {}

    def are_equal(self, first: Any, second: Any) -> bool:
        if first is second:
            self._shared_objects.append(first)
            return True
        if type(first) is not type(second) or isinstance(first, type):
            return False
        value_type: Any = type(first)
        info = _inspect_type(value_type)
        if info.has_only_contents:
            return self._are_contents_equal(first, second)
        if (id(first), id(second)) in self._visited_pairs:
            return True
        self._visited_pairs[id(first), id(second)] = (first, second)
        return self._are_objects_equal(first, second, info)

    def _are_derived_values_equal(self, first: Any, second: Any) -> bool:
        if self._ignores_derived_attributes:
            return True
        comparison = _Comparison(is_in_derived_attribute=True)
        comparison._visited_pairs, comparison._shared_objects = self._visited_pairs, self._shared_objects
        return comparison.are_equal(first, second)

    def _are_objects_equal(self, first: Any, second: Any, info: _TypeInfo) -> bool:
        if not info.has_contents and info.field_names is None:
            if not self._is_in_derived_attribute or isinstance(first, bytes):
                return bool(first == second)
            if isinstance(first, types.FunctionType):  # Each evaluation of a cached property makes a new closure.
                return first.__code__ is second.__code__ and self.are_equal(_get_bindings(first), _get_bindings(second))
            try:
                if first == second:
                    return True
            except ValueError as error:  # An array has no truth value.
                _raise_if_from_signal_handler(error)
            state = _get_copied_state(first)
            return state is not None and self.are_equal(state, _get_copied_state(second))
        if info.has_contents and not self._are_contents_equal(first, second):
            return False
        first_names, second_names = (info.member_names.union(getattr(item, "__dict__", ())) for item in (first, second))
        # Reading a name that only one has can evaluate a cached property, so those come last.
        for name in (*(first_names & second_names), *sorted(first_names ^ second_names)):
            compare_values = self.are_equal if name in (info.field_names or ()) else self._are_derived_values_equal
            if not compare_values(_read_attribute(first, name), _read_attribute(second, name)):
                return False
        try:
            # With a NaN, the method does not even equate a value with itself.
            return (info.own_equality is None or bool(info.own_equality(first, second))
                    or not info.own_equality(first, first))
        except ValueError as error:  # An array has no truth value.
            _raise_if_from_signal_handler(error)
            return True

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
            if not self._are_derived_values_equal(first.default_factory, second.default_factory):
                return False
        if isinstance(first, dict):
            return self.are_equal(list(first.items()), list(second.items()))
        if first.dtype != second.dtype or first.shape != second.shape:
            return False
        if _describe_memory_order(first) != _describe_memory_order(second):
            return False
        if first.dtype is not second.dtype:
            if not self._are_derived_values_equal(_list_metadata(first.dtype), _list_metadata(second.dtype)):
                return False
        if isinstance(first, np.ma.MaskedArray) and not self.are_equal(first.filled(), second.filled()):
            return False
        if first.dtype.hasobject or isinstance(first, np.ma.MaskedArray):
            return self.are_equal(first.tolist(), second.tolist())
        return _are_arrays_equal(np.asarray(first), np.asarray(second))


def are_equal(first: Any, second: Any, ignores_derived_attributes: bool = False) -> bool:
    """Unlike ==, this accepts arrays at any depth, tells 1 from 1.0 and 0.0 from -0.0, and equates two NaNs.

    It ignores the padding of arrays. It compares their memory order, the metadata of dtypes and the exponents of
    decimals. For a dataclass, or a subclass of a type that it compares by content, all attributes must be equal too,
    and a hand-written __eq__ must agree.
    """
    return _Comparison(ignores_derived_attributes=ignores_derived_attributes).are_equal(first, second)


def _describe_array(value: NDArray[Any] | np.generic) -> tuple[Any, ...]:
    """Omits padding and the memory order, and includes the attributes of a subclass."""
    array = np.asarray(value)
    if array.dtype.names is not None:
        contents: Any = [array[name] for name in array.dtype.names]
    elif array.dtype.hasobject or array.dtype.type in (np.longdouble, np.clongdouble):
        contents = [item if array.dtype.hasobject else str(item) for item in array.flat]
    else:
        contents = array.tobytes()
    if isinstance(value, np.ma.MaskedArray):
        attributes: Any = np.ma.getmaskarray(value)  # type: ignore[no-untyped-call]
    else:
        attributes = getattr(value, "__dict__", None)
    return type(value), str(array.dtype), array.shape, contents, attributes


@functools.lru_cache(maxsize=1024)
def _list_cached_properties(value_type: Any) -> frozenset[str]:
    return frozenset(name for base in value_type.__mro__ for name, member in vars(base).items()
                     if isinstance(member, functools.cached_property))


class _Encoder(pickle.Pickler):
    def persistent_id(self, value: Any) -> Any:
        """Replaces a value that has no pickled form, or one that differs between equal values."""
        if isinstance(value, (set, frozenset)):
            return type(value), sorted(map(encode_parameters, value))
        if isinstance(value, (np.ndarray, np.generic)):
            return _describe_array(value)
        if isinstance(value, type):
            return value.__module__, value.__qualname__
        if isinstance(value, types.FunctionType) and "<" in value.__qualname__:
            return (value.__module__, value.__code__, value.__defaults__, value.__kwdefaults__,
                    [cell.cell_contents for cell in value.__closure__ or ()])
        if isinstance(value, types.CodeType):
            return value.co_code, value.co_consts, value.co_names
        return None

    def reducer_override(self, value: Any) -> Any:
        """Omits cached properties, because only some ranks may have evaluated them."""
        value_type: Any = type(value)
        cached_names = _list_cached_properties(value_type)
        if not cached_names:
            return NotImplemented
        function, arguments, state, *items = (*value.__reduce_ex__(4), None)[:5]
        if isinstance(state, dict):
            state = {name: item for name, item in state.items() if name not in cached_names} or None
        return function, arguments, state, *items


def encode_parameters(value: Any) -> bytes:
    """Returns bytes that determine `value`, so that processes can compare it. They are never unpickled."""
    stream = io.BytesIO()
    encoder = _Encoder(stream, protocol=4)
    encoder.fast = True  # Otherwise the bytes would depend on which equal objects are identical.
    encoder.dump(value)
    return stream.getvalue()


def is_compared_by_identity(value: Any) -> bool:
    return type(value).__eq__ is object.__eq__


class ObjectMatch(NamedTuple):
    identity_pairs: list[tuple[Any, Any]]  # The corresponding, distinct objects that == would compare by identity.
    shared_objects: list[Any]


def match_objects(first: Any, second: Any) -> ObjectMatch | None:
    """Returns None unless are_equal."""
    comparison = _Comparison()
    if not comparison.are_equal(first, second):
        return None
    return ObjectMatch([pair for pair in comparison._visited_pairs.values() if is_compared_by_identity(pair[0])],
                       comparison._shared_objects)
