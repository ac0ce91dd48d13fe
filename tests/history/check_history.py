"""Checks the recorder's logs against the promises in docs/reference/fault-tolerance.md."""

import collections
import dataclasses
import itertools
import math
from pathlib import Path
from typing import Iterable, Iterator, NamedTuple, Optional

import model
from history import Call, History, Isolation, Outputs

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

    def add_report(self, other: "Report") -> None:
        self.violations += other.violations
        self.status_counts += other.status_counts
        self.epoch_count += other.epoch_count
        self.rerun_count += other.rerun_count
        self.longest_wait_ns = max(self.longest_wait_ns, other.longest_wait_ns)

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
    identity = (call.group_index << 56) + (call.epoch << 32) + call.sequence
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
    def __init__(self, timeout_ns: int, allowed_failures: frozenset[str], isolations: Optional[list[Isolation]],
                 clock_skew_ns: int) -> None:
        self.report = Report()
        self._timeout_ns = timeout_ns
        self._allowed_failures = allowed_failures
        self._isolations = isolations
        self._clock_skew_ns = clock_skew_ns
        self._processes: dict[tuple[int, int, int], str] = {}  # By lineage, epoch and rank.
        self._latest_agreement_ns = 0  # The Unix time at which the latest successful "minimum" call started.
        self._first_failures: dict[tuple[int, int, int], Call] = {}  # By lineage, epoch and rank.
        self._rounding_outputs: dict[tuple[int, int, int], Optional[list[int]]] = {}
        self._failed_rounding_cases: set[int] = set()

    def check_calls(self, calls: Iterable[Call]) -> None:
        """`calls` are ordered by Call.key."""
        for (_, _, sequence), items in itertools.groupby(calls, key=lambda call: call.key[:3]):
            self.report.epoch_count += sequence == 2  # restore_mark() is the first call.
            fused_calls = list(items)
            self.report.violations.extend(check_outcomes(fused_calls))
            for _, collective in itertools.groupby(fused_calls, key=lambda call: call.group_index):
                self.report.violations.extend(self._check_collective(list(collective)))

    def _check_membership(self, calls: list[Call]) -> Iterator[Violation]:
        """Two sets of hosts that both continue run a rank twice in one epoch, or run two epochs at the same time."""
        for call in calls:
            if (process := self._processes.setdefault((call.lineage, call.epoch, call.rank),
                                                      call.process)) != call.process:
                yield Violation("one membership", f"{process} has the same rank and epoch: {call}")
        if successes := [call for call in calls if call.status == "ok"]:
            end_ns = min(call.end_ns + call.clock_offset_ns for call in successes)
            if end_ns + self._clock_skew_ns < self._latest_agreement_ns:
                yield Violation("one membership", f"an earlier epoch continued after this call: {successes[0]}")
            self._latest_agreement_ns = min(call.start_ns + call.clock_offset_ns for call in successes)

    def _is_isolated(self, call: Call) -> bool:
        """A call can also get the outcome of a view change that ended up to one timeout before it."""
        start_ns = call.start_ns + call.clock_offset_ns - self._clock_skew_ns - self._timeout_ns
        end_ns = call.end_ns + call.clock_offset_ns + self._clock_skew_ns
        return self._isolations is None or any(
            call.machine in isolation.machines and isolation.start_ns <= end_ns and start_ns <= isolation.end_ns
            for isolation in self._isolations)

    def _check_collective(self, calls: list[Call]) -> Iterator[Violation]:
        if calls[0].arithmetic == "minimum":
            yield from check_minimum(calls)
            yield from self._check_membership(calls)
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
        is_first_failure = self._first_failures.setdefault(key, call) is call
        if is_first_failure and call.status in LOCAL_FAILURES and not self._is_isolated(call):
            yield Violation("live majority", f"the machine was connected to a majority: {call}")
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


def check_finished_ranks(history: History, rank_count: int) -> Iterator[Violation]:
    if unfinished_ranks := sorted(set(range(rank_count)) - history.finish_times.keys()):
        yield Violation("progress", f"ranks {unfinished_ranks} did not finish")


def check_history(directory: Path, rank_count: int, timeout_ns: int,
                  allowed_failures: frozenset[str] = AGREED_FAILURES | LOCAL_FAILURES,
                  isolations: Optional[list[Isolation]] = None, clock_skew_ns: int = 0,
                  is_finished: bool = True) -> Report:
    """Checks one job. `is_finished` says that it got its stop file after all faults were healed.

    With `isolations`, only the machines that they name may have a status of LOCAL_FAILURES.
    """
    history = History(directory)
    checker = Checker(timeout_ns, allowed_failures, isolations, clock_skew_ns)
    checker.check_calls(history.read_calls())
    if is_finished:
        checker.report.violations.extend(check_finished_ranks(history, rank_count))
    return checker.report
