"""A job's replicated input."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from . import _core


def write_data_set(communicator: _core.Communicator, directory: str | os.PathLike[str],
                   tasks: Sequence[str | os.PathLike[str]], write_task: Callable[[int, _core.DataSetWriter], object], *,
                   step_count: int, partition_count: int | None = None, resume: bool = False,
                   identity: Mapping[str, str] | None = None, is_available: Callable[[int], bool] | None = None,
                   copy_count: int = 2, metadata: Any = None, io_timeout: float | None = None) -> _core.DataSet:
    """Divide the tasks among the hosts, and store their cells on copy_count machines. All ranks call it.

    tasks are names, such as the paths of files. write_task(task_index, writer) and is_available(task_index) run on
    threads of one process of each host. A task must append the same bytes whenever it is repeated. An earlier job's
    set is refused. With resume it is kept if it has these tasks, counts and identity, which must name the input.
    Without an identity it is written again, and replaced once the new one is committed.
    """
    return _core.write_data_set(
        communicator, tasks, write_task, directory=directory, step_count=step_count, partition_count=partition_count,
        identity=identity or {}, is_available=is_available, copy_count=copy_count, metadata=metadata,
        io_timeout=io_timeout, resume=resume)
