"""Arrays for rankscan.AFFINE: exact affine maps on the state (position, cash, fees).

state' = linear @ state + translation. NumPy has no 128-bit integer, so a translation is stored as two halves, and
these functions convert to and from Python integers.
"""

import operator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

_STATE_SIZE = 3
_HALF_BITS = 64

# The layout of rankscan::AffineMap on a little-endian machine.
MAP_DTYPE = np.dtype([
    ("linear", "<i8", (_STATE_SIZE, _STATE_SIZE)),
    ("counter", "<i8"),
    ("translation", [("low", "<u8"), ("high", "<i8")], (_STATE_SIZE,)),
])


def _convert_to_integers(values: ArrayLike) -> NDArray[Any]:
    """Return an array of Python integers. A float raises TypeError, so nothing is rounded."""
    return np.asarray(np.frompyfunc(operator.index, 1, 1)(np.asarray(values, dtype=object)), dtype=object)


def make_maps(shape: int | tuple[int, ...], linear: ArrayLike | None = None, translation: ArrayLike = 0,
              counter: ArrayLike = 0) -> NDArray[np.void]:
    """Return an array of maps, by default identities. The coefficients are broadcast to shape.

    Raises OverflowError unless linear and counter fit 64 bits, and translation 128 bits.
    """
    maps = np.zeros(shape, MAP_DTYPE)
    maps["linear"] = np.eye(_STATE_SIZE, dtype=np.int64) if linear is None else _convert_to_integers(linear)
    maps["counter"] = _convert_to_integers(counter)
    translations = np.broadcast_to(_convert_to_integers(translation), maps.shape + (_STATE_SIZE,))
    maps["translation"]["low"] = translations % (1 << _HALF_BITS)
    maps["translation"]["high"] = translations >> _HALF_BITS
    return maps


def get_translations(maps: NDArray[np.void]) -> NDArray[Any]:
    """Return the translations as Python integers, in an array of shape maps.shape + (3,)."""
    halves = maps["translation"]
    return np.asarray((halves["high"].astype(object) << _HALF_BITS) + halves["low"].astype(object))


def apply_maps(maps: NDArray[np.void], states: ArrayLike) -> NDArray[Any]:
    """Apply each map to its state, or to one common state, in Python integers."""
    products = maps["linear"].astype(object) * _convert_to_integers(states)[..., np.newaxis, :]
    return np.asarray(products.sum(axis=-1) + get_translations(maps))
