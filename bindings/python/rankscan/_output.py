"""The output directory of a step loop: its options, and a reader."""

import dataclasses
import io
import json
import os
from collections.abc import Mapping
from typing import Any

from ._core import OutputStream


@dataclasses.dataclass(frozen=True)
class OutputOptions:
    """identity names everything that determines the output; a directory with another identity is refused.

    metadata is stored as JSON. checkpoint_interval and io_timeout are in seconds, and None selects the default.
    A step is saved once copy_count machines have its output, or a shared file system has.
    """

    directory: str | os.PathLike[str]
    _: dataclasses.KW_ONLY
    resume: bool = False
    identity: Mapping[str, str] = dataclasses.field(default_factory=dict)
    allows_other_rank_count: bool = False
    metadata: Any = None
    checkpoint_interval: float | None = None
    io_timeout: float | None = None
    copy_count: int = 2


class OutputReader(io.RawIOBase):
    """The saved output as a binary file: step by step, and within a step in rank order.

    Pass one directory, or those of all hosts. A read raises rankscan.Error if bytes are missing or corrupt
    in all of them. An unfinished run is refused unless allows_partial is set.
    """

    def __init__(self, directory: str | os.PathLike[str], *other_directories: str | os.PathLike[str],
                 allows_partial: bool = False) -> None:
        self._stream: OutputStream | None = None
        paths = [os.fsencode(path) for path in (directory, *other_directories)]
        self._stream = stream = OutputStream(paths, allows_partial)
        self.identity = dict(stream.get_identity())
        self.metadata = json.loads(stream.get_metadata() or "null")
        self.step_count = stream.get_step_count()
        self.saved_step_count = stream.get_saved_step_count()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._get_stream().read_into(memoryview(buffer).cast("B"))

    def skip(self, byte_count: int) -> int:
        """Return the number of skipped bytes, which is less than byte_count only at the end."""
        return self._get_stream().skip(byte_count)

    def close(self) -> None:
        self._stream = None
        super().close()

    def _get_stream(self) -> OutputStream:
        if self._stream is None:
            raise ValueError("the reader is closed")
        return self._stream
