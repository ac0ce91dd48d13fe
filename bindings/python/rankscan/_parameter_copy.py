"""Copies the values that a step loop's get_parameters returns, because its next call may overwrite them."""

import copy
import dataclasses
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._parameters import are_equal, get_stride_signs, is_compared_by_identity, match_objects

_ObjectsByCopyId = dict[int, Any]
_Pairs = list[tuple[Any, Any]]
_ATTEMPT_COUNT = 3


def _get_object(objects: _ObjectsByCopyId, copied: Any) -> Any:
    """An object that deepcopy has shared is its own copy, and needs no entry."""
    return objects.get(id(copied), copied)


class IdentityCopy:
    """A copy of parameters with objects that only equal themselves, so that no copy finds them in a dictionary.

    Such an object is a constant if two consecutive calls of get_parameters return it. A constant equals only itself.
    The other objects are new in each call, so only their fields can matter.
    """

    def __init__(self, original: Any, value: Any, identity_pairs: _Pairs, has_uncompared_objects: bool) -> None:
        self.value = value
        self._has_uncompared_objects = has_uncompared_objects  # An own __eq__ hides them, and so their overwriting.
        self._original = original
        self._original_objects = {id(copied): item for copied, item in identity_pairs}
        self._constants: _ObjectsByCopyId = {}
        self._repeat_call: Callable[[], Any] = lambda: original

    def find_constants(self, get_parameters: Callable[[int, NDArray[Any]], Any], step: int,
                       carry: NDArray[Any]) -> None:
        """The arguments are those of the call that has just returned the original."""
        self._repeat_call = lambda: get_parameters(step, carry.copy())
        self._constants = self._select_constants(self._original_objects)

    def restore_identities(self) -> Any:
        """Returns the original parameters, or computes them again if they may have been overwritten."""
        if not self._has_uncompared_objects and self._matches_result(self._original, self._original_objects):
            return self._original
        result = self._repeat_call()
        # The copy may have evaluated a cached property to another object, such as a closure.
        if not are_equal(self.value, result, ignores_derived_attributes=True):
            raise ValueError(f"get_parameters must be pure, but returned {self.value!r} and then {result!r}")
        return result

    def matches_parameters(self, other: Any) -> bool:
        """`other` is an IdentityCopy, or a result of get_parameters, which matches only if it has no new object."""
        if not isinstance(other, IdentityCopy):
            return self._matches_result(other, self._constants)
        match = match_objects(self.value, other.value)
        if match is None:
            return False

        def select_different(pairs: _Pairs, first: _ObjectsByCopyId, second: _ObjectsByCopyId) -> _Pairs:
            return [pair for pair in pairs if _get_object(first, pair[0]) is not _get_object(second, pair[1])]

        pairs = select_different(match.identity_pairs, self._constants, other._constants)
        # A cache may have replaced a constant meanwhile, or do so during an attempt. That must not matter, because it
        # can differ between ranks.
        for _ in range(_ATTEMPT_COUNT):
            if pairs:
                pairs = select_different(pairs, self._select_constants(self._compute_objects()),
                                         other._select_constants(other._compute_objects()))
        return not pairs

    def _matches_result(self, result: Any, objects: _ObjectsByCopyId) -> bool:
        match = match_objects(self.value, result)
        return match is not None and all(_get_object(objects, copied) is item for copied, item in match.identity_pairs)

    def _compute_pairs(self) -> _Pairs:
        match = match_objects(self.value, self._repeat_call())
        return [] if match is None else match.identity_pairs

    def _compute_objects(self) -> _ObjectsByCopyId:
        return {id(copied): item for copied, item in self._compute_pairs()}

    def _select_constants(self, latest_objects: _ObjectsByCopyId) -> _ObjectsByCopyId:
        """Calls get_parameters again. The result has None for a new object."""
        return {id(copied): item if _get_object(latest_objects, copied) is item else None
                for copied, item in self._compute_pairs()}


def _may_have_identity_objects(shared_object: Any) -> bool:
    """deepcopy shares an object whose __deepcopy__ returns it, and a tuple whose items it shares."""
    if type(shared_object) is tuple:
        return any(map(_may_have_identity_objects, shared_object))
    return isinstance(shared_object, (tuple, list, dict)) or dataclasses.is_dataclass(type(shared_object))


def _copy_with_memory_order(original: Any) -> tuple[Any, dict[int, Any]]:
    """Returns a deep copy and its memo, which lists the copied objects under its own id."""
    memo: dict[int, Any] = {}
    value = copy.deepcopy(original, memo)
    # deepcopy keeps the order of an array's axes, but not the signs of its strides.
    arrays = [item for item in memo.get(id(memo), ()) if isinstance(item, np.ndarray) and get_stride_signs(item)]
    if arrays:
        memo = {}
        for array in arrays:
            index = tuple(slice(None, None, sign) if sign else slice(1) for sign in get_stride_signs(array) or ())
            copied = copy.deepcopy(array[index], memo)[index]
            memo[id(array)] = copied if copied.shape == array.shape else np.broadcast_to(copied, array.shape)
        value = copy.deepcopy(original, memo)
    return value, memo


def copy_parameters(original: Any) -> Any:
    """Returns a deep copy of `original`, or an IdentityCopy whose find_constants must be called next."""
    value, memo = _copy_with_memory_order(original)
    match = match_objects(value, original)
    if match is None:
        raise ValueError(f"the result {original!r} differs from its own copy; use a dataclass, or define __eq__")
    uncompared_ids = {id(item) for item in memo.get(id(memo), ()) if is_compared_by_identity(item)}
    uncompared_ids.difference_update(id(item) for _, item in match.identity_pairs)
    if match.identity_pairs or uncompared_ids or any(map(_may_have_identity_objects, match.shared_objects)):
        return IdentityCopy(original, value, match.identity_pairs, bool(uncompared_ids))
    return value


def are_parameters_equal(first: Any, second: Any) -> bool:
    """`first` is a result of copy_parameters, and `second` another, or a result of get_parameters."""
    if isinstance(first, IdentityCopy):
        return first.matches_parameters(second)
    return are_equal(first, second.value if isinstance(second, IdentityCopy) else second)
