"""Finds the fastest forced plan of a case, and times it against the default."""

from dataclasses import dataclass, field
from pathlib import Path

from comparison.commands import Record, run_bench
from comparison.plan_cases import Case, Options
from comparison.results import Series

DEFAULT: Options = ()
BEAM_WIDTH = 2
SCREENING_SECONDS = 0.02
FINAL_SECONDS = 0.08
LAUNCH_SECONDS_PER_RANK = 5e-5
PILOT_BYTES = 1 << 20
MAX_PILOT_ITERATIONS = 100
# The planner measures the operator in the first calls of a short vector, and may then change its plan.
CALIBRATION_ITERATIONS = 10
# Different options can select the same plan, whose runs then have equal values for these keys.
PLAN_KEYS = ("algorithm", "rounds", "ports", "shared_memory_steps", "max_applications", "total_applications",
             "total_messages", "total_bytes")


@dataclass
class CaseResult:
    case: Case
    screening: dict[Options, Record] = field(default_factory=dict)  # One run of the default and of each forced plan.
    finals: dict[Options, Series] = field(default_factory=dict)
    failures: list[Options] = field(default_factory=list)

    def list_distinct_plans(self) -> list[Options]:
        """Returns the screened plans, fastest first. DEFAULT stands for all options that select the default plan."""
        plans: dict[tuple[object, ...], Options] = {}
        for options, record in sorted(self.screening.items(), key=lambda item: item[1]["mean_us"]):
            identity = tuple(record[key] for key in PLAN_KEYS)
            if options == DEFAULT or identity not in plans:
                plans[identity] = options
        return list(plans.values())

    def list_rivals(self) -> list[Options]:
        return [options for options in self.list_distinct_plans() if options != DEFAULT][:BEAM_WIDTH]

    def list_fastest_finalists(self) -> list[Options]:
        """Returns the forced plans that have a result, fastest first."""
        forced = [options for options, series in self.finals.items() if options != DEFAULT and series.records]
        return sorted(forced, key=lambda options: self.finals[options].compute_median())


class CaseRunner:
    def __init__(self, case: Case, binary_directory: Path, timeout_s: float) -> None:
        self.result = CaseResult(case)
        self.binary_directory = binary_directory
        self.timeout_s = timeout_s
        self.call_seconds = FINAL_SECONDS  # Until the default has run.

    def run_plan(self, options: Options, iteration_count: int) -> list[Record]:
        """Returns the run's record if it succeeded and was verified."""
        may_calibrate = self.result.case.vector_bytes <= PILOT_BYTES
        warmup_count = max(iteration_count // 10, CALIBRATION_ITERATIONS if may_calibrate else 1)
        arguments = [*self.result.case.arguments, *options, "--iterations", str(iteration_count),
                     "--warmup", str(warmup_count)]
        records = [record for record in run_bench(self.binary_directory, arguments, self.timeout_s)
                   if record["verified"]]
        if not records:
            self.result.failures.append(options)
        return records

    def count_iterations(self, seconds: float) -> int:
        """A launch of many ranks takes longer than `seconds`, so its loop can be as long at little cost."""
        launch_seconds = self.result.case.layout.rank_count * LAUNCH_SECONDS_PER_RANK
        return max(1, round(max(seconds, launch_seconds) / self.call_seconds))

    def screen_plans(self, plans: list[Options]) -> None:
        for options in plans:
            for record in self.run_plan(options, self.count_iterations(SCREENING_SECONDS)):
                self.result.screening[options] = record

    def search_axes(self, axes: list[list[Options]]) -> None:
        """A beam search: each value of an axis extends the fastest plans so far. The planner fills in the rest."""
        pilot_count = min(MAX_PILOT_ITERATIONS, 1 + PILOT_BYTES // self.result.case.vector_bytes)
        for record in self.run_plan(DEFAULT, pilot_count):
            self.result.screening[DEFAULT] = record
            self.call_seconds = record["p50_us"] / 1e6
        for axis in axes:
            beam = self.result.list_distinct_plans()[:BEAM_WIDTH]  # Only DEFAULT for the first axis.
            self.screen_plans([options + value for options in beam for value in axis])

    def run_finals(self, plans: list[Options], repetition_count: int) -> None:
        """The fastest of many single runs is partly the luckiest, so the ratio comes from new, alternating runs."""
        for repetition in range(repetition_count):
            for options in [DEFAULT, *plans]:
                series = self.result.finals.setdefault(options, Series())
                for record in self.run_plan(options, self.count_iterations(FINAL_SECONDS)):
                    series.add_record(repetition, record)
