"""Copies the values that a step loop's get_parameters returns, because its next call may overwrite them."""

import copy
from typing import Any

from ._parameters import are_equal


class IdentityCopy:
    """A copy of parameters with objects that only equal themselves, so that no copy finds them in a dictionary."""

    def __init__(self, original: Any, value: Any, identity_pairs: list[tuple[Any, Any]]) -> None:
        self.value = value
        self._original = original
        self._identity_pairs = identity_pairs  # Each such object, and its copy.

    def restore_identities(self) -> Any:
        """Returns the parameters with each original object that has not been overwritten."""
        if are_equal(self._original, self.value):
            return self._original
        return copy.deepcopy(self.value, {id(copied): original for original, copied in self._identity_pairs
                                          if are_equal(original, copied, is_derived_attribute=True)})


def copy_parameters(original: Any) -> Any:
    """Returns a deep copy of `original`, or an IdentityCopy."""
    memo: dict[int, Any] = {}
    value = copy.deepcopy(original, memo)
    # deepcopy lists the objects that it has copied under the id of the memo.
    pairs = [(item, memo[id(item)]) for item in memo.get(id(memo), ()) if type(item).__eq__ is object.__eq__]
    return IdentityCopy(original, value, pairs) if pairs else value
