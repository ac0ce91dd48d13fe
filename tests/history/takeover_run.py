"""Runs a recorder on several machines that are killed, paused and cut off, and checks its history.

Every fault leaves a majority, which must continue without the other machines, except for the three-way partition.
"""

import functools
import json
import shutil
import time
from pathlib import Path
from typing import Callable

from check_history import Report, Violation, check_history
from check_loop import check_loop
from cluster import Cluster, create_network
from faults import FaultInjector
from history import Isolation
from job import wait_until
from loop_model import LoopSettings
from loop_run import choose_settings, make_loop_arguments, read_output, record_reference
from recorder_run import PROGRESS_TIMEOUT_S, find_latest_logs, have_all_succeeded_since
from replay_run import EXIT_TIMEOUT_S
from scenarios import Scenario

# Each lasts until the other machines have continued.
LONG_FAULTS = ("partition", "empty disk", "pause", "halves", "old disk", "no receiving", "no sending")
# Each ends at a random time around the takeover.
SHORT_FAULTS = ("short partition", "short pause", "replacement", "three sides")
JOB_FAULT_COUNT = 6
# The loop must outlast the faults.
LOOP_STEPS_PER_FAULT = 1500
LOOP_STEP_DELAY_US = 3000


class Stalled(Exception):
    pass


class ClusterDriver:
    def __init__(self, cluster: Cluster, scenario: Scenario, injector: FaultInjector, log_directory: Path) -> None:
        self.isolations: list[Isolation] = []
        self._cluster = cluster
        self._scenario = scenario
        self._random = injector.random
        self._log_directory = log_directory

    def start_job(self) -> None:
        machines = range(self._scenario.host_count + self._scenario.spare_count)
        for machine in machines:
            self._cluster.start_machine(machine)
        self._wait_until_joined({machine: 0 for machine in machines})

    def inject_fault(self, fault: str) -> None:
        """Returns when the fault is healed, and every machine is a member or a spare."""
        members = self._list_members()
        victim_count = len(members) // 2 if fault == "halves" else (len(members) - 1) // 2
        if victim_count == 0:
            return
        victims = self._random.sample(members, victim_count if fault in ("halves", "three sides")
                                      else self._random.randint(1, victim_count))
        message_counts = {machine: self._cluster.count_spare_messages(machine) for machine in members}
        if fault in ("halves", "partition"):
            victims += [spare for spare in self._cluster.jobs if spare not in members and self._random.random() < 0.5]
        others = [machine for machine in self._cluster.jobs if machine not in victims]
        start_ns = time.time_ns()
        try:
            self._begin_fault(fault, victims, others)
            if fault in SHORT_FAULTS:
                time.sleep(self._random.uniform(0, self._scenario.max_pause_s))
            else:
                self._wait_for_progress()
            if fault in ("partition", "halves"):
                time.sleep(self._scenario.max_pause_s)  # The other side gets the time for a takeover of its own.
            if fault == "three sides":
                victims += others
            elif fault == "halves" and self._list_members()[0] in victims:
                victims = others
            self._heal_fault(victims)
        finally:
            self.isolations.append(Isolation(fault, start_ns, time.time_ns(), [str(machine) for machine in victims]))
        self._wait_until_joined(message_counts)

    def _begin_fault(self, fault: str, victims: list[int], others: list[int]) -> None:
        if fault in ("empty disk", "old disk", "replacement"):
            for machine in victims:
                self._cluster.jobs[machine].kill()
                if fault == "empty disk" or (fault == "replacement" and self._random.random() < 0.5):
                    self._cluster.erase_disk(machine)
        elif fault in ("pause", "short pause"):
            for machine in victims:
                self._cluster.pause_machine(machine)
        elif fault == "no receiving":
            self._cluster.network.block_links(others, victims)
        elif fault == "no sending":
            self._cluster.network.block_links(victims, others)
        else:
            for side in (victims, others[::2], others[1::2]) if fault == "three sides" else (victims, others):
                self._cluster.network.block_links(side, sorted(set(self._cluster.jobs) - set(side)))

    def _heal_fault(self, victims: list[int]) -> None:
        self._cluster.network.heal_links()
        for machine in victims:
            self._cluster.jobs[machine].continue_processes()
            if self._cluster.jobs[machine].is_killed:
                self._cluster.start_machine(machine)

    def _list_members(self) -> list[int]:
        machines = set()
        for path in find_latest_logs(self._log_directory):
            with path.open() as log:
                if (line := log.readline()).endswith("\n"):
                    machines.add(int(json.loads(line)["machine"]))
        return sorted(machines)

    def _wait_for_progress(self) -> None:
        start_ns = time.monotonic_ns()
        if not wait_until(lambda: have_all_succeeded_since(self._log_directory, self._scenario.rank_count, start_ns),
                          PROGRESS_TIMEOUT_S):
            raise Stalled("the majority did not continue")

    def _wait_until_joined(self, message_counts: dict[int, int]) -> None:
        """`message_counts` has Cluster.count_spare_messages() of each machine before the fault."""
        self._wait_for_progress()
        for machine, count in message_counts.items():
            if not wait_until(lambda: machine in self._list_members()
                              or self._cluster.count_spare_messages(machine) > count, PROGRESS_TIMEOUT_S):
                raise Stalled(f"machine {machine} is neither a member nor a spare")


