"""Reads a replay's stages from the memory in which its ranks report to their launcher.

`rankscan status` takes longer than a short stage.
"""

import re
import struct
from typing import BinaryIO, Optional

from job import Job, read_process_file

STAGE_TIMING = struct.Struct("32s16x")  # ReplayProgress begins with MAX_STAGE_COUNT of them.
MAX_STAGE_COUNT = 32
MONITOR_PATTERN = re.compile(r"\0--monitor=([^\0]+)")


class StageReader:
    def __init__(self, launcher: Job) -> None:
        self._launcher = launcher
        self._monitor: Optional[BinaryIO] = None

    def list_entered_stages(self) -> list[str]:
        """Returns none until the launcher has had a rank."""
        self._monitor = self._monitor or self._open_monitor()
        if not self._monitor:
            return []
        self._monitor.seek(0)
        timings = STAGE_TIMING.iter_unpack(self._monitor.read(MAX_STAGE_COUNT * STAGE_TIMING.size))
        return [name.rstrip(b"\0").decode() for name, in timings]

    def _open_monitor(self) -> Optional[BinaryIO]:
        ranks = self._launcher.list_ranks()
        match = MONITOR_PATTERN.search(read_process_file(ranks[0].pid, "cmdline")) if ranks else None
        try:
            return open(match[1], "rb", buffering=0) if match else None
        except OSError:
            return None  # The launcher has exited.
