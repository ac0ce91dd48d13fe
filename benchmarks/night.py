#!/usr/bin/python3
"""Times the nightly replay with speculation and in lockstep, alternately, and prints a Markdown table."""

import argparse
import fnmatch
import json
import shlex
import statistics
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from comparison.commands import Record, run_for_records
from comparison.options import BINARY_DIRECTORY

NIGHT_STEP_COUNT = 20_000
EVENTS_PER_STEP = 150_000
BOOK_COUNT = 8
NIGHT_DIGEST = "d61f836dbc6e0fa3"
# The limits at which the set of surcharged books changes in about this percentage of the night's steps.
POSITION_LIMITS = {1: 12_500, 10: 5_800, 100: 500}
# The values of user_loop's --operator-cost that take about this time for an element.
OPERATOR_COSTS = {"1.6us": 1_000, "16us": 10_000}
COMMAND_TIMEOUT_S = 900


@dataclass
class Case:
    name: str
    command: list[str]
    # The case whose time is divided by this one's.
    reference: str = "lockstep"
    # Runs with the same nonempty workload must have the same digest.
    workload: str = ""
    records: list[Record] = field(default_factory=list)

    def get_median(self, key: str) -> float:
        return float(statistics.median(record.get(key, 0) for record in self.records))


def list_cluster_cases(night: Case, launch: list[str]) -> list[Case]:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    for option in ("-n", "--nodes", "--node-rank"):
        parser.add_argument(option)
    layout, other_options = parser.parse_known_args(launch)
    if not layout.nodes:
        return []
    scripts = Path(__file__).resolve().parent
    disk_command = ["env", f"RANK_COUNT={layout.n}", str(scripts / "disk_to_disk.sh"), night.command[0],
                    f"{tempfile.gettempdir()}/rankscan-night", layout.nodes, layout.node_rank, *other_options]
    return [Case("disk-to-disk", disk_command, workload=night.workload)]


def list_cases(arguments: argparse.Namespace) -> list[Case]:
    rankscan = str(arguments.binaries / "rankscan")
    launch = ["-n", str(arguments.ranks), *shlex.split(arguments.launch)]
    # Each case is repeated with one command, which the hosts of a cluster would otherwise refuse.
    repeat_options = ["--force-new-job"] if any(word.startswith("--nodes") for word in launch) else []
    run_command = [rankscan, "run", *launch, *repeat_options, "--no-label", "--"]
    short_count = arguments.short_steps
    medium_count = min(6 * short_count, NIGHT_STEP_COUNT)

    def make_replay(name: str, step_count: int, options: str = "", reference: str = "lockstep") -> Case:
        workload = f"--generate {step_count * EVENTS_PER_STEP} --steps {step_count} {options}"
        window = "1" if name == reference else "auto"
        return Case(name, [rankscan, "replay", *launch, *workload.split(), "--window", window, "--json"], reference,
                    workload)

    def make_feedback(name: str, step_count: int, percent: int) -> Case:
        workload = f"--steps {min(step_count, NIGHT_STEP_COUNT)} --change-percent {percent}"
        command = [*run_command, str(arguments.binaries / "feedback_loop"), *workload.split(),
                   *(["--window", "1"] if name == "feedback-lockstep" else [])]
        return Case(name, command, "feedback-lockstep", workload)

    def make_user_loop(element_count: int, cost: str, variant: str) -> Case:
        step_count = medium_count if variant == "default" else short_count
        workload = f"--steps {step_count} --elements {element_count} {'--events 0' if variant == 'dense' else ''}"
        command = [*run_command, str(arguments.binaries / "user_loop"), *workload.split(), "--operator-cost",
                   str(OPERATOR_COSTS[cost]), *([] if variant in ("default", "dense") else [f"--{variant}"])]
        return Case(f"user-{element_count}-{cost}-{variant}", command, "", workload)

    return [
        make_replay("lockstep", short_count),
        make_replay("default", NIGHT_STEP_COUNT),
        *(make_replay(f"limit-{percent}", medium_count if percent == 100 else NIGHT_STEP_COUNT,
                      f"--position-limit {limit} --surcharge-bps 1")
          for percent, limit in POSITION_LIMITS.items()),
        make_replay("64-books-lockstep", short_count, "--books 64", "64-books-lockstep"),
        make_replay("64-books", NIGHT_STEP_COUNT, "--books 64", "64-books-lockstep"),
        *(make_replay(f"{count}-books", medium_count, f"--books {count}", "") for count in (512, 4096)),
        *(make_user_loop(element_count, cost, "default") for element_count in (8, 64) for cost in OPERATOR_COSTS),
        *(make_user_loop(64, "1.6us", variant)
          for variant in ("dense", "rounding", "costly-events", "three-functions")),
        make_feedback("feedback-lockstep", short_count, 100),
        *(make_feedback(f"feedback-{percent}", factor * short_count, percent)
          for percent, factor in ((1, 20), (10, 6), (100, 1))),
        *list_cluster_cases(make_replay("default", NIGHT_STEP_COUNT), launch),
        Case("sequential", [rankscan, "replay", "-n", "2", "--generate", str(short_count * EVENTS_PER_STEP),
                            "--steps", str(short_count), "--verify", "--json"]),
        *([Case("batched-mpi", shlex.split(arguments.mpi_command))] if arguments.mpi_command else []),
    ]


