"""Checks a recorded loop against the promises in docs/guides/step-loop.md and docs/reference/output-directory.md.

Between the "start" and "finish" lines that history.py describes, a log has these events, each with "start_ns":

    begin     on_start was called: "epoch", "first_step", "eviction_count"
    apply     `apply` was called for consecutive steps: "first_step", "step_count", and the "checksum" of its arguments
    saved     on_progress reported another saved step count: "step_count"
    result    The loop returned: "step_count", "digest", "carry", "discarded_step_count", "chained_step_count"
    deliver   on_finish was called, with the same fields
    stopped   The loop returned early, because the job was stopped: "step_count"
"""

import array
import math
from pathlib import Path
from typing import Any, Iterator, Optional, Sequence

import loop_model
import model
from check_history import Report, Violation, check_finished_ranks
from history import History
from loop_model import RECORD, State

ROUNDING_TOLERANCE = 1e-9


def is_state_correct(words: Sequence[int], expected: State) -> bool:
    if isinstance(expected.first_offset, int):
        return tuple(words) == expected
    return all(math.isclose(model.decode_double(bits), value, rel_tol=ROUNDING_TOLERANCE)
               for bits, value in zip(words[:2], expected))


class Reference:
    """The output and the final carry of a fault-free run in lockstep. They define the bits of a rounding operator."""

    def __init__(self, output: bytes, carry: list[int], rank_count: int) -> None:
        self.output = output
        self.carry = carry
        self.rank_count = rank_count
        self.step_count = len(output) // (RECORD.size * rank_count)
        self._checksum_sums = [array.array("Q", [0]) for _ in range(rank_count)]
        for index, record in enumerate(RECORD.iter_unpack(output)):
            sums = self._checksum_sums[index % rank_count]
            sums.append((sums[-1] + loop_model.compute_checksum(record)) & model.WORD_MASK)
        self.digest = sum(sums[-1] for sums in self._checksum_sums) & model.WORD_MASK

    def get_checksum(self, rank: int, first_step: int, end_step: int) -> Optional[int]:
        sums = self._checksum_sums[rank]
        return (sums[end_step] - sums[first_step]) & model.WORD_MASK if end_step < len(sums) else None

    def check_against_model(self, settings: loop_model.LoopSettings) -> Iterator[Violation]:
        if len(self.output) != settings.step_count * self.rank_count * RECORD.size:
            yield Violation("sequential program", f"the fault-free run stored {len(self.output)} bytes")
            return
        records = RECORD.iter_unpack(self.output)
        for step, (parameters, states) in enumerate(loop_model.run_steps(settings, self.rank_count)):
            for rank, record in zip(range(self.rank_count), records):
                if record[:3] != (step, rank, parameters) or not is_state_correct(record[3:], states[rank]):
                    yield Violation("sequential program", f"expected {step, rank, parameters, states[rank]}: {record}")
                    return
        if not is_state_correct(self.carry, states[-1]):
            yield Violation("sequential program", f"expected the carry {states[-1]}: {self.carry}")

    def check_output(self, output: bytes, saved_step_count: int) -> Iterator[Violation]:
        """`output` is what a reader got after `saved_step_count` steps had been reported as saved."""
        if not self.output.startswith(output):
            yield Violation("ordered output", "the stored bytes differ from those of the fault-free run")
        if (step_count := len(output) // (RECORD.size * self.rank_count)) < saved_step_count:
            yield Violation("durable", f"{saved_step_count} steps were saved, but only {step_count} can be read")


class LoopChecker:
    def __init__(self, reference: Reference) -> None:
        self.report = Report()
        self._reference = reference
        self._saves: list[tuple[int, int]] = []  # The time and the step count.
        self._begin_times: dict[tuple[str, int, int, int], int] = {}  # By job, lineage, epoch and first step.
        self._last_step_time = math.inf
        self._stop_steps: dict[str, int] = {}  # By job.
        self._result_ranks: dict[tuple[str, str], set[int]] = {}  # By job and event.

    def check_log(self, job: str, records: Iterator[dict[str, Any]]) -> Iterator[Violation]:
        next_step = None
        for record in records:
            time_ns = record["start_ns"] + record["clock_offset_ns"]
            if record["event"] == "begin":
                next_step = record["first_step"]
                key = (job, record["lineage"], record["epoch"], next_step)
                self._begin_times[key] = min(time_ns, self._begin_times.get(key, time_ns))
            elif record["event"] == "apply":
                # Lost output is recomputed after the last step, without on_start.
                if next_step not in (record["first_step"], self._reference.step_count):
                    yield Violation("step order", f"expected step {next_step}: {record}")
                if next_step != self._reference.step_count:
                    next_step = record["first_step"] + record["step_count"]
                yield from self._check_applied_steps(record, time_ns)
            elif record["event"] == "saved":
                self._saves.append((time_ns, record["step_count"]))
            elif record["event"] == "stopped":
                self._saves.append((time_ns, record["step_count"]))
                if {next_step, self._stop_steps.setdefault(job, record["step_count"])} != {record["step_count"]}:
                    yield Violation("stop", f"expected one step count on all ranks, here {next_step}: {record}")
            else:
                self._result_ranks.setdefault((job, record["event"]), set()).add(record["rank"])
                yield from self._check_result(record)
        self.report.epoch_count = len(self._begin_times)

    def check_first_steps(self, clock_skew_ns: int) -> Iterator[Violation]:
        """Call it after all logs. Only the recomputation of lost output may begin before a saved step."""
        for (job, _, epoch, first_step), begin_ns in self._begin_times.items():
            saved = max((count for time_ns, count in self._saves if time_ns + clock_skew_ns < begin_ns), default=0)
            if first_step < saved and begin_ns + clock_skew_ns < self._last_step_time:
                yield Violation("durable", f"epoch {epoch} of {job} began at step {first_step}; {saved} were saved")

    def check_deliveries(self) -> Iterator[Violation]:
        """Call it after all logs."""
        for job, event in self._result_ranks:
            if event == "result" and len(self._result_ranks.get((job, "deliver"), ())) < self._reference.rank_count:
                yield Violation("delivered result", f"the loop of {job} returned before on_finish ran on all ranks")

    def _check_applied_steps(self, record: dict[str, Any], time_ns: int) -> Iterator[Violation]:
        end_step = record["first_step"] + record["step_count"]
        self.report.status_counts["applied steps"] += record["step_count"]
        if end_step == self._reference.step_count:
            self._last_step_time = min(self._last_step_time, time_ns)
        if record["checksum"] != self._reference.get_checksum(record["rank"], record["first_step"], end_step):
            yield Violation("true arguments", f"`apply` got other parameters or another state: {record}")

    def _check_result(self, record: dict[str, Any]) -> Iterator[Violation]:
        expected = (self._reference.step_count, self._reference.digest, self._reference.carry)
        if record["rank"] == 0 and record["event"] == "result":
            self.report.status_counts["discarded steps"] += record["discarded_step_count"]
            self.report.status_counts["chained steps"] += record["chained_step_count"]
        if (record["step_count"], record["digest"], record["carry"]) != expected:
            yield Violation("same result", f"expected {expected}: {record}")


def check_loop(directory: Path, reference: Reference, output: bytes, clock_skew_ns: int = 0) -> Report:
    """Checks a finished run. Each job of the run has its logs in directories of another name, below `directory`."""
    history = History(directory)
    checker = LoopChecker(reference)
    violations = checker.report.violations
    for path in history.paths:
        violations.extend(checker.check_log(path.parent.name, history.read_records(path)))
    violations.extend(checker.check_first_steps(clock_skew_ns))
    violations.extend(checker.check_deliveries())
    violations.extend(reference.check_output(output, reference.step_count))
    violations.extend(check_finished_ranks(history, reference.rank_count))
    return checker.report
