"""Reads the recorders' logs: one file of JSON lines for each process.

The first line is {"event": "start", "rank", "rank_count", "lineage", "machine", "clock_offset_ns"}. The last line of a
process that completed the job is {"event": "finish", "start_ns"}. The lines between are {"event": "call"} with the
fields of Call, or the events that check_loop.py describes.
"""

import dataclasses
import gzip
import heapq
import json
from pathlib import Path
from typing import Any, Iterable, Iterator, NamedTuple, Optional

Outputs = list[Optional[list[int]]]  # The prefix and the total, each a model.Output or None.


class Isolation(NamedTuple):
    """An interval of Unix time in which `machines` were down, paused, or cut off from most hosts with ranks."""

    fault: str
    start_ns: int
    end_ns: int
    machines: list[str]


@dataclasses.dataclass(slots=True)
class Call:
    rank: int
    rank_count: int
    lineage: int  # With `epoch`, identifies one formation of the communicator.
    machine: str
    clock_offset_ns: int  # Unix time less the monotonic time of `start_ns` and `end_ns`.
    process: str  # The name of the log.
    epoch: int
    sequence: int  # The calls of a group share it.
    group_index: int
    batch_concurrency: int  # 0 unless the call is a batch.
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
    def key(self) -> tuple[int, int, int, int]:
        return self.lineage, self.epoch, self.sequence, self.group_index


def read_start_record(path: Path) -> Optional[dict[str, Any]]:
    """Returns None until the process has written its first line."""
    with path.open() as log:
        line = log.readline()
    return json.loads(line) if line.endswith("\n") else None


class History:
    """The logs under one directory, plain or compressed with gzip."""

    def __init__(self, directory: Path) -> None:
        self.paths = sorted(directory.rglob("rank-*.jsonl*"))
        self.finish_times: dict[int, int] = {}  # Unix times by rank. Complete after all logs have been read.

    def read_calls(self) -> Iterable[Call]:
        """Yields the calls of all processes, ordered by Call.key."""
        return heapq.merge(*map(self._read_calls, self.paths), key=lambda call: call.key)

    def _read_calls(self, path: Path) -> Iterator[Call]:
        for record in self.read_records(path):
            del record["event"]
            yield Call(process=path.name, **record)

    def read_events(self, event: str) -> Iterator[dict[str, Any]]:
        return (record for path in self.paths for record in self.read_records(path) if record["event"] == event)

    def read_records(self, path: Path) -> Iterator[dict[str, Any]]:
        """Yields the lines between "start" and "finish", each with the fields of "start"."""
        process: dict[str, Any] = {}
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
            for line in lines:
                if not line.endswith("\n"):
                    return  # The process was killed inside its last write.
                record = json.loads(line)
                event = record["event"]
                if event == "start":
                    process = record
                elif event == "finish":
                    self.finish_times.setdefault(process["rank"], record["start_ns"] + process["clock_offset_ns"])
                else:
                    yield process | record
