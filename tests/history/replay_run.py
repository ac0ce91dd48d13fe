"""Runs `rankscan replay` under faults, and compares its result and its records with those of a fault-free run."""

import hashlib
import itertools
import json
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any, Iterator, Optional

from check_history import Report, Violation
from faults import FaultInjector
from job import Job
from scenarios import Scenario

REPLAY_OPTIONS = "--checkpoint-interval 10ms --json --resume".split()
STEP_EVENT_COUNT = 400
EXIT_TIMEOUT_S = 120
MAX_BURST_GAP_S = 0.06
MAX_BURST_COUNT = 12  # Of one replay; later ones are left out, so that it must finish.
JOB_KILL_PROBABILITY = 0.15


def describe_result(job: Job, program: str, output_directory: Path) -> Optional[dict[str, Any]]:
    """Waits for `job`. Returns its digest, its books and a hash of its stored records, or None if it failed."""
    if job.wait_for_exit(EXIT_TIMEOUT_S) != 0:
        return None
    result = json.loads(job.output_path.read_text())
    description = {key: result[key] for key in ("digest", "record_count", "books")}
    for option in ("--check", "--binary"):
        records = subprocess.run([program, "records", option, output_directory], capture_output=True, check=False)
        description[f"records {option}"] = (records.returncode, hashlib.sha1(records.stdout).hexdigest())
    return description


def run_jobs_with_faults(jobs: Iterator[Job], scenario: Scenario, injector: FaultInjector) -> Job:
    """Takes the next of `jobs` whenever it has killed one. Returns the last one, which may still be running."""
    job = next(jobs)
    try:
        for _ in range(MAX_BURST_COUNT):
            time.sleep(injector.random.uniform(0, MAX_BURST_GAP_S))
            if not job.is_running():
                break
            if injector.random.random() < JOB_KILL_PROBABILITY:
                job.kill()
                injector.counts["SIGKILL job"] += 1
                job = next(jobs)
            else:
                injector.inject_burst(job, scenario.host_count, scenario.continues_processes)
    except BaseException:
        job.kill()
        raise
    return job


def run_replays(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
                directory: Path) -> Report:
    output_directory = directory / "output"
    replay = [str(binary_directory / "rankscan"), "replay", *REPLAY_OPTIONS, "--output", str(output_directory),
              "--steps", str(scenario.replay_step_count), *scenario.replay_options.split(),
              "--generate", str(STEP_EVENT_COUNT * scenario.replay_step_count)]
    with Job([*replay, "-n", str(scenario.rank_count), "--verify"], directory) as job:
        expected = describe_result(job, replay[0], output_directory)
    if expected is None or expected["records --check"][0] != 0:
        return Report([Violation("progress", f"the fault-free replay failed; see {job.error_path}")])
    report = Report()
    while not report.violations and injector.counts.total() < fault_count:
        shutil.rmtree(output_directory)
        jobs = (Job([*replay, *scenario.get_launch_options()], directory) for _ in itertools.count())
        with run_jobs_with_faults(jobs, scenario, injector) as job:
            actual = describe_result(job, replay[0], output_directory)
            exit_status = job.wait_for_exit(0)
        report.status_counts["replays"] += 1
        if actual is None:
            report.violations.append(Violation("progress", f"the replay's exit status is {exit_status}"))
        elif differences := [key for key in expected | actual if expected.get(key) != actual.get(key)]:
            report.violations.append(Violation("same replay", f"{differences} differ from the fault-free run"))
    return report
