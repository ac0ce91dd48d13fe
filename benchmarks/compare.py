#!/usr/bin/python3
"""Measures rankscan against MPI and hardware floors on this machine, and writes tables and charts."""

import argparse
import itertools
import sys
from pathlib import Path

from comparison.charts import draw_charts
from comparison.measure import Machine, measure_group
from comparison.options import BUILD_DIRECTORY, count_cores, describe_environment, parse_driver_arguments
from comparison.peers import build_peer, find_installed_compilers
from comparison.report import format_table, write_json
from comparison.results import RowResult
from comparison.rows import MpiReference, Row, list_rows


def parse_arguments(groups: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mpi", action="append", type=Path, default=[], metavar="PREFIX",
                        help="an Open MPI or MPICH installation; repeatable (default: those on PATH)")
    arguments = parse_driver_arguments(parser, groups)
    for prefix in arguments.mpi:
        if not (prefix / "bin" / "mpicc").exists():
            parser.error(f"--mpi {prefix}: bin/mpicc does not exist there")
    return arguments


def prepare_machine(arguments: argparse.Namespace, rows: list[Row], core_count: int) -> Machine:
    compilers: list[Path] = []
    if any(isinstance(row.reference, MpiReference) for row in rows):
        compilers = [prefix.resolve() / "bin" / "mpicc" for prefix in arguments.mpi] or find_installed_compilers()
        if not compilers:
            sys.exit("error: no mpicc is on PATH; install an MPI or pass --mpi PREFIX")
    peers = [build_peer(compiler, BUILD_DIRECTORY / "peers") for compiler in compilers]
    return Machine(arguments.binaries, core_count, peers, arguments.timeout)


def main() -> int:
    """Returns 1 if a run of rankscan failed or was not verified."""
    core_count = count_cores()
    rows = list_rows(core_count)
    arguments = parse_arguments([row.group for row in rows])
    rows = [row for row in rows if row.group in arguments.groups]
    machine = prepare_machine(arguments, rows, core_count)
    environment = {**describe_environment(arguments.repetitions), "peers": [peer.name for peer in machine.peers]}
    arguments.output.mkdir(parents=True, exist_ok=True)

    results: list[RowResult] = []
    for _, group in itertools.groupby(rows, key=lambda row: row.group):
        group_results = [RowResult(row) for row in group]
        measure_group(machine, group_results, arguments.repetitions)
        results += group_results
        # After each group, so that an interrupted run keeps what it has measured.
        write_json(results, environment, arguments.output / "results.json")
        (arguments.output / "results.md").write_text(format_table(results, environment))
    draw_charts(results, arguments.output)
    print(format_table(results, environment), f"Tables and charts are in {arguments.output}.", sep="\n")
    return 0 if all(len(result.rankscan.records) == arguments.repetitions for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
