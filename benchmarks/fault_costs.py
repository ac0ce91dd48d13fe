#!/usr/bin/python3
"""Measures what a pause, a killed rank and packet loss cost on this machine."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator

from comparison.options import BINARY_DIRECTORY

Sample = dict[str, float]

COMMAND_TIMEOUT_S = 300
LAYOUTS = ("-n 8", "-n 64 --virtual-nodes 8", "-n 4096", "-n 4096 --virtual-nodes 64")
LOSS_LAYOUTS = ("-n 8 --virtual-nodes 8", "-n 16 --virtual-nodes 16 --link-delay 500us", "-n 64 --virtual-nodes 16")
STEP_OPTIONS = "--collective exclusive-scan-with-total --commit deferred"


def list_children(pid: int) -> list[int]:
    return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


class Benchmark:
    def __init__(self, binary_directory: Path, trial_count: int) -> None:
        self._rankscan = str(binary_directory / "rankscan")
        self._probe = str(binary_directory / "fault_probe")
        self._trial_count = trial_count

    def measure_pause(self, layout: str) -> Iterator[Sample]:
        return self._run_probe(layout, "pause")

    def measure_kill(self, layout: str) -> Iterator[Sample]:
        return self._run_probe(layout, "kill")

    def measure_replay(self, layout: str) -> Iterator[Sample]:
        """Kills one rank of a replay. recovery_seconds ends at the first step that had not been computed before."""
        step_count = self._count_steps(layout, duration_s=3)
        command = [self._rankscan, "replay", *layout.split(), "--generate", str(1000 * step_count),
                   "--steps", str(step_count), "--window", "1", "--json"]
        clean = json.loads(self._run_command(command))
        for trial in range(self._trial_count):
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as launcher:
                time.sleep(clean["startup_seconds"] + clean["replay_seconds"] / 3)
                ranks = [rank for agent in list_children(launcher.pid) for rank in list_children(agent)]
                os.kill(ranks[trial * len(ranks) // self._trial_count], signal.SIGKILL)
                result = json.loads(launcher.communicate(timeout=COMMAND_TIMEOUT_S)[0])
            if result["digest"] != clean["digest"] or result["recovery_count"] != 1 or not result["recovery_seconds"]:
                raise RuntimeError(f"expected digest {clean['digest']} and one recovery between steps, got {result}")
            yield {"replay_recovery_ms": 1e3 * result["recovery_seconds"]}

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
        "replay": (Benchmark.measure_replay, LAYOUTS), "loss": (Benchmark.measure_loss, LOSS_LAYOUTS)}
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
