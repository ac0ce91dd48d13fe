#!/usr/bin/python3
"""Measures what lost, slow, replaced and added hosts cost a night, and checks each result.

It emulates --nodes hosts on this machine. On a cluster, start it on every host with --node-rank, --rendezvous and
--key-file. Host 0 prints one JSON object for each run, and then a table. Each repetition has a run without a fault.
"""

import argparse
import itertools
import json
import statistics
from collections.abc import Iterator
from pathlib import Path

from comparison.commands import Record
from faults.cases import CASE_NAMES, Fault, generate_faults
from faults.trial import Trial
from whole_night import Night, add_night_arguments

COLUMNS = {"stall_seconds": "Time without progress", "added_seconds": "Time added", "ratio": "Ratio to no fault",
           "join_seconds": "Time until the host has ranks", "recovery_count": "Recoveries"}


def format_table(records: list[Record]) -> str:
    """Each cell has the median and the worst value, of the runs in which a fault was due before the job ended."""
    def format_cell(values: list[float]) -> str:
        return f"{statistics.median(values):.2f} ({max(values):.2f})" if values else ""

    rows = [["Case", "Stage", "Runs", *COLUMNS.values()], ["---"] * (3 + len(COLUMNS))]
    for case, stage in dict.fromkeys((record["case"], record["stage"]) for record in records):
        runs = [run for run in records if (run["case"], run["stage"]) == (case, stage) and run["fault_count"]]
        rows.append([case, stage, str(len(runs)),
                     *(format_cell([run[key] for run in runs if run.get(key) is not None]) for key in COLUMNS)])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_night_arguments(parser)
    parser.add_argument("--case", action="append", choices=CASE_NAMES, required=True, help="repeatable")
    parser.add_argument("--stage", action="append", help="of the fault, as the metrics name it; repeatable; "
                        "by default 'steps'")
    parser.add_argument("--fraction", type=float, default=0.4, help="of that stage, after which the fault occurs")
    parser.add_argument("--victims", type=int, default=1, help="hosts that have the fault at once")
    parser.add_argument("--interval", type=float, default=3, help="seconds between the replacements of 'churn'")
    parser.add_argument("--generate", type=int, help="replay this many generated events, without an export")
    parser.add_argument("--metrics-port", type=int, default=9464, help="the first of 50 TCP ports on host 0")
    parser.add_argument("--time-limit", type=float, default=600, help="of a run, in seconds")
    parser.add_argument("--logs", type=Path, help="directory of the launchers' logs; by default beside the input")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    night = Night(arguments)
    if arguments.generate:
        night.row_count = arguments.generate
        night.prepare_key()
    else:
        night.prepare_input()
        night.list_files(night.get_directory(arguments.nodes))  # An added host has none of them.
    trial_indices = itertools.count()

    def run_trial(label: str, faults: Iterator[Fault]) -> Record:
        return Trial(night, next(trial_indices), label).run_job(faults)

    records = []
    for repetition in range(arguments.repetitions):
        if clean := run_trial(f"none-{repetition}", iter(())):
            print(json.dumps({"case": "none", **clean}), flush=True)
        for case in arguments.case:
            for stage in ["all"] if case == "churn" else arguments.stage or ["steps"]:
                record = run_trial(f"{case}-{stage}-{repetition}", generate_faults(case, stage, repetition, arguments))
                if not record:
                    continue
                if None not in (record["digest"], clean["digest"]) and record["digest"] != clean["digest"]:
                    raise RuntimeError(f"{case} gave the digest {record['digest']}; expected {clean['digest']}")
                records.append({"case": case, "stage": stage, **record,
                                "added_seconds": round(record["seconds"] - clean["seconds"], 2),
                                "ratio": round(record["seconds"] / clean["seconds"], 2)})
                print(json.dumps(records[-1]), flush=True)
    if records:
        print(format_table(records))


if __name__ == "__main__":
    main()
