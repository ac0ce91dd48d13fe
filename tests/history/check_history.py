#!/usr/bin/env python3
"""Checks the recorder's logs against the promises in docs/fault-tolerance.md."""

import argparse
import collections
import dataclasses
import itertools
import math
import sys
from pathlib import Path
from typing import Iterable, Iterator, NamedTuple, Optional

import model
from history import Call, History, Outputs

AGREED_FAILURES = frozenset({"timeout", "rank-failed"})
# A rank that gets one of these is not live, so its outcome is not compared with the others'.
LOCAL_FAILURES = frozenset({"no-quorum", "evicted"})
# Vectors below 64 KiB are never pipelined, so the round bound applies to them.
MAX_BOUNDED_COUNT = 4095
ROUNDING_TOLERANCE = 1e-12
MAX_PRINTED_VIOLATIONS = 20


class Violation(NamedTuple):
    promise: str
    description: str


@dataclasses.dataclass
class Report:
    violations: list[Violation] = dataclasses.field(default_factory=list)
    status_counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    epoch_count: int = 0
    rerun_count: int = 0  # Failed calls with the rounding operator whose bits were compared in a later epoch.
    longest_wait_ns: int = 0

    def format(self) -> str:
        lines = [f"VIOLATION of '{promise}': {text}" for promise, text in self.violations[:MAX_PRINTED_VIOLATIONS]]
        lines.append(f"{len(self.violations)} violations in {self.epoch_count} epochs; {dict(self.status_counts)}; "
                     f"{self.rerun_count} rounding reruns; longest wait {self.longest_wait_ns / 1e6:.0f} ms")
        return "\n".join(lines)


def is_output_correct(call: Call, operand_count: Optional[int], output: Optional[list[int]]) -> bool:
    if operand_count is None or output is None:
        return operand_count is None and output is None
    if call.arithmetic == "rounding":
        expected = model.fold_rounding_inputs(call.case, call.rank_count, call.count - 1)[operand_count]
        return all(math.isclose(model.decode_double(bits), value, rel_tol=ROUNDING_TOLERANCE)
                   for bits, value in zip(output[1:], expected))
    identity = (call.epoch << 32) + call.sequence
    terms = (model.make_input(identity, call.root) if call.collective == "broadcast"
             else model.fold_exact_inputs(identity, call.rank_count)[operand_count])
    return tuple(output) == model.describe_vector(terms, call.count)


def check_minimum(calls: list[Call]) -> Iterator[Violation]:
    """The log of a killed rank can lack the call; the result must then be at most the logged inputs."""
    least_words = [min(words) for words in zip(*(call.input or [] for call in calls))]
    for call in calls:
        words = (call.outputs[1] or [])[1:] if call.outputs else least_words
        is_lower = len(calls) < call.rank_count and all(word <= least for word, least in zip(words, least_words))
        if words != least_words and not is_lower:
            yield Violation("exact", f"expected the minimum {least_words}: {call}")


def check_outcomes(calls: list[Call]) -> Iterator[Violation]:
    ranks_by_outcome = collections.defaultdict(list)
    for call in calls:
        if call.status not in LOCAL_FAILURES:
            ranks_by_outcome[call.status, str(call.failure)].append(call.rank)
    if len(ranks_by_outcome) > 1:
        yield Violation("one outcome", f"call {calls[0].key}: {dict(ranks_by_outcome)}")


def count_allowed_rounds(call: Call) -> int:
    bound = math.ceil(math.log2(call.rank_count)) + call.collective.startswith("exclusive")
    return max(bound, 2) if call.rank_count == 2 else bound


