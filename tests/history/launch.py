"""The record of one launcher process, which is a file beside the logs of its job's ranks."""

import dataclasses
import json
import re
import signal
import time
from pathlib import Path
from typing import Optional

FAILED_STATUS = 1
TERMINATED_STATUS = 128 + signal.SIGTERM
KILLED_STATUS = -signal.SIGKILL
# A launcher prints this if it ends after SIGTERM although the job may need its disk.
KEEP_DIRECTORIES_PATTERN = re.compile(r"keep (its|this host's) directories")


@dataclasses.dataclass
class Launch:
    """All times are Unix times."""

    machine: str
    start_ns: int = dataclasses.field(default_factory=time.time_ns)
    signal_ns: Optional[int] = None  # When it was sent SIGTERM.
    end_ns: int = 0
    exit_status: int = 0
    must_keep_directories: bool = False  # It has printed KEEP_DIRECTORIES_PATTERN.

    def record_exit(self, exit_status: int, standard_error: str, log_directory: Path) -> None:
        self.end_ns = time.time_ns()
        self.must_keep_directories = KEEP_DIRECTORIES_PATTERN.search(standard_error) is not None
        self.exit_status = exit_status
        path = log_directory / f"launch-{self.machine}-{self.start_ns}.json"
        path.write_text(json.dumps(dataclasses.asdict(self)))


def read_launches(log_directory: Path) -> list[Launch]:
    return [Launch(**json.loads(path.read_text())) for path in sorted(log_directory.rglob("launch-*.json"))]
