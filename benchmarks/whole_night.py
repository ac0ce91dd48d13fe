#!/usr/bin/python3
"""Times a night from zstd files to two copies of the records, closing books and an export, and checks the books.

It emulates --nodes hosts on this machine, each with its own cores and directory. On a cluster, start it on every host
with --node-rank, --rendezvous and --key-file. It prints one JSON object for each run.
"""

import argparse
import csv
import json
import os
import resource
import shlex
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

from comparison.commands import Record
from comparison.options import BINARY_DIRECTORY
from night_timeline import TimelineRecorder, read_sent_bytes

Books = dict[tuple[str, str], tuple[Decimal, Decimal]]
FILE_OPTIONS = ("--trades-from", "files.txt", "--export", "export")
RESULT_NAMES = ("output", "export", "closing.csv")


def read_books(path: Path) -> Books:
    with path.open(newline="") as file:
        return {(row["account"], row["symbol"]): (Decimal(row["position"]), Decimal(row["cash"]))
                for row in csv.DictReader(file)}


def remove_results(directory: Path) -> None:
    for path in (directory / name for name in RESULT_NAMES):
        shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


def count_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def read_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


class Night:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.is_emulated = arguments.node_rank is None
        self.hosts = list(range(arguments.nodes)) if self.is_emulated else [arguments.node_rank]
        self.row_count = arguments.files * arguments.rows_per_file
        self.root: Path = arguments.directory.resolve() / (
            f"{arguments.files}x{arguments.rows_per_file}-{arguments.nodes}-{arguments.seed}-{arguments.uneven}"
            f"-{arguments.accounts}x{arguments.symbols}")
        self.generator = [str(arguments.binaries.resolve() / "generate_trades"), "--files", str(arguments.files),
                          "--rows-per-file", str(arguments.rows_per_file), "--seed", str(arguments.seed),
                          "--accounts", str(arguments.accounts), "--symbols", str(arguments.symbols),
                          *(["--uneven"] if arguments.uneven else [])]
        self.rankscan = str(arguments.binaries.resolve() / "rankscan")
        self.books_path: Path = arguments.books or self.root / "books.csv"

    def get_directory(self, host: int) -> Path:
        return self.root / f"host-{host}"

    def generate_files(self, directory: Path, *options: str) -> None:
        """Keeps the files of an earlier run."""
        if not (directory / "files.txt").exists():
            subprocess.run([*self.generator, "--directory", directory / "trades", *options], check=True)
            self.list_files(directory)

    def list_files(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "files.txt").write_text(
            "".join(f"trades/part-{file:05}.csv.zst\n" for file in range(self.arguments.files)))

    def prepare_input(self) -> None:
        for host in (host for host in self.hosts if host < self.arguments.nodes):
            self.generate_files(self.get_directory(host), f"--nodes={self.arguments.nodes}", f"--node-rank={host}")
        if not self.books_path.exists():
            self.books_path.write_bytes(subprocess.check_output([*self.generator, "--books"]))
        self.prepare_key()

    def prepare_key(self) -> None:
        if not self.arguments.key_file:
            self.root.mkdir(parents=True, exist_ok=True)
            self.arguments.key_file = self.root / "job.key"
            self.arguments.key_file.unlink(missing_ok=True)
            subprocess.run([self.rankscan, "keygen", self.arguments.key_file], check=True, stdout=sys.stderr)

    def pin_to_cores(self, first_host: int, host_count: int) -> list[str]:
        if not self.is_emulated:
            return []
        cores = sorted(os.sched_getaffinity(0))
        indices = range(first_host * self.arguments.cores, (first_host + host_count) * self.arguments.cores)
        return ["taskset", "--cpu-list", ",".join(str(cores[index % len(cores)]) for index in indices)]

    def make_command(self, host: int) -> list[str]:
        """Without FILE_OPTIONS. A host beyond the node ranks is added to the running job."""
        arguments = self.arguments
        role = ["--node-rank", str(host)] if host < arguments.nodes else ["--join"]
        step_count = arguments.steps or -(-self.row_count * 64 // (150_000 * arguments.nodes))
        return [*self.pin_to_cores(host, 1), self.rankscan, "replay",
                "-n", str(arguments.ranks or 64 * arguments.nodes), "--nodes", str(arguments.nodes), *role,
                "--rendezvous", arguments.rendezvous, "--key-file", str(arguments.key_file.resolve()),
                *([] if arguments.default_steps else ["--steps", str(step_count)]),
                "--output", "output", "--closing", "closing.csv", "--json", *shlex.split(arguments.options)]

    def start_host(self, host: int) -> "subprocess.Popen[str]":
        return subprocess.Popen([*self.make_command(host), *FILE_OPTIONS], cwd=self.get_directory(host),
                                stdout=subprocess.PIPE, text=True)

    def run_rankscan(self) -> Record:
        recorder = TimelineRecorder(self.arguments.interface) if self.arguments.timeline else None
        processes = [self.start_host(host) for host in self.hosts]
        outputs = [process.communicate()[0] for process in processes]
        if statuses := [process.returncode for process in processes if process.returncode != 0]:
            raise RuntimeError(f"launchers exited with the statuses {statuses}; expected 0")
        report: Record = json.loads(max(outputs, key=len) or "{}")  # A host without ranks prints nothing.
        if recorder:
            recorder.write_timeline(self.arguments.timeline, report)
        keys = ("stage_seconds", "step_count", "record_count", "digest", "recovery_count")
        return {key: report.get(key) for key in keys}

    def run_duckdb(self) -> Record:
        script = f"import duckdb, sys; duckdb.sql('SET threads = {len(self.hosts) * self.arguments.cores};' + " \
                 "sys.stdin.read())"
        subprocess.run([*self.pin_to_cores(0, len(self.hosts)), self.arguments.duckdb, "-c", script], check=True,
                       cwd=self.root / "duckdb", input=Path(__file__).with_name("duckdb_night.sql").read_bytes(),
                       stdout=sys.stderr)
        return {}

    def measure_run(self, name: str, run: Callable[[], Record], directories: list[Path]) -> None:
        for directory in directories:
            remove_results(directory)
        start_bytes = read_sent_bytes(self.arguments.interface)
        start_s, start_cpu_s = time.monotonic(), read_child_cpu_seconds()
        details = run()
        seconds, cpu_seconds = time.monotonic() - start_s, read_child_cpu_seconds() - start_cpu_s
        sent_bytes = read_sent_bytes(self.arguments.interface) - start_bytes
        for path in (directory / "closing.csv" for directory in directories):
            if read_books(path) != read_books(self.books_path):
                raise RuntimeError(f"the books of {path} differ from those of {self.books_path}")
        row_count = self.row_count * len(self.hosts) / self.arguments.nodes
        for result in ("output", "export"):
            byte_count = sum(count_bytes(directory / result) for directory in directories)
            details[f"{result}_bytes_per_row"] = round(byte_count / row_count, 1)
        print(json.dumps({"program": name, "seconds": round(seconds, 2),
                          "cpu_ns_per_row": round(cpu_seconds * 1e9 / row_count),
                          "sent_bytes_per_row": round(sent_bytes / row_count, 1),
                          "max_process_mib": resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10, **details}),
              flush=True)


def add_night_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="for the input, which later runs reuse, and the results")
    parser.add_argument("--files", type=int, default=36, help="3,000 in the full night")
    parser.add_argument("--rows-per-file", type=int, default=1_000_000, help="the mean")
    parser.add_argument("--uneven", action="store_true", help="file sizes differ by a factor of 15")
    parser.add_argument("--accounts", type=int, default=8, help="each has a book for each symbol")
    parser.add_argument("--symbols", type=int, default=8, help="the symbol count")
    parser.add_argument("--seed", type=int, default=1, help="of the trades")
    parser.add_argument("--books", type=Path, help="the output of 'generate_trades --books', if it exists already")
    parser.add_argument("--nodes", type=int, default=4, help="the host count")
    parser.add_argument("--cores", type=int, default=2, help="of an emulated host")
    parser.add_argument("--ranks", type=int, help="by default 64 for each host")
    parser.add_argument("--steps", type=int, help="by default a host has 2,344 trades in a step, as in the full night")
    parser.add_argument("--default-steps", action="store_true", help="let the replay choose the step count")
    parser.add_argument("--node-rank", type=int, help="run only this host")
    parser.add_argument("--rendezvous", default="127.0.0.1:7000", help="the address of host 0")
    parser.add_argument("--key-file", type=Path, help="the job key")
    parser.add_argument("--interface", default="lo", help="the network interface whose sent bytes are counted")
    parser.add_argument("--options", default="", help="further options of 'rankscan replay'")
    parser.add_argument("--repetitions", type=int, default=3, help="runs of each program; 0 only generates the input")
    parser.add_argument("--binaries", type=Path, default=BINARY_DIRECTORY, help="directory of the built programs")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_night_arguments(parser)
    parser.add_argument("--timeline", type=Path, help="write the last run's timeline there, for night_timeline.py")
    parser.add_argument("--duckdb", metavar="PYTHON", help="an interpreter with DuckDB, which then runs alternately")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    night = Night(arguments)
    night.prepare_input()
    if arguments.duckdb:
        night.generate_files(night.root / "duckdb")
    for _ in range(arguments.repetitions):
        night.measure_run("rankscan", night.run_rankscan, [night.get_directory(host) for host in night.hosts])
        if arguments.duckdb:
            night.measure_run("duckdb", night.run_duckdb, [night.root / "duckdb"])


if __name__ == "__main__":
    main()
