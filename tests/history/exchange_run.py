"""Runs exchange_recorder.py under faults, and checks its history against exchange_model.py."""

import collections
import sys
from pathlib import Path
from typing import Any, Iterator

from check_history import LOCAL_FAILURES, Report, Violation, check_finished_ranks
from exchange_model import compute_checksums, make_case
from faults import FaultInjector
from history import History
from recorder_run import run_until_stopped
from scenarios import Scenario

STATUS_CODES = {"ok": "ok", "CallTimeoutError": "timeout", "RankFailedError": "rank-failed",
                "NoQuorumError": "no-quorum", "EvictedError": "evicted", "MismatchError": "mismatch",
                "InvalidArgumentError": "invalid-argument"}
DEFECT_FAILURES = frozenset({"mismatch", "invalid-argument"})


def check_collective(calls: list[dict[str, Any]], allowed_failures: frozenset[str]) -> Iterator[Violation]:
    if len({(call["status"], str(call["failure"])) for call in calls if call["status"] not in LOCAL_FAILURES}) > 1:
        yield Violation("one outcome", str(calls))
    for call in calls:
        case = make_case(call["step"], call["member_count"])
        allowed_statuses = allowed_failures | (DEFECT_FAILURES if case.defect else {"ok"})
        if call["status"] not in allowed_statuses:
            yield Violation("status", f"expected one of {sorted(allowed_statuses)}: {call} {case}")
        elif call["status"] == "ok":
            expected = compute_checksums(call["step"], call["identity"], call["member_count"])[call["member"]]
            if call["checksums"] != expected:
                yield Violation("exact", f"expected the checksums {expected}: {call} {case}")
        if call["is_damaged"]:
            yield Violation("unchanged buffers", f"{call} {case}")


def check_exchanges(directory: Path, rank_count: int, allowed_failures: frozenset[str]) -> Report:
    history = History(directory)
    report = Report()
    collectives = collections.defaultdict(list)
    for call in history.read_events("call"):
        call["status"] = STATUS_CODES.get(call["status"], call["status"])
        report.status_counts[call["status"]] += 1
        collectives[call["lineage"], call["epoch"], call["color"], call["step"]].append(call)
    for calls in collectives.values():
        report.violations.extend(check_collective(calls, allowed_failures))
    report.epoch_count = len({key[:2] for key in collectives})
    report.violations.extend(check_finished_ranks(history, rank_count))
    return report


def run_exchange_recorder(scenario: Scenario, injector: FaultInjector, fault_count: int, binary_directory: Path,
                          directory: Path) -> Report:
    program = ["env", f"PYTHONPATH={binary_directory.parent / 'python'}", "OPENBLAS_NUM_THREADS=1", sys.executable,
               "-B", str(Path(__file__).with_name("exchange_recorder.py")), str(directory),
               str(injector.random.randrange(10**9))]
    violations = run_until_stopped(program, scenario, injector, fault_count, binary_directory, directory)
    report = check_exchanges(directory, scenario.rank_count, scenario.allowed_failures)
    report.violations += violations
    return report
