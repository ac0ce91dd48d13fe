#!/usr/bin/python3
"""Times the runbook's command, from zstd files to verified records, closing books and an export, and checks the books.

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
import tempfile
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

from comparison.commands import Record
from comparison.options import BINARY_DIRECTORY
from night_timeline import TimelineRecorder, read_sent_bytes

Books = dict[tuple[str, str], tuple[Decimal, Decimal]]
DATE = "2031-03-14"
PREVIOUS_DATE = "2031-03-13"
PREVIOUS_ROW_COUNT = 100_000
COLUMN_ROLES = {"trade_id": "key", "time": "time", "account": "account", "symbol": "symbol", "side": "side",
                "quantity": "quantity", "price": "price", "venue": "key-scope", "status": "action"}
RESULT_NAMES = ("output", "export", "closing.csv")


def read_books(*paths: Path) -> Books:
    """Returns the sum of the files' books."""
    books: Books = {}
    for path in paths:
        with path.open(newline="") as file:
            for row in csv.DictReader(file):
                name = row["account"], row["symbol"]
                position, cash = books.get(name, (Decimal(), Decimal()))
                books[name] = position + Decimal(row["position"]), cash + Decimal(row["cash"])
    return books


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
        flags = [*(["--uneven"] if arguments.uneven else []), *(["--kept-column"] if arguments.kept_column else []),
                 *(["--no-dates"] if arguments.no_dates else [])]
        self.root: Path = arguments.directory.resolve() / (
            f"{arguments.files}x{arguments.rows_per_file}-{arguments.nodes}-{arguments.seed}"
            f"-{arguments.accounts}x{arguments.symbols}-{arguments.keys}{''.join(flags)}")
        self.feed_generator = [str(arguments.binaries.resolve() / "generate_trades"), "--keys", arguments.keys,
                               "--accounts", str(arguments.accounts), "--symbols", str(arguments.symbols), *flags]
        self.generator = [*self.feed_generator, "--files", str(arguments.files), "--date", DATE,
                          "--rows-per-file", str(arguments.rows_per_file), "--seed", str(arguments.seed)]
        self.rankscan = str((arguments.rankscan or arguments.binaries / "rankscan").resolve())
        self.books_path: Path = arguments.books or self.root / "books.csv"
        self.previous_books_path = self.root / "previous-books.csv"
        self.opening_path = self.root / "opening.csv"
        self.schema_path = self.root / "schema.json"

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

    def make_feed_options(self, date: str) -> list[str]:
        return ["--schema", str(self.schema_path), *(["--date", date] if self.arguments.no_dates else [])]

    def make_file_options(self) -> list[str]:
        return ["--trades-from", "files.txt", *self.make_feed_options(DATE), "--opening", str(self.opening_path),
                "--export", "export"]

    def prepare_opening_books(self) -> None:
        """Replays a short previous night, so the opening file has all that the timed program's closing files have."""
        generator = [*self.feed_generator, "--files", "1", "--date", PREVIOUS_DATE,
                     "--rows-per-file", str(PREVIOUS_ROW_COUNT), "--seed", str(self.arguments.seed + 1)]
        self.previous_books_path.write_bytes(subprocess.check_output([*generator, "--books"]))
        self.opening_path.unlink(missing_ok=True)
        with tempfile.TemporaryDirectory(dir=self.root) as directory:
            subprocess.run([*generator, "--directory", directory], check=True)
            replay = subprocess.run([self.rankscan, "replay", "-n", "1", "--trades", directory,
                                     *self.make_feed_options(PREVIOUS_DATE), "--closing", self.opening_path],
                                    capture_output=True, text=True)
        if replay.returncode != 0:
            raise RuntimeError(f"the previous night exited with status {replay.returncode}: {replay.stderr}")

    def check_books(self, closing_path: Path) -> None:
        if read_books(closing_path) != read_books(self.previous_books_path, self.books_path):
            raise RuntimeError(f"the books of {closing_path} differ from the sum of {self.previous_books_path} and "
                               f"{self.books_path}")

    def prepare_input(self) -> None:
        self.root.mkdir(parents=True, exist_ok=True)
        kept_roles = {"order_id": "keep"} if self.arguments.kept_column else {}
        self.schema_path.write_text(json.dumps({"columns": COLUMN_ROLES | kept_roles}))
        self.prepare_opening_books()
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
        """Without make_file_options(). A host beyond the node ranks is added to the running job."""
        arguments = self.arguments
        role = ["--node-rank", str(host)] if host < arguments.nodes else ["--join"]
        step_count = arguments.steps or -(-self.row_count * 64 // (150_000 * arguments.nodes))
        return [*self.pin_to_cores(host, 1), self.rankscan, "replay",
                "-n", str(arguments.ranks or 64 * arguments.nodes), "--nodes", str(arguments.nodes), *role,
                "--rendezvous", arguments.rendezvous, "--key-file", str(arguments.key_file.resolve()),
                *([] if arguments.default_steps else ["--steps", str(step_count)]),
                "--output", "output", "--closing", "closing.csv", *([] if arguments.no_verify else ["--verify"]),
                "--resume", "--json", *shlex.split(arguments.options)]

    def start_host(self, host: int) -> "subprocess.Popen[str]":
        return subprocess.Popen([*self.make_command(host), *self.make_file_options()], cwd=self.get_directory(host),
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
        for directory in directories:
            self.check_books(directory / "closing.csv")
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
    parser.add_argument("--keys", choices=("ascending", "random", "uuid"), default="ascending",
                        help="a counter, 64 random bits in hexadecimal, or a version 4 UUID")
    parser.add_argument("--kept-column", action="store_true", help="the rows have an order id, which is kept")
    parser.add_argument("--no-dates", action="store_true", help="the times have no date, so the replay gets --date")
    parser.add_argument("--no-verify", action="store_true", help="omit the replay's --verify")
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
    parser.add_argument("--rankscan", type=Path, help="time this program instead of the one in --binaries")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_night_arguments(parser)
    parser.add_argument("--timeline", type=Path, help="write the last run's timeline there, for night_timeline.py")
    parser.add_argument("--duckdb", metavar="PYTHON", help="an interpreter with DuckDB, which then runs alternately")
    arguments = parser.parse_args()
    if arguments.duckdb and (arguments.kept_column or arguments.no_dates):
        parser.error("--duckdb cannot be combined with --kept-column or --no-dates")
    return arguments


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
