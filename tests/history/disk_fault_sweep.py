#!/usr/bin/env python3
"""Lets the n-th file operation of one host of a night fail, block or kill its process, for each n, and resumes it.

The other hosts must finish with the right books, records and export, and all must do so in the resume. Threads race, so
an index is not the same operation in each job. It prints one JSON object for each job, and keeps the directory of a job
with a violation.
"""

import argparse
import concurrent.futures
import functools
import json
import re
import shutil
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from campaign_input import NightInput
from cluster import create_network, run_or_skip
from disk_fault_job import FAULTS, HOST_COUNT, DiskFault, DiskFaultJob, TinyAmendedInput, TinyVenueInput

STEP_COUNT = 10
RANK_COUNT = 6
BOOK_COUNT = 9
UNREACHED_INDEX = 10**9
NUMBER_PATTERN = re.compile(r"[0-9a-f]{8,}|[0-9]+")
SPACE_CALLS = ("create", "mkdir", "link", "rename", "write", "allocate", "sync")


def run_job(program: Path, night: NightInput, root: Path, fault: DiskFault) -> tuple[dict[str, Any], list[str]]:
    """Returns the report, and the file operations up to the fault."""
    directory = Path(tempfile.mkdtemp(prefix=f"{night.name}-{'-'.join(map(str, fault))}-", dir=root))
    start_time = time.monotonic()
    with create_network(HOST_COUNT) as network:
        job = DiskFaultJob(program, night, network, directory)
        violations = job.run_night(fault)
        duration_s = round(time.monotonic() - start_time, 1)
        violations = violations or [f"in the resume: {violation}" for violation in job.run_night(None)]
    operations = job.read_operations()
    report = {"input": night.name, **fault._asdict(), "duration_s": duration_s,
              "operation": "".join(operations[fault.operation_index:]), "violations": violations}
    if violations:
        report |= {"last_lines": job.read_last_lines(), "directory": str(directory)}
    else:
        shutil.rmtree(directory)
    return report, operations


def select_indices(operations: list[str], kind: str, arguments: argparse.Namespace) -> list[int]:
    """A disk that fills before an operation that needs no space is the same fault as one that fills after it."""
    indices = [index for index, operation in enumerate(operations) if re.search(arguments.match, operation)
               and (kind != "full-disk" or operation.split("\t")[1] in SPACE_CALLS)]
    if arguments.distinct:
        indices = sorted({NUMBER_PATTERN.sub("", operations[index]): index for index in reversed(indices)}.values())
    return indices


def list_faults(program: Path, night: NightInput, root: Path, arguments: argparse.Namespace) -> list[DiskFault]:
    faults = []
    for machine in arguments.machines:
        report, operations = run_job(program, night, root, DiskFault(FAULTS[0], machine, UNREACHED_INDEX))
        if report["violations"]:
            raise RuntimeError(f"the night fails without a fault: {report}")
        faults += [DiskFault(kind, machine, index) for kind in arguments.faults
                   for index in select_indices(operations, kind, arguments)]
    return faults[arguments.offset::arguments.stride]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the inputs, which later sweeps reuse, and the jobs")
    parser.add_argument("--inputs", nargs="+", choices=["amended", "venues"], default=["amended", "venues"],
                        help="CSV with the key join and a CSV export; three formats, merged, and a Parquet export")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="see inject_disk_fault.cpp")
    parser.add_argument("--machines", nargs="+", type=int, default=[0, 1], help="those that get the fault")
    parser.add_argument("--match", default="", help="only operations whose 'PROGRAM\\tCALL\\tPATH' has this pattern")
    parser.add_argument("--distinct", action="store_true", help="only the first of operations that differ in numbers")
    parser.add_argument("--stride", type=int, default=1, help="run every STRIDE-th job")
    parser.add_argument("--offset", type=int, default=0, help="the index of the first job")
    parser.add_argument("--parallel", type=int, default=4, help="the number of jobs that run at once")
    parser.add_argument("--binary-directory", type=Path, default=Path(__file__).parents[2] / "build/release/bin")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    program = arguments.binary_directory.resolve() / "rankscan"
    root = arguments.directory.resolve()
    counts = (STEP_COUNT, RANK_COUNT, HOST_COUNT)
    nights = [TinyAmendedInput(str(program), root, *counts) if name == "amended"
              else TinyVenueInput(str(program), root, *counts, BOOK_COUNT) for name in arguments.inputs]
    jobs = [(night, root, fault) for night in nights for fault in list_faults(program, night, root, arguments)]
    print(f"running {len(jobs)} jobs", file=sys.stderr)
    passed_count = 0
    with concurrent.futures.ProcessPoolExecutor(arguments.parallel) as executor:
        submit_job = functools.partial(executor.submit, run_job, program)
        for future in concurrent.futures.as_completed([submit_job(*job) for job in jobs]):
            report = future.result()[0]
            passed_count += not report["violations"]
            print(json.dumps(report), flush=True)
    print(f"{passed_count} of {len(jobs)} jobs passed", file=sys.stderr)
    return 0 if jobs and passed_count == len(jobs) else 1


if __name__ == "__main__":
    sys.exit(run_or_skip(main))