class Checker:
    def __init__(self, timeout_ns: int, allowed_failures: frozenset[str]) -> None:
        self.report = Report()
        self._timeout_ns = timeout_ns
        self._allowed_failures = allowed_failures
        self._first_failures: dict[tuple[int, int, int], Call] = {}  # By lineage, epoch and rank.
        self._rounding_outputs: dict[tuple[int, int, int], Optional[list[int]]] = {}
        self._failed_rounding_cases: set[int] = set()

    def check_calls(self, calls: Iterable[Call]) -> None:
        """`calls` are ordered by Call.key."""
        for (_, _, sequence), group in itertools.groupby(calls, key=lambda call: call.key):
            self.report.epoch_count += sequence == 1
            self.report.violations.extend(self._check_collective(list(group)))

    def _check_collective(self, calls: list[Call]) -> Iterator[Violation]:
        yield from check_outcomes(calls)
        if calls[0].arithmetic == "minimum":
            yield from check_minimum(calls)
        elif calls[0].arithmetic == "rounding":
            self._count_rerun(calls[0])
        for call in calls:
            self.report.status_counts[call.status] += 1
            self.report.longest_wait_ns = max(self.report.longest_wait_ns, call.wait_ns)
            yield from self._check_status(call)
            yield from self._check_bounds(call)
            for outputs in (call.provisional, call.outputs):
                if outputs is not None and call.arithmetic != "minimum":
                    yield from self._check_outputs(call, outputs)

    def _count_rerun(self, call: Call) -> None:
        if call.status != "ok":
            self._failed_rounding_cases.add(call.case)
        elif call.case in self._failed_rounding_cases:
            self._failed_rounding_cases.remove(call.case)
            self.report.rerun_count += 1

    def _check_status(self, call: Call) -> Iterator[Violation]:
        key = (call.lineage, call.epoch, call.rank)
        if call.status == "ok":
            if key in self._first_failures:
                yield Violation("sticky failure", f"success after {self._first_failures[key]}: {call}")
            return
        if call.status not in self._allowed_failures:
            yield Violation("status", f"expected ok or one of {sorted(self._allowed_failures)}: {call}")
        self._first_failures.setdefault(key, call)
        if call.status in AGREED_FAILURES and call.failure and call.failure["sequence"] != call.sequence:
            yield Violation("sequence", f"the status names another call: {call}")

    def _check_bounds(self, call: Call) -> Iterator[Violation]:
        if call.is_damaged:
            yield Violation("unchanged buffers", str(call))
        if call.wait_ns > self._timeout_ns:
            yield Violation("timeout", f"waited {call.wait_ns / 1e6:.1f} ms: {call}")
        if call.status == "ok" and call.count <= MAX_BOUNDED_COUNT and call.rounds > count_allowed_rounds(call):
            yield Violation("round bound", f"expected at most {count_allowed_rounds(call)} rounds: {call}")

    def _check_outputs(self, call: Call, outputs: Outputs) -> Iterator[Violation]:
        operand_counts = model.count_operands(call.collective, call.rank, call.rank_count, call.root)
        for index, (operand_count, output) in enumerate(zip(operand_counts, outputs)):
            if not is_output_correct(call, operand_count, output):
                yield Violation("exact", f"output {index}: {call}")
            elif call.arithmetic == "rounding" and operand_count is not None:
                # All ranks' totals share one key, because they must have the same bits.
                expected = self._rounding_outputs.setdefault((call.case, index, operand_count), output)
                if output != expected:
                    yield Violation("reproducible", f"output {index} was {expected} before: {call}")


def check_history(directory: Path, rank_count: int, timeout_ns: int,
                  allowed_failures: frozenset[str] = AGREED_FAILURES | LOCAL_FAILURES) -> Report:
    """Checks a job that was told to stop after all faults were healed."""
    history = History(directory)
    checker = Checker(timeout_ns, allowed_failures)
    checker.check_calls(history.read_calls())
    if unfinished_ranks := sorted(set(range(rank_count)) - history.finished_ranks):
        checker.report.violations.append(Violation("progress", f"ranks {unfinished_ranks} did not finish"))
    return checker.report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the logs of all ranks, at any depth")
    parser.add_argument("--ranks", type=int, required=True, help="the job's rank count")
    parser.add_argument("--timeout-ms", type=int, default=2000, help="the job's --timeout")
    arguments = parser.parse_args()
    report = check_history(arguments.directory, arguments.ranks, arguments.timeout_ms * 10**6)
    print(report.format())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
