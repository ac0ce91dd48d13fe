"""Runs history_dense_recorder under faults of its ranks, and checks that the agreement is uniform."""

import array
import collections
from pathlib import Path

from check_history import Report, Violation, check_finished_ranks
from faults import FaultInjector
from history import History
from recorder_run import run_until_stopped
from scenarios import Scenario


def check_dense_calls(directory: Path, rank_count: int, allowed_failures: frozenset[str]) -> Report:
    """All agents have run throughout, so every rank is live."""
    history = History(directory)
    report = Report([Violation("exact", str(record)) for record in history.read_events("wrong output")])
    success_counts = [array.array("Q", (directory / f"successes-{rank}").read_bytes()) for rank in range(rank_count)]
    failures_by_epoch = collections.defaultdict(list)
    for failure in history.read_events("failure"):
        report.status_counts[failure["status"]] += 1
        failures_by_epoch[failure["epoch"]].append(failure)
    for epoch, failures in failures_by_epoch.items():
        # A killed rank logs no failure, but its successes count too.
        counts = [rank_counts[epoch] for rank_counts in success_counts]
        outcomes = {(failure["status"], failure["message"], failure["sequence"]) for failure in failures}
        if len(outcomes) > 1 or any(counts[failure["rank"]] != max(counts) for failure in failures):
            report.violations.append(Violation("one outcome", f"epoch {epoch}: {outcomes} after {counts} successes"))
        if failures[0]["status"] not in allowed_failures:
            report.violations.append(Violation("status", f"expected one of {sorted(allowed_failures)}: {failures[0]}"))
    report.status_counts["ok"] = sum(map(sum, success_counts))
    report.epoch_count = len(failures_by_epoch) + 1
    report.violations.extend(check_finished_ranks(history, rank_count))
    return report


def run_dense_recorder(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
                       directory: Path) -> Report:
    program = [str(binary_directory / "history_dense_recorder"), str(directory), *scenario.dense_calls.split()]
    violations = run_until_stopped(program, scenario, injector, fault_count, binary_directory, directory)
    report = check_dense_calls(directory, scenario.rank_count, scenario.allowed_failures)
    report.violations += violations
    return report
