"""Copies the values that a step loop's get_parameters returns, because its next call may overwrite them."""

import copy
from collections.abc import Callable
from typing import Any

from numpy.typing import NDArray

from ._parameters import are_equal, is_compared_by_identity, match_identity_objects

_ObjectsByCopyId = dict[int, Any]


class IdentityCopy:
    """A copy of parameters with objects that only equal themselves, so that no copy finds them in a dictionary.

    Such an object is a constant if two consecutive calls of get_parameters return it. A constant equals only itself.
    The other objects are new in each call, so only their fields can matter.
    """

    def __init__(self, original: Any, value: Any, identity_pairs: list[tuple[Any, Any]],
                 has_uncompared_objects: bool) -> None:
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
        if not are_equal(self.value, result):
            raise ValueError(f"get_parameters must be pure, but returned {self.value!r} and then {result!r}")
        return result

    def matches_parameters(self, other: Any) -> bool:
        """`other` is an IdentityCopy, or a result of get_parameters, which matches only if it has no new object."""
        if not isinstance(other, IdentityCopy):
            return self._matches_result(other, self._constants)
        pairs = match_identity_objects(self.value, other.value)
        if pairs is None:
            return False
        copy_ids = [(id(own_copy), id(other_copy)) for own_copy, other_copy in pairs]

        def are_identical(first: _ObjectsByCopyId, second: _ObjectsByCopyId) -> bool:
            return all(first.get(own_id) is second.get(other_id) for own_id, other_id in copy_ids)

        # A cache may have replaced a constant meanwhile. That must not matter, because it can differ between ranks.
        return (are_identical(self._constants, other._constants)
                or are_identical(*(parameters._select_constants(parameters._compute_objects())
                                   for parameters in (self, other))))

    def _matches_result(self, result: Any, objects: _ObjectsByCopyId) -> bool:
        pairs = match_identity_objects(self.value, result)
        return pairs is not None and all(objects.get(id(copied)) is item for copied, item in pairs)

    def _compute_objects(self) -> _ObjectsByCopyId:
        return {id(copied): item for copied, item in match_identity_objects(self.value, self._repeat_call()) or ()}

    def _select_constants(self, latest_objects: _ObjectsByCopyId) -> _ObjectsByCopyId:
        return {copy_id: item for copy_id, item in self._compute_objects().items()
                if latest_objects.get(copy_id) is item}


def copy_parameters(original: Any) -> Any:
    """Returns a deep copy of `original`, or an IdentityCopy whose find_constants must be called next."""
    memo: dict[int, Any] = {}
    value = copy.deepcopy(original, memo)
    pairs = match_identity_objects(value, original)
    if pairs is None:
        raise ValueError(f"the result {original!r} differs from its own copy; use a dataclass, or define __eq__")
    # deepcopy lists the objects that it has copied under the id of the memo.
    uncompared_ids = {id(item) for item in memo.get(id(memo), ()) if is_compared_by_identity(item)}
    uncompared_ids.difference_update(id(item) for _, item in pairs)
    return IdentityCopy(original, value, pairs, bool(uncompared_ids)) if pairs or uncompared_ids else value


def are_parameters_equal(first: Any, second: Any) -> bool:
    """`first` is a result of copy_parameters, and `second` another, or a result of get_parameters."""
    if isinstance(first, IdentityCopy):
        return first.matches_parameters(second)
    return are_equal(first, second.value if isinstance(second, IdentityCopy) else second)
