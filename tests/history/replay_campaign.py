#!/usr/bin/env python3
"""Runs replays with default options under random faults, and compares all records without one host's directory.

It prints one JSON object for each job, and keeps the directory of a job with a violation.
"""

import argparse
import concurrent.futures
import functools
import json
import os
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

from campaign_exits import EXIT_TIMEOUT_S, RECOVER_TIMEOUT_S
from campaign_faults import END_TIMEOUT_S, SINGLE_FAULTS, FaultDriver
from campaign_input import AmendedInput, NightInput, ReplayInput, ShardInput, SlowHostInput, SmallNightInput, VenueInput
from campaign_job import CampaignJob
from cluster import create_network, run_or_skip
from job import wait_until

# The counts of books, steps, ranks and hosts.
SHARD_INPUTS = [(8, 200_000, 64, 8), (64, 60_000, 50, 5), (8, 200_000, 24, 3), (512, 4_000, 32, 4)]
# The counts of steps, ranks and hosts. A rank has about 37 events in a step, as in the full night.
NIGHT_INPUTS = [(500, 64, 8), (650, 50, 5), (1_300, 24, 3), (1_000, 32, 4)]
SMALL_NIGHT_INPUTS = [(300, 8, 4)]
AMENDED_INPUTS = [(700, 12, 4), (600, 20, 5)]
SLOW_HOST_INPUTS = [(2_000, 12, 3), (1_500, 20, 5)]
# The last count is that of the books. Above 256, a step scans only those that it touches. With many more, a host
# without ranks at the end would need all trade files for its closing file.
VENUE_INPUTS = [(600, 12, 3, 9), (120, 16, 4, 264)]
MAX_FAULT_COUNT = 7


def inject_random_faults(job: CampaignJob, replay_input: ReplayInput, generator: random.Random, seed: int) -> None:
    if seed % 2 or replay_input.stages:
        time.sleep(generator.uniform(0, 0.3))
    else:
        wait_until(lambda: job.read_progress()[1] > 0, 30)
    driver = FaultDriver(job, generator, bool(replay_input.stages))
    # Most jobs end within the greatest count, so two in five stop early, and are sure to get their final fault.
    fault_count = generator.choice([0, 1, MAX_FAULT_COUNT, MAX_FAULT_COUNT, MAX_FAULT_COUNT])
    stages = replay_input.stages or ("",)
    for stage in sorted(generator.choices(stages, k=fault_count), key=stages.index):
        driver.inject_fault(stage)
    driver.inject_final_fault()


def inject_single_fault(job: CampaignJob, replay_input: ReplayInput, generator: random.Random, seed: int) -> None:
    """Successive seeds give all pairs of a fault and a stage after the start."""
    stages = replay_input.stages[1:]
    FaultDriver(job, generator, True).inject_single_fault(SINGLE_FAULTS[seed % len(SINGLE_FAULTS)],
                                                          stages[(seed + seed // len(SINGLE_FAULTS)) % len(stages)])


def run_job(program: str, inputs: list[ReplayInput], root: Path, arguments: argparse.Namespace, seed: int) -> bool:
    generator = random.Random(seed)
    replay_input = generator.choice(inputs)
    directory = Path(tempfile.mkdtemp(prefix=f"job-{seed}-", dir=root))
    with (create_network(replay_input.host_count + 1) as network,
          CampaignJob(program, replay_input, network, directory, arguments.shared) as job):
        cores = sorted(os.sched_getaffinity(0))
        if replay_input.has_slow_host:
            job.slow_machine = generator.choice(job.machines)
            os.sched_setaffinity(0, [cores[seed % len(cores)]])  # The launchers inherit it.
        for machine in job.machines:
            job.start_machine(machine)
        os.sched_setaffinity(0, cores)
        (inject_single_fault if arguments.single_fault else inject_random_faults)(job, replay_input, generator, seed)
        wait_until(job.has_ended, END_TIMEOUT_S)
        job.wait_for_exits(job.machines, RECOVER_TIMEOUT_S + EXIT_TIMEOUT_S)
        statuses = job.get_exit_statuses()
        violations = job.check_result(generator)
        if arguments.repair and not violations:
            violations = job.check_repair(generator)
    print(json.dumps({"seed": seed, "input": replay_input.name, "statuses": statuses, "violations": violations,
                      "events": job.events[replay_input.host_count:]}), flush=True)
    if not violations:
        shutil.rmtree(directory)
    return not violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the inputs, which later campaigns reuse, and the jobs")
    parser.add_argument("--night", action="store_true",
                        help="go from CSV files to an export and closing books, with faults in every stage")
    parser.add_argument("--amended", action="store_true", help="as --night, but with all stages of the key join")
    parser.add_argument("--slow-host", action="store_true",
                        help="as --night, but larger, on one core, with a slow host, and to Parquet")
    parser.add_argument("--venues", action="store_true",
                        help="as --night, but merge files of three formats by time, and compare with a model")
    parser.add_argument("--single-fault", action="store_true",
                        help="as --night, but small, and with one fault whose time changes no verdict")
    parser.add_argument("--shared", action="store_true", help="give all hosts the same output, export and closing file")
    parser.add_argument("--repair", action="store_true", help="finally resume each damaged job, and check it again")
    parser.add_argument("--jobs", type=int, default=500, help="the number of jobs")
    parser.add_argument("--seed", type=int, default=1, help="of the first job")
    parser.add_argument("--parallel", type=int, default=4, help="the number of jobs that run at once")
    parser.add_argument("--binary-directory", type=Path, default=Path(__file__).parents[2] / "build/release/bin")
    arguments = parser.parse_args()
    program = str(arguments.binary_directory.resolve() / "rankscan")
    root = arguments.directory.resolve()
    inputs: list[ReplayInput] = (
        [SlowHostInput(program, root, *counts) for counts in SLOW_HOST_INPUTS] if arguments.slow_host
        else [SmallNightInput(program, root, *counts) for counts in SMALL_NIGHT_INPUTS] if arguments.single_fault
        else [VenueInput(program, root, *counts) for counts in VENUE_INPUTS] if arguments.venues
        else [AmendedInput(program, root, *counts) for counts in AMENDED_INPUTS] if arguments.amended
        else [NightInput(program, root, *counts) for counts in NIGHT_INPUTS] if arguments.night
        else [ShardInput(program, root, *counts) for counts in SHARD_INPUTS])
    run_seed = functools.partial(run_job, program, inputs, root, arguments)
    with concurrent.futures.ProcessPoolExecutor(arguments.parallel) as executor:
        results = list(executor.map(run_seed, range(arguments.seed, arguments.seed + arguments.jobs)))
    print(f"{sum(results)} of {len(results)} jobs passed", file=sys.stderr)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(run_or_skip(main))
