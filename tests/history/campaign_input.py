"""The inputs of the replay campaign, each with the result of a verified replay on one rank."""

import collections
import hashlib
import json
import shutil
import subprocess
import zlib
from pathlib import Path
from typing import Any, Optional

from campaign_books import SURCHARGE_OPTIONS, VenueNight, read_books_file, write_books_file
from cluster import create_network, make_rendezvous_options
from night_model import Night

FEE_OPTIONS = ["--fee-bps", "2.5"]
INPUT_NAME = "input"
RECORD_BYTES = 64
ARROW_PYTHON = Path(__file__).resolve().parents[2] / "build/arrow/bin/python3"  # It has DuckDB.
# It replaces the file. The types are those that PyArrow detects, except for exact amounts.
CSV_TO_PARQUET_SCRIPT = """
import pyarrow, pyarrow.csv, pyarrow.parquet, sys
options = pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(["quantity", "price"], pyarrow.decimal128(18, 8)))
pyarrow.parquet.write_table(pyarrow.csv.read_csv(sys.argv[1], convert_options=options), sys.argv[1], 5_000)
"""


def run_command(*command: object, directory: Optional[Path] = None) -> bytes:
    return subprocess.run([str(word) for word in command], check=True, capture_output=True, cwd=directory).stdout


class ReplayInput:
    """`directory` keeps the files for later campaigns with the same program."""

    stages: tuple[str, ...] = ()  # Those at which faults are aimed, in their order.
    has_slow_host = False

    def __init__(self, program: str, directory: Path, rank_count: int, host_count: int) -> None:
        self.rank_count = rank_count
        self.host_count = host_count
        self.name = directory.name
        self._program = program
        self._directory = directory
        expected_path = directory / "expected.json"
        if not expected_path.exists():
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir(parents=True)
            options = self._create_files()
            result = json.loads(run_command(program, "replay", "-n", 1, *options, *FEE_OPTIONS, "--verify", "--json",
                                            "--output", "reference", directory=directory))
            records_hash = self._hash_records([directory / "reference"])
            self._check_reference(records_hash)
            expected_path.write_text(json.dumps({"digest": result["digest"], "records_hash": records_hash}))
            shutil.rmtree(directory / "reference")
        self._expected: dict[str, Any] = json.loads(expected_path.read_text())
        self.digest: str = self._expected["digest"]

    def _create_files(self) -> list[str]:
        """Returns the options with which one rank replays the whole input."""
        raise NotImplementedError

    def _check_reference(self, records_hash: str) -> None:
        """Raises RuntimeError if the input has a model, and the replay on one rank differs from it."""

    def get_options(self) -> list[str]:
        """For a replay in a machine's directory."""
        raise NotImplementedError

    def install_input(self, machine: int, directory: Path, has_input: bool) -> None:
        """Does nothing if the machine's directory has its input already."""
        if not (directory / INPUT_NAME).exists():
            source = self._directory / f"machine-{machine}"
            shutil.copytree(source, directory / INPUT_NAME) if has_input else (directory / INPUT_NAME).mkdir()

    def check_closing_files(self, directories: list[Path]) -> list[str]:
        """Returns the violations in these machines' directories."""
        return []

    def check_export(self, directories: list[Path], other_directories: list[Path]) -> list[str]:
        """Returns the violations. `directories` have each file once. `other_directories` ended without ranks."""
        return []

    def _hash_records(self, directories: list[Path]) -> str:
        with subprocess.Popen([self._program, "records", "--binary", *directories], stdout=subprocess.PIPE,
                              stderr=subprocess.PIPE) as reader:
            assert reader.stdout is not None and reader.stderr is not None
            digest = hashlib.sha256()
            while chunk := reader.stdout.read(1 << 20):
                digest.update(chunk)
            error = reader.stderr.read().decode().strip()
        if reader.returncode != 0:
            raise RuntimeError(error)
        return digest.hexdigest()

    def check_records(self, directories: list[Path]) -> Optional[str]:
        """Returns what is wrong with the records of these output directories together."""
        try:
            return None if self._hash_records(directories) == self._expected["records_hash"] else "the bytes differ"
        except RuntimeError as error:
            return f"rankscan records failed: {error}"

    def check_local_records(self, directories: list[Path], copy_count: int) -> list[str]:
        """Each directory must be readable by itself, and `copy_count` of them must have each record of book 1."""
        def read_records(*arguments: object) -> set[bytes]:
            records = run_command(self._program, "records", "--binary", "--book", 1, *arguments)
            return {records[offset:offset + RECORD_BYTES] for offset in range(0, len(records), RECORD_BYTES)}

        try:
            run_command(self._program, "records", "--check-directory", *directories)
            counts = collections.Counter(record for path in directories for record in read_records("--local", path))
            if counts.keys() != read_records(*directories) or min(counts.values()) < copy_count:
                return [f"the local records are wrong, or have fewer than {copy_count} copies"]
        except subprocess.CalledProcessError as error:
            return [f"{error.cmd} failed: {error.stderr.decode()}"]
        return []


