"""Writes the results as JSON and as a Markdown table."""

import dataclasses
import json
import statistics
from pathlib import Path
from typing import Iterable, Optional, Sequence

from comparison.commands import Record
from comparison.results import RowResult

COLUMNS = ("Call", "rankscan, µs", "p50 / p99, µs", "Fastest reference", "Reference, µs", "Reference / rankscan",
           "Target")


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_spread(values: list[float]) -> str:
    if not values:
        return "no result"
    return f"{format_number(statistics.median(values))} ({format_number(min(values))} to {format_number(max(values))})"


def format_target(target_ratio: Optional[float], ratios: list[float]) -> str:
    if target_ratio is None or not ratios:
        return "-"
    return f"{format_number(target_ratio)}: {'met' if statistics.median(ratios) >= target_ratio else 'missed'}"


def format_cells(result: RowResult) -> list[str]:
    ours = result.rankscan
    name = result.find_fastest_reference()
    ratios = result.compute_ratios()
    return [
        result.row.label,
        format_spread(ours.list_values()),
        " / ".join(format_number(ours.compute_median(key)) for key in ("p50_us", "p99_us")) if ours.records else "-",
        name or "-",
        format_spread(result.references[name].list_values() if name else []),
        format_spread(ratios),
        format_target(result.row.target_ratio, ratios),
    ]


def format_markdown(columns: Sequence[str], rows: Iterable[Sequence[str]], environment: Record) -> str:
    lines = [columns, ["---"] * len(columns), *rows]
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines) + (
        f"\nMean time of a step: the median of {environment['repetition_count']} alternating runs, and their range. "
        f"{environment['core_count']} cores of {environment['processor']}, Linux {environment['kernel']}.\n")


def format_table(results: list[RowResult], environment: Record) -> str:
    return format_markdown(COLUMNS, map(format_cells, results), environment)


def write_json(results: list[RowResult], environment: Record, path: Path) -> None:
    rows = [{"label": result.row.label, "ratios": result.compute_ratios(), **dataclasses.asdict(result)}
            for result in results]
    path.write_text(json.dumps({"environment": environment, "rows": rows}, indent=1) + "\n")