def compute_night_seconds(record: Record) -> float:
    if "step_count" not in record:
        # From mpi_peer: one call scans the maps of several steps.
        return float(record["mean_us"] / 1e6 * NIGHT_STEP_COUNT * BOOK_COUNT / record["elements"])
    return float(record.get("verify_seconds", record["replay_seconds"]) * NIGHT_STEP_COUNT / record["step_count"])


def measure_case(case: Case, digests: dict[str, str]) -> None:
    records: list[Record] = [{**record, "night_seconds": compute_night_seconds(record)}
                             for record in run_for_records(case.command, {}, COMMAND_TIMEOUT_S)]
    if not records:
        return  # Some programs print only on the host of rank 0.
    record = min(records, key=compute_night_seconds)
    is_plain_night = case.name in ("default", "disk-to-disk")
    expected = NIGHT_DIGEST if is_plain_night else digests.setdefault(case.workload, record.get("digest", ""))
    if case.workload and record["digest"] != expected:
        raise RuntimeError(f"case {case.name} has the digest {record['digest']}; expected {expected}")
    case.records.append(record)


def format_row(case: Case, reference: Case | None) -> str:
    if not case.records:
        return f"| {case.name} | no result on this host |"
    seconds = case.get_median("night_seconds")
    all_seconds = ", ".join(f"{record['night_seconds']:.2f}" for record in case.records)
    speedup = f"{reference.get_median('night_seconds') / seconds:.2f}" if reference else ""
    step_count = case.get_median("step_count")
    percentages = [f"{case.get_median(key) / max(step_count, 1):.1%}"
                   for key in ("parameter_change_count", "discarded_step_count")]
    cells = [case.name, f"{seconds:.2f} ({all_seconds})", speedup, f"{step_count:.0f}",
             f"{case.get_median('batch_count'):.0f}", f"{case.get_median('mean_window'):.1f}", *percentages,
             f"{case.get_median('p99_us') / 1000:.2f}",
             f"{case.get_median('applications'):.2f}" if "applications" in case.records[0] else "",
             str(sum(record.get("recovery_count", 0) for record in case.records))]
    return f"| {' | '.join(cells)} |"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="On a cluster, run it on every host at once, and read the table of host 0.")
    parser.add_argument("patterns", nargs="*", default=["*"], help="the cases, such as 'lockstep' or 'limit-*'")
    parser.add_argument("--launch", default="--virtual-nodes 64 --link-delay 1ms",
                        help="launch options, such as '--nodes 64 --node-rank 0 --rendezvous a:9000 --key-file key'")
    parser.add_argument("--ranks", type=int, default=4096)
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--short-steps", type=int, default=1000,
                        help="the steps of a lockstep case; other slow cases run 6 times as many. Times are scaled")
    parser.add_argument("--mpi-command", help="runs mpi_peer with several --elements; the fastest one counts")
    parser.add_argument("--binaries", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--json", type=Path, help="a file for the records of all runs")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    cases = [case for case in list_cases(arguments)
             if any(fnmatch.fnmatch(case.name, pattern) for pattern in arguments.patterns)]
    digests: dict[str, str] = {}
    for _ in range(arguments.repetitions):
        for case in cases:
            measure_case(case, digests)
    measured = {case.name: case for case in cases if case.records}
    print("| Case | Seconds for 20,000 steps | Speedup over lockstep | Steps run | Batches | Mean window | Changed "
          "| Discarded | p99 step, ms | Applications | Recoveries |\n" + "|---" * 11 + "|")
    for case in cases:
        print(format_row(case, measured.get(case.reference)))
    if arguments.json:
        arguments.json.write_text(json.dumps({case.name: case.records for case in cases}))


if __name__ == "__main__":
    main()
