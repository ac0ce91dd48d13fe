"""Compares the values that a step loop's get_parameters returns."""

import dataclasses
import math
from typing import Any

import numpy as np


def are_equal(first: Any, second: Any) -> bool:
    """Unlike ==, this accepts arrays at any depth, tells 1 from 1.0 and 0.0 from -0.0, and equates two NaNs."""
    if type(first) is not type(second):
        return False
    if isinstance(first, float):
        if first == second:
            return first != 0 or math.copysign(1, first) == math.copysign(1, second)
        return math.isnan(first) and math.isnan(second)
    if isinstance(first, (int, str)):
        return bool(first == second)
    if isinstance(first, (tuple, list)):
        return len(first) == len(second) and all(map(are_equal, first, second))
    if isinstance(first, (np.ndarray, np.generic)):
        if first.dtype != second.dtype or first.shape != second.shape:
            return False
        if first.dtype.hasobject or isinstance(first, np.ma.MaskedArray):
            return are_equal(first.tolist(), second.tolist())
        return bool(first.tobytes() == second.tobytes())
    if isinstance(first, dict):
        return are_equal(list(first.items()), list(second.items()))
    if dataclasses.is_dataclass(first):
        names = (field.name for field in dataclasses.fields(first))
        return all(are_equal(getattr(first, name), getattr(second, name)) for name in names)
    return bool(first == second)
