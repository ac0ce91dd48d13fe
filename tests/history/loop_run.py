"""Runs the loop recorder under faults, with many windows, and checks its history and its output."""

import dataclasses
import itertools
import random
import shutil
import subprocess
from pathlib import Path
from typing import Iterable, Iterator

from check_history import Report, Violation
from check_loop import Reference, check_loop
from faults import FaultInjector
from history import History
from job import Job
from loop_model import LoopSettings
from replay_run import EXIT_TIMEOUT_S, run_jobs_with_faults
from scenarios import Scenario

WINDOWS = (0, 0, 0, 0, 1, 2, 3, 7, 32, 100, 1024)
STEP_COUNT = 1500
STEP_DELAY_US = 20


def choose_settings(settings: LoopSettings, generator: random.Random) -> LoopSettings:
    return dataclasses.replace(settings, window=generator.choice(WINDOWS),
                               commit=generator.choice(("deferred", "deferred", "deferred", "blocking")))


def make_loop_arguments(binary_directory: Path, log_directory: Path, output_directory: Path,
                        settings: LoopSettings) -> list[str]:
    log_directory.mkdir(parents=True, exist_ok=True)
    return ["--", str(binary_directory / "history_loop_recorder"), str(log_directory), str(output_directory),
            settings.encode()]


def read_output(binary_directory: Path, output_directories: Iterable[Path]) -> bytes:
    """Returns the bytes before the first error."""
    return subprocess.run([binary_directory / "history_loop_recorder", "--read", *output_directories],
                          stdout=subprocess.PIPE, check=False).stdout


def record_reference(binary_directory: Path, directory: Path, rank_count: int, settings: LoopSettings) -> Reference:
    lockstep = dataclasses.replace(settings, window=1, step_delay_us=0, checkpoint_interval_ms=5000)
    arguments = make_loop_arguments(binary_directory, directory, directory / "output", lockstep)
    subprocess.run([binary_directory / "rankscan", "run", "-n", str(rank_count), "--timeout", "60s", "--cores", "1",
                    "--no-pin", *arguments], check=True, stdin=subprocess.DEVNULL)
    return Reference(read_output(binary_directory, [directory / "output"]),
                     next(History(directory).read_events("result"))["carry"], rank_count)


def run_loop(scenario: Scenario, injector: FaultInjector, settings: LoopSettings, reference: Reference,
             binary_directory: Path, directory: Path) -> Report:
    report = Report()

    def start_jobs() -> Iterator[Job]:
        for index in itertools.count():
            if saved := max((record["step_count"] for record in History(directory).read_events("saved")), default=0):
                output = read_output(binary_directory, [directory / "output"])
                report.violations.extend(reference.check_output(output, saved))
            arguments = make_loop_arguments(binary_directory, directory / f"job-{index}", directory / "output",
                                            choose_settings(settings, injector.random))
            yield Job([str(binary_directory / "rankscan"), "run", *scenario.get_launch_options(), *arguments],
                      directory)

    jobs = start_jobs()
    with run_jobs_with_faults(jobs, scenario, injector) as job:
        exit_status = job.wait_for_exit(EXIT_TIMEOUT_S, scenario.continues_processes)
    # docs/guides/step-loop.md: a killed rank cannot connect again once another one has exited.
    if exit_status not in (0, None) and any(History(directory).read_events("result")):
        report.status_counts["kills after the loop"] += 1
        with next(jobs) as job:
            exit_status = job.wait_for_exit(EXIT_TIMEOUT_S)
    if exit_status != 0:
        report.violations.append(Violation("progress", f"the loop's exit status is {exit_status}"))
    report.add_report(check_loop(directory, reference, read_output(binary_directory, [directory / "output"])))
    return report


def run_loops(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
              directory: Path) -> Report:
    settings = LoopSettings(scenario.loop_arithmetic, STEP_COUNT, step_delay_us=STEP_DELAY_US, mode=scenario.loop_mode)
    reference = record_reference(binary_directory, directory / "reference", scenario.rank_count, settings)
    report = Report(list(reference.check_against_model(settings)))
    while not report.violations and injector.counts.total() < fault_count:
        shutil.rmtree(directory / "run", ignore_errors=True)
        report.add_report(run_loop(scenario, injector, settings, reference, binary_directory, directory / "run"))
        report.status_counts["loops"] += 1
    return report
