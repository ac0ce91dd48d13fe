"""Scans and reductions across processes, on NumPy arrays, with an all-or-nothing outcome."""

from . import affine
from ._core import (
    AFFINE, BITWISE_AND, BITWISE_OR, BITWISE_XOR, LOGICAL_AND, LOGICAL_OR, LOGICAL_XOR, MAX, MIN, PRODUCT, SUM,
    Communicator, DataSet, DataSetWriter, Operator, Request, SparseView, StepOutput, __version__, connect,
    open_data_set,
)
from ._data_set import write_data_set
from ._errors import (
    CallInterruptedError, CallTimeoutError, Error, EvictedError, InvalidArgumentError, MismatchError, NoQuorumError,
    OperatorFailedError, RankFailedError, ResourceExhaustedError, UnavailableError,
)
from ._output import OutputOptions, OutputReader
from ._step_loop import RangeContext, StepContext, StepLoop, StepLoopResult

__all__ = [
    "AFFINE", "BITWISE_AND", "BITWISE_OR", "BITWISE_XOR", "LOGICAL_AND", "LOGICAL_OR", "LOGICAL_XOR", "MAX", "MIN",
    "PRODUCT", "SUM", "Communicator", "Operator", "Request", "__version__", "connect", "CallInterruptedError",
    "CallTimeoutError", "Error", "EvictedError", "InvalidArgumentError", "MismatchError", "NoQuorumError",
    "OperatorFailedError", "RankFailedError", "ResourceExhaustedError", "UnavailableError", "affine",
    "OutputOptions", "OutputReader", "SparseView", "StepLoop", "StepLoopResult", "StepOutput", "StepContext",
    "RangeContext", "DataSet", "DataSetWriter", "open_data_set", "write_data_set",
]
