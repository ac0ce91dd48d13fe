"""Runs a recorder on several machines under the faults of cluster_faults.py, and checks its history."""

import functools
import json
import shutil
import time
from pathlib import Path
from typing import Callable

from check_history import Report, Violation
from check_run import check_call_run, check_loop_run
from cluster import Cluster, create_network
from cluster_faults import ClusterDriver, Stalled
from faults import FaultInjector
from history import Isolation
from job import wait_until
from loop_model import LoopSettings
from loop_run import choose_settings, make_loop_arguments, read_output, record_reference
from replay_run import EXIT_TIMEOUT_S
from scenarios import Scenario

JOB_FAULT_COUNT = 6
# The loop must outlast the faults.
LOOP_STEPS_PER_FAULT = 1500
# With a start timeout, each fault waits until hosts have got their ranks back, which needs enough remaining steps too.
REBALANCED_LOOP_STEPS_PER_FAULT = 4500
LOOP_STEP_DELAY_US = 3000
IN_PLACE_STEP_DELAY_US = 1000  # The ranks of a lane sleep one after the other.


def run_job(scenario: Scenario, injector: FaultInjector, fault_count: int, program: Path,
            make_arguments: Callable[[Path, Path], list[str]], directory: Path) -> tuple[Report, list[Isolation]]:
    report = Report()
    faults = scenario.cluster_faults
    shutil.rmtree(directory, ignore_errors=True)
    (directory / "logs").mkdir(parents=True)
    command = [str(program), "run", "--job-name", "history", *scenario.get_launch_options()]
    with create_network(scenario.host_count + scenario.spare_count) as network, \
            Cluster(network, command, make_arguments, scenario, directory) as cluster:
        driver = ClusterDriver(cluster, scenario, injector.random)
        fault = None
        try:
            driver.start_job()
            for _ in range(min(JOB_FAULT_COUNT, fault_count - injector.counts.total())):
                index = injector.counts.total()
                fault = faults[index] if index < len(faults) else injector.random.choice(faults)
                injector.counts[fault] += 1
                time.sleep(injector.random.uniform(0, 0.1))
                driver.inject_fault(fault)
            (cluster.get_log_directory() / "stop").touch()
            wait_until(lambda: not any(job.is_running() for job in cluster.jobs.values()), EXIT_TIMEOUT_S)
        except Stalled as error:
            report.violations.append(Violation("takeover", f"{error}; the last fault was {fault}"))
        statuses = [job.wait_for_exit(0) for job in cluster.jobs.values()]
        if set(statuses) != {0}:
            report.violations.append(Violation("progress", f"the machines' exit statuses are {statuses}"))
    (directory / "isolations.json").write_text(json.dumps([item._asdict() for item in driver.isolations]))
    return report, driver.isolations


def run_cluster_recorders(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
                          directory: Path) -> Report:
    report = Report()
    log_directory = directory / "run" / "logs"
    recorder = str(binary_directory / "history_recorder")
    while not report.violations and injector.counts.total() < fault_count:
        job_report, isolations = run_job(scenario, injector, fault_count, binary_directory / "rankscan",
                                         lambda job_directory, _: ["--", recorder, str(job_directory)],
                                         directory / "run")
        report.add_report(job_report)
        report.add_report(check_call_run(log_directory, scenario.rank_count, scenario.timeout_ms * 10**6, isolations))
    return report


def run_cluster_loops(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
                      directory: Path) -> Report:
    step_delay_us = LOOP_STEP_DELAY_US if scenario.loop_mode == "vectors" else IN_PLACE_STEP_DELAY_US
    steps_per_fault = REBALANCED_LOOP_STEPS_PER_FAULT if scenario.has_start_timeout else LOOP_STEPS_PER_FAULT
    settings = LoopSettings(scenario.loop_arithmetic, steps_per_fault * (1 + min(JOB_FAULT_COUNT, fault_count)),
                            step_delay_us=step_delay_us, mode=scenario.loop_mode)
    reference = record_reference(binary_directory, directory / "reference", scenario.rank_count, settings)
    report = Report(list(reference.check_against_model(settings)))
    log_directory = directory / "run" / "logs"
    while not report.violations and injector.counts.total() < fault_count:
        make_arguments = functools.partial(make_loop_arguments, binary_directory,
                                           settings=choose_settings(settings, injector.random))
        job_report, isolations = run_job(scenario, injector, fault_count, binary_directory / "rankscan", make_arguments,
                                         directory / "run")
        report.add_report(job_report)
        output_directories = [path.parent for path in directory.glob("run/*/output/manifest.json")]
        output = read_output(binary_directory, output_directories)
        report.add_report(check_loop_run(log_directory, reference, output, isolations))
    return report
