"""A job's progress, as the metrics of one of its hosts show it."""

import contextlib
import http.client
import re
import socket
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass


@dataclass(frozen=True)
class Sample:
    time_s: float
    is_running: bool
    stage: str
    completed_count: int
    step_count: int
    call_count: int
    host_count: int

    def has_reached(self, stage: str, fraction: float) -> bool:
        return self.is_running and self.stage == stage and self.completed_count >= fraction * self.step_count


def is_port_closed(address: str) -> bool:
    host, port = address.rsplit(":", 1)
    try:
        socket.create_connection((host, int(port)), timeout=10).close()
    except ConnectionError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


def read_sample(address: str) -> Sample | None:
    """Returns None if the connection is refused or dropped. Raises TimeoutError if the launcher does not answer."""
    try:
        with contextlib.closing(http.client.HTTPConnection(address, timeout=10)) as connection:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
    except (ConnectionError, http.client.HTTPException):
        return None
    values = {name: int(value) for name, value in re.findall(r"^rankscan_(\w+) (\d+)$", text, re.MULTILINE)}
    stage = re.search(r'^rankscan_stage\{name="(.*)"\}', text, re.MULTILINE)
    return Sample(time.monotonic(), values.get("running") == 1, stage[1] if stage else "",
                  values.get("completed_steps", 0), values.get("steps", 0), values.get("calls_total", 0),
                  values.get("hosts", 0))


def format_changes(samples: Sequence[Sample], faults: Sequence[Sample]) -> str:
    """One line for each fault, and for each sample whose state or progress differs from the previous one's."""
    lines, previous = [], ""
    for sample in samples:
        text = (f"{'running' if sample.is_running else 'waiting'} on {sample.host_count} hosts: {sample.stage} "
                f"{sample.completed_count}/{sample.step_count}{' fault' if sample in faults else ''}")
        if text != previous:
            lines.append(f"{sample.time_s - samples[0].time_s:.2f} {text}\n")
        previous = text
    return "".join(lines)


def find_longest_gap(samples: Sequence[Sample], get_count: Callable[[Sample], int]) -> float:
    """The longest time in which the count has not exceeded its earlier maximum, so repeated work is no progress."""
    longest_s, record = 0.0, samples[0]
    for sample in samples:
        if get_count(sample) > get_count(record):
            longest_s, record = max(longest_s, sample.time_s - record.time_s), sample
    return longest_s


def measure_stall(samples: Sequence[Sample], fault: Sample) -> float:
    """The longest time after `fault` without a new step of the loop or, in another stage, without a call."""
    later = [sample for sample in samples if sample.time_s >= fault.time_s]
    if fault.stage == "steps":
        return find_longest_gap([sample for sample in later if sample.stage == "steps"],
                                lambda sample: sample.completed_count)
    return find_longest_gap(later, lambda sample: sample.call_count)
