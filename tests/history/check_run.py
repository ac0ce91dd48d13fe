#!/usr/bin/env python3
"""Checks a run of either recorder on named machines.

A run is a sequence of jobs, of which only the last one finished. Their logs are in the directories job-0, job-1 and so
on.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path
from typing import Optional

from check_history import Report, Violation, check_history
from check_lifecycle import check_lifecycle
from check_loop import Reference, check_loop
from history import Isolation
from loop_model import LoopSettings
from loop_run import read_output, record_reference


def list_job_directories(directory: Path) -> list[Path]:
    return sorted(directory.glob("job-*"), key=lambda path: int(path.name.removeprefix("job-")))


def check_jobs(directory: Path, rank_count: int, isolations: Optional[list[Isolation]], clock_skew_ns: int) -> Report:
    job_directories = list_job_directories(directory)
    report = Report([] if job_directories else [Violation("progress", f"{directory} has no directory job-N")])
    for job_directory in job_directories:
        report.add_report(check_lifecycle(job_directory, rank_count, isolations, clock_skew_ns))
    return report


def check_call_run(directory: Path, rank_count: int, timeout_ns: int, isolations: Optional[list[Isolation]],
                   clock_skew_ns: int = 0) -> Report:
    report = check_jobs(directory, rank_count, isolations, clock_skew_ns)
    job_directories = list_job_directories(directory)
    for job_directory in job_directories:
        report.add_report(check_history(job_directory, rank_count, timeout_ns, isolations=isolations,
                                        clock_skew_ns=clock_skew_ns, is_finished=job_directory == job_directories[-1]))
    return report


def check_loop_run(directory: Path, reference: Reference, output: bytes, isolations: Optional[list[Isolation]],
                   clock_skew_ns: int = 0) -> Report:
    report = check_jobs(directory, reference.rank_count, isolations, clock_skew_ns)
    report.add_report(check_loop(directory, reference, output, clock_skew_ns))
    return report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the jobs' directories, with the logs of all machines")
    parser.add_argument("--ranks", type=int, required=True, help="the job's rank count")
    parser.add_argument("--timeout-ms", type=int, default=2000, help="the job's --timeout")
    parser.add_argument("--isolations", type=Path,
                        help="a JSON list of all faults but drains and stops, with the fields of history.Isolation")
    parser.add_argument("--clock-skew-ms", type=int, default=100, help="the greatest difference between the clocks")
    parser.add_argument("--loop-settings", type=json.loads, help="the SETTINGS of the loop recorder, if that ran")
    parser.add_argument("--outputs", type=Path, nargs="+", default=[], help="the loop's output directories")
    parser.add_argument("--binary-directory", type=Path, default=Path(__file__).parents[2] / "build/release/bin")
    arguments = parser.parse_args()
    isolations = arguments.isolations and [Isolation(**item) for item in json.loads(arguments.isolations.read_text())]
    clock_skew_ns = arguments.clock_skew_ms * 10**6
    if arguments.loop_settings:
        settings = LoopSettings(**arguments.loop_settings)
        with tempfile.TemporaryDirectory() as directory:
            reference = record_reference(arguments.binary_directory, Path(directory), arguments.ranks, settings)
        output = read_output(arguments.binary_directory, arguments.outputs)
        report = check_loop_run(arguments.directory, reference, output, isolations, clock_skew_ns)
        report.violations.extend(reference.check_against_model(settings))
    else:
        report = check_call_run(arguments.directory, arguments.ranks, arguments.timeout_ms * 10**6, isolations,
                                clock_skew_ns)
    print(report.format())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