def run_job(scenario: Scenario, injector: FaultInjector, fault_count: int, program: Path,
            make_arguments: Callable[[Path], list[str]], directory: Path) -> tuple[Report, list[Isolation]]:
    report = Report()
    faults = LONG_FAULTS + SHORT_FAULTS
    shutil.rmtree(directory, ignore_errors=True)
    (directory / "logs").mkdir(parents=True)
    command = [str(program), "run", *scenario.get_launch_options()]
    with create_network(scenario.host_count + scenario.spare_count) as network, \
            Cluster(network, command, make_arguments, scenario.host_count, directory) as cluster:
        driver = ClusterDriver(cluster, scenario, injector, directory / "logs")
        try:
            driver.start_job()
            for _ in range(min(JOB_FAULT_COUNT, fault_count - injector.counts.total())):
                index = injector.counts.total()
                fault = faults[index] if index < len(faults) else injector.random.choice(faults)
                injector.counts[fault] += 1
                time.sleep(injector.random.uniform(0, 0.1))
                driver.inject_fault(fault)
            (directory / "logs" / "stop").touch()
            wait_until(lambda: not any(job.is_running() for job in cluster.jobs.values()), EXIT_TIMEOUT_S)
        except Stalled as error:
            report.violations.append(Violation("takeover", f"{error}; the last fault was {driver.isolations[-1:]}"))
        statuses = [job.wait_for_exit(0) for job in cluster.jobs.values()]
        if set(statuses) != {0}:
            report.violations.append(Violation("progress", f"the machines' exit statuses are {statuses}"))
    (directory / "isolations.json").write_text(json.dumps([item._asdict() for item in driver.isolations]))
    return report, driver.isolations


def run_cluster_recorders(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
                          directory: Path) -> Report:
    report = Report()
    log_directory = directory / "run" / "logs"
    arguments = ["--", str(binary_directory / "history_recorder"), str(log_directory)]
    while not report.violations and injector.counts.total() < fault_count:
        job_report, isolations = run_job(scenario, injector, fault_count, binary_directory / "rankscan",
                                         lambda _: arguments, directory / "run")
        report.add_report(job_report)
        report.add_report(check_history(log_directory, scenario.rank_count, scenario.timeout_ms * 10**6,
                                        isolations=isolations))
    return report


def run_cluster_loops(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
                      directory: Path) -> Report:
    settings = LoopSettings(scenario.loop_arithmetic, LOOP_STEPS_PER_FAULT * (1 + min(JOB_FAULT_COUNT, fault_count)),
                            step_delay_us=LOOP_STEP_DELAY_US)
    reference = record_reference(binary_directory, directory / "reference", scenario.rank_count, settings)
    report = Report(list(reference.check_against_model(settings)))
    log_directory = directory / "run" / "logs"
    while not report.violations and injector.counts.total() < fault_count:
        make_arguments = functools.partial(make_loop_arguments, binary_directory, log_directory,
                                           settings=choose_settings(settings, injector.random))
        report.add_report(run_job(scenario, injector, fault_count, binary_directory / "rankscan", make_arguments,
                                  directory / "run")[0])
        output_directories = [path.parent for path in directory.glob("run/*/output/manifest.json")]
        report.add_report(check_loop(log_directory, reference, read_output(binary_directory, output_directories)))
    return report
