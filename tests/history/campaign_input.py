"""The inputs of the replay campaign, each with the result of a verified replay on one rank."""

import hashlib
import json
import shutil
import subprocess
import zlib
from pathlib import Path
from typing import Any, Optional

from cluster import create_network, make_rendezvous_options

FEE_OPTIONS = ["--fee-bps", "2.5"]
INPUT_NAME = "input"


def run_command(*command: object, directory: Optional[Path] = None) -> bytes:
    return subprocess.run([str(word) for word in command], check=True, capture_output=True, cwd=directory).stdout


class ReplayInput:
    """`directory` keeps the files for later campaigns with the same program."""

    stages: tuple[str, ...] = ()  # Those at which faults are aimed, in their order.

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
            expected_path.write_text(json.dumps({"digest": result["digest"], "records_hash": records_hash}))
            shutil.rmtree(directory / "reference")
        self._expected: dict[str, Any] = json.loads(expected_path.read_text())
        self.digest: str = self._expected["digest"]

    def _create_files(self) -> list[str]:
        """Returns the options with which one rank replays the whole input."""
        raise NotImplementedError

    def get_options(self) -> list[str]:
        """For a replay in a machine's directory."""
        raise NotImplementedError

    def install_input(self, machine: int, directory: Path, has_input: bool) -> None:
        """Does nothing if the machine's directory has its input already."""
        if not (directory / INPUT_NAME).exists():
            source = self._directory / f"machine-{machine}"
            shutil.copytree(source, directory / INPUT_NAME) if has_input else (directory / INPUT_NAME).mkdir()

    def check_derived_files(self, directories: list[Path], has_erased_disk: bool) -> list[str]:
        """Returns the violations in the other files of the machines that had ranks at the end, and still exist."""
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


class NightInput(ReplayInput):
    """Compressed CSV files, each on two hosts. The job also verifies, exports and writes the closing books."""

    stages = ("start", "survey", "parse", "match", "summarize", "check order", "pack", "steps", "verify",
              "export plan", "export", "closing")
    FILE_COUNT = 24

    def __init__(self, program: str, root: Path, step_count: int, rank_count: int, host_count: int) -> None:
        self._step_count = step_count
        super().__init__(program, root / f"night-{step_count}-{rank_count}-{host_count}", rank_count, host_count)
        self._export_rows = sum_csv_rows(list((self._directory / "export").glob("part-*")))

    def _list_file_options(self) -> list[str]:
        return ["--trades", *(f"{INPUT_NAME}/part-{index:05}.csv.zst" for index in range(self.FILE_COUNT)),
                "--closing", "closing.csv", "--export", "export", "--export-format", "csv"]

    def _create_files(self) -> list[str]:
        generator = [Path(self._program).with_name("generate_trades"), "--files", self.FILE_COUNT, "--rows-per-file",
                     50_000, "--uneven", "--directory"]
        run_command(*generator, self._directory / INPUT_NAME)
        for machine in range(self.host_count):
            run_command(*generator, self._directory / f"machine-{machine}", "--nodes", self.host_count, "--node-rank",
                        machine)
        return self._list_file_options()

    def get_options(self) -> list[str]:
        return [*self._list_file_options(), *FEE_OPTIONS, "--steps", str(self._step_count), "--verify"]

    def check_derived_files(self, directories: list[Path], has_erased_disk: bool) -> list[str]:
        expected_books = (self._directory / "closing.csv").read_bytes()
        violations = [f"{path} is missing or wrong" for path in (directory / "closing.csv" for directory in directories)
                      if not path.exists() or path.read_bytes() != expected_books]
        markers = [directory / "export/_export.json" for directory in directories]
        if not all(marker.exists() for marker in markers) or len({marker.read_bytes() for marker in markers}) != 1:
            return [*violations, "the export's markers are missing or differ"]
        # The export has one copy.
        paths = [path for directory in directories for path in (directory / "export").glob("part-*")]
        if not has_erased_disk and sum_csv_rows(paths) != self._export_rows:
            violations.append("the exported rows are wrong, missing or repeated")
        return violations
