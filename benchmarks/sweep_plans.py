#!/usr/bin/python3
"""Times the default plan against the plans that a user can force, on this machine."""

import argparse
import json
import statistics
import sys

from comparison.commands import Record
from comparison.options import count_cores, describe_environment, parse_driver_arguments
from comparison.plan_cases import Case, list_cases
from comparison.plan_search import DEFAULT, CaseResult, CaseRunner
from comparison.report import format_markdown, format_spread

COLUMNS = ("Call", "Forced plans", "Default, µs", "Fastest other plan", "Forced, µs", "Default / forced", "Target")
COLLECTIVES = ("exclusive-scan", "exclusive-scan-with-total", "inclusive-scan", "reduce", "all-reduce")
# Beyond this size a pipeline's time is linear, and a launch is slow. So the winners of the previous size compete.
MAX_SEARCHED_BYTES = 4 << 20
MAX_FINALIST_JOB_BYTES = 1 << 30
MAX_FINALIST_RANK_COUNT = 1000


def measure_case(case: Case, previous: list[CaseResult], arguments: argparse.Namespace) -> CaseResult:
    runner = CaseRunner(case, arguments.binaries, arguments.timeout)
    predecessor = previous[-1] if previous and previous[-1].case.layout == case.layout else None
    if case.vector_bytes > arguments.max_searched_bytes and predecessor:
        plans = predecessor.list_fastest_finalists()
    else:
        runner.search_axes(case.list_axes(count_cores()))
        plans = runner.result.list_rivals()
    rank_count = case.layout.rank_count
    is_slow_launch = rank_count > MAX_FINALIST_RANK_COUNT or rank_count * case.vector_bytes > MAX_FINALIST_JOB_BYTES
    runner.run_finals(plans[:1] if is_slow_launch else plans, arguments.repetitions)
    return runner.result


def format_cells(result: CaseResult) -> list[str]:
    options = next(iter(result.list_fastest_finalists()), DEFAULT)
    default, forced = result.finals[DEFAULT], result.finals[options]
    ratios = default.compute_ratios(forced)
    is_met = bool(ratios) and statistics.median(ratios) <= result.case.max_ratio
    return [result.case.label, str(len({*result.screening, *result.finals}) - 1),
            format_spread(default.list_values()), f"`{' '.join(options)}`", format_spread(forced.list_values()),
            format_spread(ratios), f"{result.case.max_ratio}: {'met' if is_met else 'missed'}"]


def convert_to_json(result: CaseResult) -> Record:
    return {"label": result.case.label, "arguments": result.case.arguments, "failures": result.failures,
            "screening_us": {" ".join(options): record["mean_us"] for options, record in result.screening.items()},
            "finals_us": {" ".join(options): series.list_values() for options, series in result.finals.items()}}


def main() -> int:
    """Returns 1 if a run failed or was not verified."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--collective", choices=COLLECTIVES, default=COLLECTIVES[0],
                        help="of the groups with a vector size (default: %(default)s)")
    parser.add_argument("--max-searched-bytes", type=int, default=MAX_SEARCHED_BYTES,
                        help="a longer vector tries only the winners of the previous size (default: %(default)s)")
    arguments = parse_driver_arguments(parser, [case.group for case in list_cases(count_cores(), COLLECTIVES[0])])
    environment = describe_environment(arguments.repetitions)
    arguments.output.mkdir(parents=True, exist_ok=True)

    results: list[CaseResult] = []
    for case in list_cases(count_cores(), arguments.collective):
        if case.group not in arguments.groups:
            continue
        results.append(measure_case(case, results, arguments))
        # After each case, so that an interrupted run keeps what it has measured.
        document = {"environment": environment, "rows": list(map(convert_to_json, results))}
        (arguments.output / "plans.json").write_text(json.dumps(document, indent=1) + "\n")
        (arguments.output / "plans.md").write_text(format_markdown(COLUMNS, map(format_cells, results), environment))
    print((arguments.output / "plans.md").read_text())
    return 1 if any(result.failures for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
