"""The inputs of the replay campaign, each with the result of a verified replay on one rank."""

import hashlib
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any, Optional

FEE_OPTIONS = ["--fee-bps", "2.5"]


def run_command(*command: object, directory: Optional[Path] = None) -> bytes:
    return subprocess.run([str(word) for word in command], check=True, capture_output=True, cwd=directory).stdout


class ReplayInput:
    """`directory` keeps the files for later campaigns with the same program."""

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

    def install_input(self, machine: int, directory: Path, has_input: bool) -> list[str]:
        """Returns the replay's options on that machine."""
        raise NotImplementedError

    def check_derived_files(self, directories: list[Path], is_export_complete: bool) -> list[str]:
        """Returns the violations in the machines' files other than the output."""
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
        run_command(self._program, "convert", *self._generator_options, "--steps", self._step_count,
                    self._directory / "shards", "--ranks", self.rank_count, "--nodes", self.host_count)
        return self._generator_options

    def install_input(self, machine: int, directory: Path, has_input: bool) -> list[str]:
        shards = self._directory / "shards" / f"host-{machine}"
        if not has_input:
            (directory / "shards").mkdir(exist_ok=True)
            shards = Path(shutil.copy(shards / "manifest", directory / "shards")).parent
        return ["--trades", str(shards), *FEE_OPTIONS]
