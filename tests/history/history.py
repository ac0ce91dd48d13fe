"""Reads the recorder's logs: one file of JSON lines for each process.

The first line is {"event": "start", "rank", "rank_count", "lineage"}. The last line of a process that completed the job
is {"event": "finish"}. The lines between are {"event": "call"} with the fields of Call.
"""

import dataclasses
import gzip
import heapq
import json
from pathlib import Path
from typing import Any, Iterable, Iterator, Optional

Outputs = list[Optional[list[int]]]  # The prefix and the total, each a model.Output or None.


@dataclasses.dataclass(slots=True)
class Call:
    rank: int
    rank_count: int
    lineage: int  # With `epoch`, identifies one formation of the communicator.
    epoch: int
    sequence: int
    case: int  # Identifies the call's shape, and the inputs of the rounding operator.
    collective: str
    arithmetic: str
    count: int
    root: int
    start_ns: int
    end_ns: int
    wait_ns: int  # The longest wait for this call, less the time in which the process was stopped.
    status: str
    is_damaged: bool  # The call changed a buffer that it must not change.
    rounds: int = 0
    input: Optional[list[int]] = None  # Logged for the arithmetic "minimum" only.
    provisional: Optional[Outputs] = None
    outputs: Optional[Outputs] = None
    failure: Optional[dict[str, Any]] = None  # The message, sequence and ranks of the status.

    @property
    def key(self) -> tuple[int, int, int]:
        return self.lineage, self.epoch, self.sequence


class History:
    """The logs under one directory, plain or compressed with gzip."""

    def __init__(self, directory: Path) -> None:
        self.paths = sorted(directory.rglob("rank-*.jsonl*"))
        self.finished_ranks: set[int] = set()  # Complete after read_calls() is exhausted.

    def read_calls(self) -> Iterable[Call]:
        """Yields the calls of all processes, ordered by Call.key."""
        return heapq.merge(*map(self._read_log, self.paths), key=lambda call: call.key)

    def _read_log(self, path: Path) -> Iterator[Call]:
        process: dict[str, Any] = {}
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
            for line in lines:
                if not line.endswith("\n"):
                    return  # The process was killed inside its last write.
                record = json.loads(line)
                event = record.pop("event")
                if event == "start":
                    process = record
                elif event == "finish":
                    self.finished_ranks.add(process["rank"])
                else:
                    yield Call(**process, **record)
