"""The text by which ranks compare their dtypes."""

import functools
from typing import Any

import numpy as np


@functools.lru_cache(maxsize=256)
def describe_dtype(dtype: "np.dtype[Any]") -> str:
    """Return a text that is equal exactly for equal dtypes. str(dtype) also depends on how a dtype was created."""
    if dtype.subdtype is not None:
        return f"{describe_dtype(dtype.base)}{list(dtype.shape)}"
    if dtype.names is None or dtype.fields is None:
        return dtype.str
    fields = [f"{name!r}:{describe_dtype(dtype[name])}@{dtype.fields[name][1]}" for name in dtype.names]
    return f"{{{','.join(fields)}}}{dtype.itemsize}"