class ShardInput(ReplayInput):
    """Generated events, of which each host has its share."""

    def __init__(self, program: str, root: Path, book_count: int, step_count: int, rank_count: int,
                 host_count: int) -> None:
        self._generator_options = ["--generate", "4000000", "--books", str(book_count)]
        self._step_count = step_count
        super().__init__(program, root / f"shards-{book_count}-{step_count}-{rank_count}-{host_count}", rank_count,
                         host_count)

    def _create_files(self) -> list[str]:
        key_file = self._directory / "job.key"
        run_command(self._program, "keygen", key_file)
        command = [self._program, "convert", *self._generator_options, "--steps", str(self._step_count), "--ranks",
                   str(self.rank_count), "--nodes", str(self.host_count), *make_rendezvous_options(0), "--key-file",
                   str(key_file), "--state-directory", "state", "--timeout", "20s"]
        with create_network(self.host_count) as network:
            launchers = [subprocess.Popen([*network.get_command_prefix(machine), "env", "-C", str(self._directory),
                                           *command, "--node-rank", str(machine), f"machine-{machine}"],
                                          stdout=subprocess.DEVNULL) for machine in range(self.host_count)]
            if any([launcher.wait() for launcher in launchers]):
                raise RuntimeError(f"the conversion in {self._directory} failed")
        return self._generator_options

    def get_options(self) -> list[str]:
        return ["--trades", INPUT_NAME, *FEE_OPTIONS]


def sum_csv_rows(paths: list[Path]) -> tuple[int, int]:
    """Returns the number of rows, and a checksum that depends neither on their order nor on their files."""
    checksums: list[int] = []
    for path in paths:
        with path.open("rb") as file:
            file.readline()
            checksums += map(zlib.crc32, file)
    return len(checksums), sum(checksums)


def sum_parquet_rows(paths: list[Path]) -> tuple[int, int]:
    script = ("import duckdb, sys; print(*duckdb.connect(config={'threads': 1}).execute('SELECT count(*), "
              "sum(hash(record)) FROM read_parquet(?) record', [sys.argv[1:]]).fetchone())")
    # DuckDB may print a progress bar first.
    row_count, checksum = map(int, run_command(ARROW_PYTHON, "-c", script, *paths).split()[-2:])
    return row_count, checksum


class NightInput(ReplayInput):
    """Compressed CSV files, each on two hosts. The job also verifies, exports and writes the closing books."""

    stages = ("start", "survey", "parse", "match", "summarize", "check order", "pack", "steps", "verify",
              "export plan", "export", "closing", "export marker", "export check")
    NAME = "night"
    FILE_COUNT = 24
    FILE_NAME = "part-{:05}.csv.zst"
    ROWS_PER_FILE = 50_000
    EXPORT_FORMAT = "csv"

    def __init__(self, program: str, root: Path, step_count: int, rank_count: int, host_count: int) -> None:
        self._step_count = step_count
        super().__init__(program, root / f"{self.NAME}-{step_count}-{rank_count}-{host_count}", rank_count, host_count)
        self._export_rows = self._sum_rows(list((self._directory / "export").glob("part-*")))

    def _sum_rows(self, paths: list[Path]) -> tuple[int, int]:
        return sum_csv_rows(paths) if self.EXPORT_FORMAT == "csv" else sum_parquet_rows(paths)

    def _list_file_options(self) -> list[str]:
        return ["--trades", *(f"{INPUT_NAME}/{self.FILE_NAME.format(index)}" for index in range(self.FILE_COUNT)),
                *self._list_result_options()]

    def _list_result_options(self) -> list[str]:
        return ["--closing", "closing.csv", "--export", "export", "--export-format", self.EXPORT_FORMAT]

    def _distribute_files(self, names: list[str]) -> None:
        """Gives each file to two machines."""
        for index, name in enumerate(names):
            for machine in (index % self.host_count, (index + 1) % self.host_count):
                (directory := self._directory / f"machine-{machine}").mkdir(exist_ok=True)
                (directory / name).hardlink_to(self._directory / INPUT_NAME / name)

    def _create_files(self) -> list[str]:
        generator = [Path(self._program).with_name("generate_trades"), "--files", self.FILE_COUNT, "--rows-per-file",
                     self.ROWS_PER_FILE, "--uneven", "--directory"]
        run_command(*generator, self._directory / INPUT_NAME)
        for machine in range(self.host_count):
            run_command(*generator, self._directory / f"machine-{machine}", "--nodes", self.host_count, "--node-rank",
                        machine)
        return self._list_file_options()

    def get_options(self) -> list[str]:
        return [*self._list_file_options(), *FEE_OPTIONS, "--steps", str(self._step_count), "--verify"]

    def check_closing_files(self, directories: list[Path]) -> list[str]:
        expected_books = (self._directory / "closing.csv").read_bytes()
        return [f"{path} is missing or wrong" for path in (directory / "closing.csv" for directory in directories)
                if not path.exists() or path.read_bytes() != expected_books]

    def check_export(self, directories: list[Path], other_directories: list[Path]) -> list[str]:
        exports = [directory / "export" for directory in [*directories, *other_directories]]
        markers = [export / "_export.json" for export in exports]
        if not all(marker.exists() for marker in markers) or len({marker.read_bytes() for marker in markers}) != 1:
            return ["the export's markers are missing or differ"]
        listed_files = {(file["name"], file["byte_count"]) for file in json.loads(markers[0].read_text())["files"]}
        paths = [path for directory in directories for path in (directory / "export").glob("part-*")]
        stored_files = {(path.name, path.stat().st_size) for path in paths}
        if stored_files != listed_files:
            return [f"the export's files differ from its marker: {sorted(stored_files ^ listed_files)[:3]}"]
        if len({path.name for path in paths}) != len(paths):  # The campaign gathers no files.
            return ["two hosts with ranks have an exported file of the same name"]
        violations = [f"{path} is on a host without ranks"
                      for directory in other_directories for path in (directory / "export").glob("part-*")]
        has_all_rows = self._sum_rows(paths) == self._export_rows
        return violations + ([] if has_all_rows else ["the exported rows are wrong or repeated"])


