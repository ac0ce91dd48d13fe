#!/usr/bin/env python3
"""Kills, stops and partitions the processes of a job at seeded instants, and checks what the ranks observed.

The logs of a scenario with a violation are kept.
"""

import argparse
import dataclasses
import os
import shutil
import sys
import tempfile
from pathlib import Path

from cluster import SKIP_EXIT_STATUS, NamespacesUnavailable
from dense_run import run_dense_recorder
from exchange_run import run_exchange_recorder
from faults import FaultInjector
from loop_run import run_loops
from recorder_run import run_recorder
from replay_run import run_replays
from scenarios import SCENARIOS
from takeover_run import run_cluster_loops, run_cluster_recorders


def run_scenario(name: str, seed: int, fault_count: int, first_fault: int, binary_directory: Path) -> bool:
    faults = SCENARIOS[name].cluster_faults
    scenario = dataclasses.replace(SCENARIOS[name], cluster_faults=faults[first_fault:] + faults[:first_fault])
    directory = Path(tempfile.mkdtemp(prefix=f"rankscan-history-{name}-{seed}-"))
    with (directory / "faults").open("w") as log:
        injector = FaultInjector(scenario.faults, scenario.max_pause_s, seed, log)
        if scenario.spare_count > 0:
            run_job = run_cluster_loops if scenario.loop_arithmetic else run_cluster_recorders
        elif scenario.dense_calls:
            run_job = run_dense_recorder
        elif scenario.has_exchanges:
            run_job = run_exchange_recorder
        elif scenario.loop_arithmetic:
            run_job = run_loops
        else:
            run_job = run_replays if scenario.replay_step_count > 0 else run_recorder
        report = run_job(scenario, injector, fault_count, binary_directory, directory)
    print(f"{name}, seed {seed}: {injector.counts.total()} faults {dict(injector.counts)}")
    print(report.format(), flush=True)
    if report.violations:
        print(f"The logs are in {directory}", flush=True)
    else:
        shutil.rmtree(directory)
    return not report.violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--faults", type=int, default=100, help="the least number of faults in each scenario")
    parser.add_argument("--first-fault", type=int, default=0, help="the index in cluster_faults of the first fault")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary-directory", type=Path, default=Path(__file__).parents[2] / "build/release/bin")
    arguments = parser.parse_args()
    if unknown_names := sorted(set(arguments.scenarios) - set(SCENARIOS)):
        parser.error(f"unknown scenarios {unknown_names}; expected some of {list(SCENARIOS)}")
    results = []
    try:
        for name in arguments.scenarios or SCENARIOS:
            results.append(run_scenario(name, arguments.seed, arguments.faults, arguments.first_fault,
                                        arguments.binary_directory.resolve()))
    except NamespacesUnavailable as error:
        print(f"skipped {name} and the later scenarios: {error}")
        return SKIP_EXIT_STATUS if all(results) and os.environ.get("CI") != "true" else 1
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
