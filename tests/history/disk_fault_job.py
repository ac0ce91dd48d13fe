"""A night on three machines, of which one has a fault from its n-th file operation on, and the check of its result."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple, Optional

from campaign_input import AmendedInput, NightInput, VenueInput
from campaign_job import CRASH_PATTERN
from cluster import Network, make_rendezvous_options
from job import Job, wait_until

HOST_COUNT = 3
MACHINES = tuple(range(HOST_COUNT))
FAULTS = ("error", "failed-disk", "full-disk", "block", "blocked-disk", "kill")
TIMEOUT_OPTIONS = ["--io-timeout", "4s", "--start-timeout", "5s", "--recover-timeout", "30s"]
EXIT_TIMEOUT_S = 60
# No process outlives the injector, without which each of its file operations would fail.
PID_NAMESPACE_PREFIX = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]


class TinyAmendedInput(AmendedInput):
    NAME = "tiny-amended"
    FILE_COUNT = 3
    ROWS_PER_FILE = 1_500


class TinyVenueInput(VenueInput):
    NAME = "tiny-venues"
    EVENT_COUNT = 4_500
    FILE_NAMES = VenueInput.FILE_NAMES[:3]
    EXPORT_FORMAT = "parquet"

    def _list_file_options(self) -> list[str]:
        """The opening books are in the working directory, so that the fault can hit them."""
        return [Path(word).name if word.endswith("opening.csv") else word for word in super()._list_file_options()]

    def install_input(self, machine: int, directory: Path, has_input: bool) -> None:
        super().install_input(machine, directory, has_input)
        shutil.copy(self._directory / "opening.csv", directory)


class DiskFault(NamedTuple):
    kind: str
    machine: int
    operation_index: int


class DiskFaultJob:
    def __init__(self, program: Path, night: NightInput, network: Network, directory: Path) -> None:
        self._program = program
        self._night = night
        self._network = network
        self._directory = directory
        self._launchers: list[Job] = []
        self._machines: tuple[int, ...] = MACHINES  # Those of the next job: the first few.
        self._rank_count = night.rank_count
        self._wrapper: list[str] = []  # For all launchers.
        subprocess.run([program, "keygen", directory / "job.key"], check=True, capture_output=True)
        for machine in MACHINES:
            self._get_disk(machine).mkdir(parents=True)
            night.install_input(machine, self._get_disk(machine), True)
            shutil.copy(directory / "job.key", self._get_disk(machine))

    def _get_disk(self, machine: int) -> Path:
        """The launcher's log is beside it."""
        return self._directory / f"machine-{machine}/disk"

    def _start_launcher(self, machine: int, fault: Optional[DiskFault]) -> Job:
        disk = self._get_disk(machine)
        wrapper = ([*PID_NAMESPACE_PREFIX, self._program.with_name("inject_disk_fault"), fault.kind,
                    fault.operation_index, disk, self._directory / "operations"]
                   if fault and fault.machine == machine else [])
        command = [*self._network.get_command_prefix(machine), "env", "-C", disk, "RANKSCAN_LOG_RECOVERIES=1",
                   *wrapper, *self._wrapper, self._program, "replay", "-n", self._rank_count,
                   "--nodes", len(self._machines), "--node-rank", machine, *make_rendezvous_options(*self._machines),
                   "--key-file", "job.key", "--state-directory", "state", "--output", "output", "--resume", "--json",
                   "--cores", 1, "--no-pin", "--log-format", "text", *TIMEOUT_OPTIONS, *self._night.get_options()]
        return Job([str(word) for word in command], disk.parent)

    def read_operations(self) -> list[str]:
        """Returns those of the machine with the fault, up to the fault."""
        return (self._directory / "operations").read_text(errors="replace").splitlines()

    def read_last_lines(self) -> list[str]:
        return [launcher.read_standard_error().rstrip().rpartition("\n")[2] for launcher in self._launchers]

    def run_night(self, fault: Optional[DiskFault]) -> list[str]:
        """Returns the violations. Only the machine with the fault may fail, and the others must not need its disk."""
        self._launchers = [self._start_launcher(machine, fault) for machine in self._machines]
        wait_until(lambda: not any(launcher.is_running() for launcher in self._launchers), EXIT_TIMEOUT_S)
        statuses = [launcher.wait_for_exit(0) for launcher in self._launchers]
        for launcher in self._launchers:
            launcher.kill()
        violations = [f"a process has crashed: {line}" for launcher in self._launchers
                      for line in launcher.read_standard_error().splitlines() if CRASH_PATTERN.search(line)]
        # A killed launcher has the status 137.
        fault_statuses = (0, 1, 137) if fault and fault.kind == "kill" else (0, 1)
        if any(status not in (fault_statuses if fault and fault.machine == machine else (0,))
               for machine, status in enumerate(statuses)):
            return [*violations, f"the statuses are {statuses}"]
        return violations + self._check_results([machine for machine in self._machines if statuses[machine] == 0])

    def _check_results(self, machines: list[int]) -> list[str]:
        outputs = [self._launchers[machine].output_path.read_text() for machine in machines]
        results = [json.loads(text[text.rfind("\n{") + 1:]) for text in outputs if text]
        violations = ["a digest is wrong" for result in results if result["digest"] != self._night.digest]
        if not any(result["verified"] for result in results):
            violations.append("no result is verified")
        disks = list(map(self._get_disk, machines))
        violations += self._night.check_closing_files(disks)
        violations += self._night.check_export(disks, [])
        for disk in disks:
            check = subprocess.run([self._program, "records", "--check-directory", disk / "output"],
                                   capture_output=True, text=True, check=False)
            violations += [f"the runbook's check fails: {check.stderr}"] if check.returncode != 0 else []
        # Only the hosts that had ranks at the end count for the two copies.
        directories = [disk / "output" for disk, text in zip(disks, outputs) if text]
        violations += self._night.check_local_records(directories, 2)
        if error := self._night.check_records(directories):
            violations.append(f"the records are wrong or missing: {error}")
        return violations