class SmallNightInput(NightInput):
    NAME = "small-night"
    FILE_COUNT = 8
    ROWS_PER_FILE = 25_000


class AmendedInput(NightInput):
    """Its keys need hashes, and its corrections form chains, so that the conversion has all stages of the key join."""

    stages = (*NightInput.stages[:3], "hash rows", "match", "fetch", "join", "follow corrections", "amend",
              *NightInput.stages[4:])
    NAME = "amended"
    FILE_NAME = "part-{}.csv"
    ROWS_PER_FILE = 25_000

    def _list_file_options(self) -> list[str]:
        return ["--schema", str(self._directory / INPUT_NAME / "schema.json"), *super()._list_file_options()]

    def _create_files(self) -> list[str]:
        source = self._directory / INPUT_NAME
        source.mkdir()
        night = Night(self.rank_count, [self.ROWS_PER_FILE] * self.FILE_COUNT)
        night.write_files(source)
        self._distribute_files(list(night.files))
        return self._list_file_options()


class VenueInput(NightInput):
    """Plain, compressed and Parquet files that are merged by time, with opening books and a position limit.

    The expected records and closing books are those of an independent model.
    """

    stages = ("start", "survey", "scan", "parse", "match", "summarize", "check order", "sample times", "send events",
              "merge", "pack", "check", "sample", *NightInput.stages[-7:])
    NAME = "venues"
    EVENT_COUNT = 360_000
    FILE_NAMES = [f"venue-{index}.{suffix}" for index, suffix in enumerate(["csv", "csv.gz", "parquet"] * 3)]

    def __init__(self, program: str, root: Path, step_count: int, rank_count: int, host_count: int,
                 book_count: int) -> None:
        self._book_count = book_count
        super().__init__(program, root, step_count, rank_count, host_count)

    def _list_file_options(self) -> list[str]:
        return ["--trades", *(f"{INPUT_NAME}/{name}" for name in self.FILE_NAMES), "--merge-by", "time",
                "--opening", str(self._directory / "opening.csv"), *SURCHARGE_OPTIONS, *self._list_result_options()]

    def _create_files(self) -> list[str]:
        source = self._directory / INPUT_NAME
        source.mkdir()
        night = VenueNight(self.EVENT_COUNT, len(self.FILE_NAMES), self._book_count)
        write_books_file(self._directory / "opening.csv", night.opening_books)
        for index, path in enumerate(source / name for name in self.FILE_NAMES):
            night.write_trade_file(index, path)
            if path.suffix == ".parquet":
                run_command(ARROW_PYTHON, "-c", CSV_TO_PARQUET_SCRIPT, path)
        self._distribute_files(self.FILE_NAMES)
        self._model_hash, books = night.compute_result(self._step_count)
        write_books_file(self._directory / "model-closing.csv", books)
        return [*self._list_file_options(), "--steps", str(self._step_count)]

    def _check_reference(self, records_hash: str) -> None:
        if read_books_file(self._directory / "closing.csv") != read_books_file(self._directory / "model-closing.csv"):
            raise RuntimeError(f"closing.csv and model-closing.csv in {self._directory} have different books")
        if records_hash != self._model_hash:
            raise RuntimeError(f"the records in {self._directory}/reference differ from the model's")


class SlowHostInput(NightInput):
    """All hosts share one core, so that each stage lasts for several faults, and others repeat a slow host's tasks."""

    has_slow_host = True
    NAME = "slow-host"
    FILE_COUNT = 64
    ROWS_PER_FILE = 50_000
    EXPORT_FORMAT = "parquet"
