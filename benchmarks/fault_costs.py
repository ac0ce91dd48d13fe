#!/usr/bin/python3
"""Measures what a pause, a killed rank and packet loss cost plain calls on this machine. See also failover.py."""

import argparse
import json
import statistics
import subprocess
from pathlib import Path
from typing import Callable, Iterator

from comparison.options import BINARY_DIRECTORY

Sample = dict[str, float]

COMMAND_TIMEOUT_S = 300
LAYOUTS = ("-n 8", "-n 64 --virtual-nodes 8", "-n 4096", "-n 4096 --virtual-nodes 64")
LOSS_LAYOUTS = ("-n 8 --virtual-nodes 8", "-n 16 --virtual-nodes 16 --link-delay 500us", "-n 64 --virtual-nodes 16")
STEP_OPTIONS = "--collective exclusive-scan-with-total --commit deferred"


class Benchmark:
    def __init__(self, binary_directory: Path, trial_count: int) -> None:
        self._rankscan = str(binary_directory / "rankscan")
        self._probe = str(binary_directory / "fault_probe")
        self._trial_count = trial_count

    def measure_pause(self, layout: str) -> Iterator[Sample]:
        return self._run_probe(layout, "pause")

    def measure_kill(self, layout: str) -> Iterator[Sample]:
        return self._run_probe(layout, "kill")

    def measure_loss(self, layout: str) -> Iterator[Sample]:
        """Alternates between runs without and with loss."""
        step_count = self._count_steps(layout, duration_s=1)
        for _ in range(self._trial_count):
            clean_us, lossy_us = (self._time_step(f"{layout} --link-loss {loss}", step_count) for loss in (0, 1))
            yield {"step_us": clean_us, "lossy_step_us": lossy_us, "ratio": lossy_us / clean_us}

    def _count_steps(self, layout: str, duration_s: float) -> int:
        return min(200_000, max(200, round(duration_s * 1e6 / self._time_step(layout, 100))))

    def _time_step(self, layout: str, step_count: int) -> float:
        options = f"{layout} {STEP_OPTIONS} --iterations {step_count} --json"
        return float(json.loads(self._run_command([self._rankscan, "bench", *options.split()]))["mean_us"])

    def _run_probe(self, layout: str, fault: str) -> Iterator[Sample]:
        trials = str(self._trial_count)
        output = self._run_command([self._rankscan, "run", *layout.split(), "--no-label", "--max-restarts", trials,
                                    "--", self._probe, fault, trials])
        return map(json.loads, output.splitlines())

    @staticmethod
    def _run_command(command: list[str]) -> str:
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
        if result.returncode != 0:
            raise RuntimeError(f"{' '.join(command)} exited with status {result.returncode}: {result.stderr[-2000:]}")
        return result.stdout


def format_samples(samples: list[Sample]) -> str:
    columns = {name: [sample[name] for sample in samples] for name in samples[0]}
    return "; ".join(f"{name} {statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"
                     for name, values in columns.items())


def main() -> None:
    groups: dict[str, tuple[Callable[[Benchmark, str], Iterator[Sample]], tuple[str, ...]]] = {
        "pause": (Benchmark.measure_pause, LAYOUTS), "kill": (Benchmark.measure_kill, LAYOUTS),
        "loss": (Benchmark.measure_loss, LOSS_LAYOUTS)}
    parser = argparse.ArgumentParser(description=__doc__, epilog="Each figure is the median and the range of trials.")
    parser.add_argument("--group", action="append", choices=groups, help="repeatable (default: all)")
    parser.add_argument("--layout", action="append", help="launch options such as '-n 8'; repeatable")
    parser.add_argument("--trials", type=int, default=5)
    parser.add_argument("--binaries", type=Path, default=BINARY_DIRECTORY)
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments.binaries, arguments.trials)
    for name in arguments.group or groups:
        measure, layouts = groups[name]
        for layout in arguments.layout or layouts:
            print(f"{name}, {layout}: {format_samples(list(measure(benchmark, layout)))}", flush=True)


if __name__ == "__main__":
    main()
