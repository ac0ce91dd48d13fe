#!/usr/bin/env python3
"""Replays the nights of night_model.py, and compares each refusal and both exports with the model.

It needs PyArrow and DuckDB, prints one JSON object for each night, and keeps the directory of one with a violation.
"""

import argparse
import collections
import concurrent.futures
import functools
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pyarrow.parquet

from night_model import Event, Night, Refusal

COLUMNS = "\"offset\", key, epoch_ns(time), source_file, source_row, symbol, quantity, price, position, cash, note"


def compute_records(events: list[Event]) -> list[tuple[Any, ...]]:
    """Returns the values of COLUMNS."""
    positions: collections.Counter[str] = collections.Counter()
    cash_cents: collections.Counter[str] = collections.Counter()
    records = []
    for offset, (trade, values, file_name, line) in enumerate(events):
        positions[values.symbol] += values.quantity
        cash_cents[values.symbol] -= values.quantity * values.price_cents
        records.append((offset, trade.key, trade.time_ns, file_name, line, values.symbol, values.quantity,
                        Decimal(values.price_cents) / 100, positions[values.symbol],
                        Decimal(cash_cents[values.symbol]) / 100, values.note))
    return records


def check_exports(directory: Path, expected: list[tuple[Any, ...]], generator: random.Random) -> list[str]:
    database = duckdb.connect(config={"threads": 1})
    types = json.loads((directory / "csv/_export.json").read_text())["columns"]
    paths = sorted(str(path) for path in directory.glob("parquet/*.parquet"))
    database.register("arrow", pyarrow.parquet.read_table(paths))
    database.execute(f"CREATE VIEW parquet AS FROM read_parquet({paths})")
    database.execute(f"CREATE TABLE csv AS FROM read_csv('{directory}/csv/*.csv', header=true, columns={types}, "
                     "quote='\"', escape='\"', delim=',', auto_detect=false)")
    violations = []
    columns = COLUMNS.replace("note", "coalesce(note, '')")
    for table in ("parquet", "arrow", "csv"):
        records = database.execute(f"SELECT {columns} FROM {table} ORDER BY 1").fetchall()
        if records != expected:
            difference = next(((left, right) for left, right in zip(records, expected) if left != right), None)
            violations.append(f"{table} has {len(records)} of {len(expected)} records: {str(difference)[:900]}")
    for record in generator.sample(expected, min(len(expected), 3)):  # The readers skip row groups by their bounds.
        for column, index in (("offset", 0), ("source_row", 4)):
            expected_count = sum(other[index] >= record[index] for other in expected)
            counts = {len(database.execute(f'SELECT book FROM parquet WHERE "{column}" >= {record[index]}').fetchall()),
                      pyarrow.parquet.read_table(paths, columns=["book"],
                                                 filters=[(column, ">=", record[index])]).num_rows}
            if counts != {expected_count}:
                violations.append(f"{column} >= {record[index]} selects {counts} rows; expected {expected_count}")
    return violations


def check_night(program: str, night: Night, directory: Path, generator: random.Random) -> tuple[str, list[str]]:
    """Returns the model's outcome and the violations."""
    def run_program(*arguments: object) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([program, *map(str, arguments)], cwd=directory, capture_output=True, text=True,
                              errors="replace", check=False)

    refusal, events = None, None
    try:
        if not (events := night.compute_events()):
            return "not modelled", []
    except Refusal as error:
        refusal = error
    host_count = generator.choice([1, 1, 2, 3])
    result = run_program("replay", "-n", generator.choice([3, 4, 7]), "--virtual-nodes", host_count, "--no-pin",
                         "--output", "output", "--export", "parquet", *night.write_files(directory), "--schema",
                         "schema.json", "--trades", *night.files)
    if refusal:
        name, line = refusal.args
        is_right = result.returncode != 0 and re.search(rf"{name}\W+(line )?{line}: ", result.stderr)
        return "refused", [] if is_right else [f"expected a refusal of {refusal.args}: {result.stderr[-500:]}"]
    if result.returncode == 0:
        result = run_program("records", "output", "--export", "csv", "--export-format", "csv")
    if result.returncode != 0:
        return "accepted", [f"status {result.returncode}: {result.stderr[-500:]}"]
    return "accepted", check_exports(directory, compute_records(events or []), generator)


def run_night(program: str, root: Path, seed: int) -> bool:
    directory = Path(tempfile.mkdtemp(prefix=f"night-{seed}-", dir=root))
    night = Night(seed)
    outcome, violations = check_night(program, night, directory, random.Random(seed))
    print(json.dumps({"seed": seed, "row_count": sum(map(len, night.files.values())), "outcome": outcome,
                      "violations": violations}), flush=True)
    if not violations:
        shutil.rmtree(directory)
    return not violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the nights' files")
    parser.add_argument("--jobs", type=int, default=500, help="the number of nights")
    parser.add_argument("--seed", type=int, default=1, help="of the first night")
    parser.add_argument("--parallel", type=int, default=4, help="the number of nights that run at once")
    parser.add_argument("--binary-directory", type=Path, default=Path(__file__).parents[2] / "build/release/bin")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    run_seed = functools.partial(run_night, str(arguments.binary_directory.resolve() / "rankscan"),
                                 arguments.directory.resolve())
    with concurrent.futures.ProcessPoolExecutor(arguments.parallel) as executor:
        results = list(executor.map(run_seed, range(arguments.seed, arguments.seed + arguments.jobs)))
    print(f"{sum(results)} of {len(results)} nights passed", file=sys.stderr)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
