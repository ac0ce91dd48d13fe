"""Draws the results as bar charts."""

import statistics
from pathlib import Path

import matplotlib  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

from comparison.report import format_number
from comparison.results import RowResult
from comparison.rows import MpiReference

FASTER_COLOR = "#2b6cb0"
SLOWER_COLOR = "#c05621"


def draw_chart(results: list[RowResult], title: str, path: Path) -> None:
    """One bar for each row: the median ratio, with the range over the repetitions."""
    figure = Figure(figsize=(11, 1.2 + 0.42 * len(results)), layout="constrained")
    axes = figure.subplots()
    for index, result in enumerate(results):
        ratios = result.compute_ratios()
        ratio = statistics.median(ratios)
        axes.barh(index, ratio, xerr=[[ratio - min(ratios)], [max(ratios) - ratio]], height=0.6, capsize=2,
                  color=FASTER_COLOR if ratio >= 1 else SLOWER_COLOR)
        axes.annotate(f"{format_number(ratio)}x", (max(ratios), index), xytext=(5, 0), textcoords="offset points",
                      va="center", fontsize=9)
    labels = [f"{result.row.label}\nagainst {result.find_fastest_reference()}" for result in results]
    axes.set_yticks(range(len(results)), labels, fontsize=8)
    axes.invert_yaxis()
    axes.axvline(1, color="gray", linewidth=0.8, linestyle="--")
    axes.margins(x=0.1)
    axes.spines[["top", "right"]].set_visible(False)
    axes.set(title=title, xlabel="Reference's time / rankscan's time (higher is better)")
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(path)


def draw_charts(results: list[RowResult], output_directory: Path) -> None:
    charts: dict[tuple[str, str], list[RowResult]] = {}
    for result in results:
        reference = result.row.reference
        if not isinstance(reference, MpiReference):
            chart = ("floors.svg", "Against floors")
        elif reference.is_long_vector:
            chart = ("long-vectors.svg", "Long vectors, against MPI")
        else:
            chart = ("short-vectors.svg", "Short vectors, against tuned MPI")
        if result.compute_ratios():
            charts.setdefault(chart, []).append(result)
    for (file_name, title), chart_results in charts.items():
        draw_chart(chart_results, title, output_directory / file_name)
