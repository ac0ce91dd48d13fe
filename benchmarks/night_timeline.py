#!/usr/bin/python3
"""Shows where a night's time went, from the timelines that `whole_night.py --timeline` has written on each host.

A host has finished a stage when its last task has ended. Stages without tasks end on all hosts together.
"""

import argparse
import bisect
import json
import os
import statistics
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from comparison.commands import Record

SAMPLE_INTERVAL_S = 0.1
MIN_STAGE_S = 0.3
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# The shares of a machine's cores. Programs that ran before the job, such as a tunnel, count as network.
ACTIVITIES = ("user", "kernel", "network", "disk", "idle", "stolen")

Counters = dict[str, float]


def read_sent_bytes(interface: str) -> int:
    return int(Path("/sys/class/net", interface, "statistics/tx_bytes").read_text())


def read_process_ticks(directory: Path) -> tuple[int, int]:
    """User and system time; 0 for a kernel thread, and for a process that has ended."""
    try:
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0, 0
    has_memory = fields[20] != "0"
    return (int(fields[11]), int(fields[12])) if has_memory else (0, 0)


class TimelineRecorder:
    """Samples this machine's counters on a thread, from its construction."""

    def __init__(self, interface: str) -> None:
        self.interface = interface
        self.other_processes = [path for path in Path("/proc").glob("[0-9]*")
                                if path.name != str(os.getpid()) and any(read_process_ticks(path))]
        self.process_ticks: dict[Path, tuple[int, int]] = {}
        self.start_s = time.monotonic()
        self.samples = [self.read_counters()]
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.record_samples, daemon=True)
        self.thread.start()

    def read_counters(self) -> Counters:
        user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen = map(
            int, Path("/proc/stat").read_text().split()[1:9])
        for path in self.other_processes:
            self.process_ticks[path] = max(read_process_ticks(path), self.process_ticks.get(path, (0, 0)))
        other_user, other_system = (sum(ticks[index] for ticks in self.process_ticks.values()) for index in (0, 1))
        ticks = (user + nice - other_user, system + interrupt - other_system,
                 soft_interrupt + other_user + other_system, io_wait, idle, stolen)
        return {"time": time.monotonic() - self.start_s, "sent_bytes": read_sent_bytes(self.interface),
                **{name: count / TICKS_PER_SECOND for name, count in zip(ACTIVITIES, ticks)}}

    def record_samples(self) -> None:
        while not self.stop_event.wait(SAMPLE_INTERVAL_S):
            self.samples.append(self.read_counters())

    def write_timeline(self, path: Path, report: Record) -> None:
        self.stop_event.set()
        self.thread.join()
        path.write_text(json.dumps({**report, "samples": [*self.samples, self.read_counters()]}))


@dataclass
class HostStage:
    """Times count from the stage's start on that host."""

    samples: list[Counters]
    start_s: float
    duration_s: float
    idle_s: float = 0

    def interpolate_counter(self, name: str, seconds: float) -> float:
        seconds += self.start_s
        index = min(max(bisect.bisect(self.samples, seconds, key=lambda sample: sample["time"]), 1),
                    len(self.samples) - 1)
        before, after = self.samples[index - 1], self.samples[index]
        fraction = min((seconds - before["time"]) / (after["time"] - before["time"]), 1)
        return before[name] + fraction * (after[name] - before[name])

    def get_increase(self, name: str, end_s: float | None = None) -> float:
        return (self.interpolate_counter(name, self.duration_s if end_s is None else end_s) -
                self.interpolate_counter(name, 0))

    def get_finish_seconds(self) -> float:
        return max(self.duration_s - self.idle_s, 0)


def read_stages(paths: list[Path]) -> dict[str, list[HostStage]]:
    stages: dict[str, list[HostStage]] = {}
    whole_runs = []
    for timeline in (json.loads(path.read_text()) for path in paths):
        start_s = 0.0
        for name, seconds in timeline.get("stage_seconds", {}).items():
            idle_s = timeline.get("stage_idle_seconds", {}).get(name, 0)
            stages.setdefault(name, []).append(HostStage(timeline["samples"], start_s, seconds, idle_s))
            start_s += seconds
        whole_runs.append(HostStage(timeline["samples"], 0, timeline["samples"][-1]["time"]))
    return stages | {"whole command": whole_runs}


def format_shares(hosts: list[HostStage], end_s: float | None) -> list[str]:
    totals = [sum(host.get_increase(name, end_s) for host in hosts) for name in ACTIVITIES]
    return [f"{max(100 * total / max(sum(totals), 1e-9), 0):.0f}" for total in totals]


def format_row(name: str, hosts: list[HostStage]) -> list[str]:
    hosts = sorted(hosts, key=HostStage.get_finish_seconds)
    last_index = (9 * len(hosts) - 1) // 10
    half_s, most_s, last_s = (hosts[index].get_finish_seconds() for index in ((len(hosts) - 1) // 2, last_index, -1))
    busy_s = statistics.mean(sum(host.get_increase(name) for name in ACTIVITIES[:3]) for host in hosts)
    return [name, f"{statistics.median(host.duration_s for host in hosts):.1f}", f"{busy_s:.1f}",
            f"{statistics.mean(host.get_increase('sent_bytes') for host in hosts) / 1e6:.0f}",
            f"{half_s:.1f} / {most_s:.1f} / {last_s:.1f}", *format_shares(hosts, most_s),
            " / ".join(format_shares(hosts[last_index + 1:] or hosts[-1:], None))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timelines", type=Path, nargs="+", help="of one run")
    header = ["Stage", "Seconds", "CPU seconds a host", "MB sent a host", "Finished: half / 90% / last",
              *(f"{name.capitalize()} %" for name in ACTIVITIES), "Those shares on the last tenth of the hosts"]
    rows = [format_row(name, hosts) for name, hosts in read_stages(parser.parse_args().timelines).items()
            if statistics.median(host.duration_s for host in hosts) >= MIN_STAGE_S]
    for row in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
