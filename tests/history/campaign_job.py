"""A replay on machines in network namespaces, each with its own files, and the check of its result."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Optional

from campaign_exits import EVENT_PREFIX, RENDEZVOUS_MACHINES, LauncherRun, check_exits
from campaign_input import INPUT_NAME, ReplayInput
from campaign_stages import StageReader
from cluster import Network, make_rendezvous_options
from job import Job, wait_until

DISK_NAMES = ("output", "export", "state", INPUT_NAME)
SHARED_NAMES = ("output", "export", "closing.csv")
# The job restarts a rank that crashes, so only the log shows it. No injected fault causes these.
CRASH_PATTERN = re.compile(r"SIG(ABRT|SEGV|BUS|FPE|ILL)|[Aa]ssertion|terminate called")
REPAIR_TIMEOUT_S = 100
# The stages that report no progress, and the file that precedes each.
STAGE_FILES = {"export marker": "closing.csv", "export check": "export/_export.json"}
ERASED_NAME = "erased"  # In a machine's directory: its disk at the latest erasure, where the job cannot find it.


def count_voters(status: dict[str, Any]) -> int:
    return len(status["hosts"]) + sum(spare["is_voter"] for spare in status["spares"])


def corrupt_files(directory: Path, generator: random.Random, pattern: str = "*") -> None:
    """Inverts a byte of most files, and truncates the others."""
    for path in sorted(path for path in directory.glob(pattern) if path.is_file() and path.stat().st_size > 0):
        with path.open("r+b") as file:
            file.seek(offset := generator.randrange(path.stat().st_size))
            if generator.random() < 0.8:
                os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 0xFF]), offset)
            else:
                file.truncate()


class CampaignJob:
    """The machine with the index `host_count` is one that joins. With `is_shared`, all have the same SHARED_NAMES."""

    def __init__(self, program: str, replay_input: ReplayInput, network: Network, directory: Path,
                 is_shared: bool) -> None:
        self.machines = list(range(replay_input.host_count))
        self.rank_count = replay_input.rank_count  # Of the launchers that start from now on.
        self.slow_machine: Optional[int] = None  # It has a lower priority.
        self.network = network
        self.launchers: dict[int, Job] = {}  # Each machine's latest.
        self.events: list[str] = []
        self.stage = ""  # As of the latest has_reached_stage.
        self._program = program
        self._input = replay_input
        self._directory = directory
        self._is_shared = is_shared
        self._start_time = time.monotonic()
        self._key_options = ["--key-file", str(directory / "job.key")]
        self._losses: dict[int, int] = {}  # By machine: the recovery count at its latest loss.
        self._erasure_times: dict[int, float] = {}  # Of the disks that were erased since their latest loss.
        self._runs: list[LauncherRun] = []  # Of all launchers, in the order of their starts.
        self._has_stop_request = False
        self._earlier_violations: list[str] = []  # Of the launchers before the latest resume.
        self._stage_readers: dict[int, StageReader] = {}  # Of each machine's latest launcher.
        subprocess.run([program, "keygen", directory / "job.key"], check=True, capture_output=True)

    def __enter__(self) -> "CampaignJob":
        return self

    def __exit__(self, *_: object) -> None:
        for launcher in self.launchers.values():
            launcher.kill()

    def get_directory(self, machine: int) -> Path:
        return self._directory / f"machine-{machine}"

    def record_event(self, text: str) -> None:
        """Each machine's log gets it too, between the launcher's lines."""
        self.events.append(f"{time.monotonic() - self._start_time:.2f} {text}")
        for launcher in self.launchers.values():
            with launcher.error_path.open("a") as log:
                log.write(f"{EVENT_PREFIX}{self.events[-1]}\n")

    def start_machine(self, machine: int, has_input: bool = True) -> None:
        if machine in self.launchers and self.launchers[machine].is_running():
            return
        if machine in self.launchers:
            self.launchers[machine].kill()  # It ends the thread that records the exit time.
        directory = self.get_directory(machine)
        directory.mkdir(exist_ok=True)
        for name in SHARED_NAMES if self._is_shared else ():
            target = self._directory / "shared" / name
            (target.parent if target.suffix else target).mkdir(parents=True, exist_ok=True)
            if not (directory / name).is_symlink():
                (directory / name).symlink_to(target)
        is_added = machine == self._input.host_count
        self._input.install_input(machine, directory, has_input and not is_added)
        self.record_event(f"start {machine}")
        self.launchers[machine] = Job(
            [*self.network.get_command_prefix(machine), "nice", "-n", "5" if machine == self.slow_machine else "0",
             "env", "-C", str(directory), "RANKSCAN_LOG_RECOVERIES=1", self._program, "replay", "-n",
             str(self.rank_count), "--nodes", str(self._input.host_count),
             *(["--join"] if is_added else ["--node-rank", str(machine)]),
             *make_rendezvous_options(*RENDEZVOUS_MACHINES), *self._key_options,
             "--state-directory", "state", "--output", "output", "--resume", "--json", "--cores", "1", "--no-pin",
             "--log-format", "text", *self._input.get_options()], directory)
        has_other_disk = (directory / ERASED_NAME).exists()
        self._runs.append(LauncherRun(machine, self.launchers[machine], has_other_disk=has_other_disk))
        self.launchers[machine].watch_exit(self._runs[-1].record_exit)
        self._stage_readers[machine] = StageReader(self.launchers[machine])

    def resume_job(self) -> None:
        """All launchers must have exited."""
        self._earlier_violations += check_exits(self._runs, self._has_stop_request)
        self._runs.clear()
        self._has_stop_request = False
        for machine in self.machines:
            self.start_machine(machine)

    def _get_run(self, machine: int) -> LauncherRun:
        return next(run for run in reversed(self._runs) if run.machine == machine)

    def add_machine(self) -> None:
        """Does nothing if the job has had one added."""
        if self._input.host_count not in self.machines:
            self.start_machine(self._input.host_count)
            self.machines.append(self._input.host_count)

    def record_loss(self, machine: int) -> None:
        """Precedes the end of the machine's launcher, or its absence."""
        self._losses.pop(machine, None)  # The latest loss is the last entry.
        self._losses[machine] = self._count_recoveries()
        self._erasure_times.pop(machine, None)

    def kill_machine(self, machine: int) -> None:
        self._get_run(machine).was_killed = True
        self.launchers[machine].kill()

    def signal_launcher(self, machine: int, number: signal.Signals) -> None:
        run = self._get_run(machine)
        run.was_killed |= number == signal.SIGKILL
        run.was_terminated |= number == signal.SIGTERM
        run.job.get_process().send_signal(number)

    def request_stop(self, machine: int) -> None:
        self._has_stop_request = True
        self._run_request(machine, "stop")

    def heal_links(self, machines: list[int]) -> None:
        """`machines` have been cut off."""
        self.network.heal_links()
        for machine in machines:
            self._get_run(machine).heal_time = time.monotonic()

    def erase_disk(self, machine: int) -> None:
        self._erasure_times[machine] = time.monotonic()
        directory = self.get_directory(machine)
        shutil.rmtree(directory / ERASED_NAME, ignore_errors=True)
        (directory / ERASED_NAME).mkdir()
        for name in ("closing.csv", *DISK_NAMES):
            if (directory / name).exists():
                (directory / name).rename(directory / ERASED_NAME / name)

    def _get_final_directory(self, machine: int) -> Path:
        """Returns where the files are that the machine's latest launcher with ranks has left."""
        run = self._get_run(machine)
        is_erased = machine in self._erasure_times and (run.start_time < self._erasure_times[machine]
                                                        or run.get_status() != 0)
        return self.get_directory(machine) / (ERASED_NAME if is_erased else "")

    def get_exit_statuses(self) -> list[Optional[int]]:
        return [self.launchers[machine].wait_for_exit(0) for machine in self.machines]

    def wait_for_exits(self, machines: list[int], timeout_s: float) -> None:
        wait_until(lambda: not any(self.launchers[machine].is_running() for machine in machines), timeout_s)

    def has_ended(self) -> bool:
        return any(status in (0, 1) for status in self.get_exit_statuses())

    def has_commit_record(self) -> bool:
        return any(self._directory.glob("machine-*/output/commit-*"))

    def has_any_launcher(self) -> bool:
        return any(launcher.is_running() for launcher in self.launchers.values())

    def has_reached_stage(self, stage: str) -> bool:
        stages = self._input.stages
        entered = {name for reader in self._stage_readers.values() for name in reader.list_entered_stages()}
        entered |= {name for name, path in STAGE_FILES.items() if any(self._directory.glob(f"machine-*/{path}"))}
        self.stage = next((name for name in reversed(stages) if name in entered), "")
        return self.stage in stages and stages.index(self.stage) >= stages.index(stage)

    def count_takeovers(self) -> int:
        return sum(launcher.read_standard_error().count("takeover: ") for launcher in self.launchers.values())

    def has_result(self) -> bool:
        return any(launcher.output_path.stat().st_size > 0 for launcher in self.launchers.values())

    def has_closing_file(self) -> bool:
        return any(self._directory.glob("machine-*/closing.csv"))

    def read_progress(self) -> tuple[str, float]:
        """Returns the stage and its completed fraction."""
        if status := self._read_status(self.machines):
            return status["stage"] or "", status["completed_step_count"] / max(status["step_count"], 1)
        return "", 0

    def do_all_machines_vote(self) -> bool:
        """Asks each machine, because one that was cut off may not know yet that it has lost its vote."""
        return all((status := self._read_status([machine])) and status["is_voter"]
                   and status["state"] in ("running", "spare") and count_voters(status) == len(self.machines)
                   for machine in self.machines)

    def _read_status(self, machines: list[int]) -> Optional[dict[str, Any]]:
        """Returns the first answer."""
        for machine in (machine for machine in machines if self.launchers[machine].is_running()):
            result = self._run_request(machine, "status", "--json", "--timeout", "300ms")
            if result.returncode == 0:
                return dict(json.loads(result.stdout))
        return None

    def _run_request(self, machine: int, *arguments: str) -> "subprocess.CompletedProcess[bytes]":
        return subprocess.run([*self.network.get_command_prefix(machine), self._program, *arguments,
                               *make_rendezvous_options(machine), *self._key_options], capture_output=True, check=False)

    def _count_recoveries(self) -> int:
        return sum(len(re.findall(r"recovery \d+ on host", launcher.error_path.read_text(errors="replace")))
                   for launcher in self.launchers.values())

    def _read_result(self, machine: int) -> Optional[dict[str, Any]]:
        text = self.launchers[machine].output_path.read_text()
        result: Optional[dict[str, Any]] = json.loads(text[text.rfind("\n{") + 1:]) if text else None
        return result

    def _find_crashes(self) -> list[str]:
        return [f"a process of machine {machine} has crashed: {line}" for machine, launcher in self.launchers.items()
                for line in launcher.error_path.read_text(errors="replace").splitlines() if CRASH_PATTERN.search(line)]

    def _check_shared_directory(self) -> list[str]:
        directory = self._directory / "shared"
        error = self._input.check_records([directory / "output"])
        return [*self._input.check_local_records([directory / "output"], 1),
                *self._input.check_export([directory], []), *([f"the shared records: {error}"] if error else [])]

    def check_repair(self, generator: random.Random) -> list[str]:
        """Resumes the finished job after check_result has damaged it, and checks everything again."""
        self.network.heal_links()
        for launcher in self.launchers.values():
            launcher.kill()
        self.machines = list(range(self._input.host_count))
        self._losses.clear()
        self.record_event("repair")
        for pattern in ("export/part-*", *(["output/part-*"] if self._is_shared else ["output/events/*"])):
            corrupt_files(self.get_directory(generator.choice(self.machines)), generator, pattern)
        self.resume_job()
        self.wait_for_exits(self.machines, REPAIR_TIMEOUT_S)
        statuses = self.get_exit_statuses()
        violations = self.check_result(generator) if set(statuses) == {0} else [f"the statuses are {statuses}"]
        return [f"after the repair: {violation}" for violation in violations]

    def check_result(self, generator: random.Random) -> list[str]:
        """Returns the violations. The output must survive the loss of one directory after the job's last call.

        That is the directory of a machine that was erased without any later recovery, or else one that this function
        omits and then corrupts. Before that loss, all records must have had two copies, and the export all its files.
        A drained machine's disk is never used, nor that of a machine whose loss a recovery has followed.
        """
        statuses = self.get_exit_statuses()
        violations = [] if 0 in statuses else ["no status 0"]
        violations += self._earlier_violations + check_exits(self._runs, self._has_stop_request)
        violations += self._find_crashes()
        if 0 not in statuses:
            return violations
        results = {machine: result for machine in self.machines
                   if statuses[machine] == 0 and (result := self._read_result(machine))}
        violations += [f"wrong digest on machine {machine}" for machine, result in results.items()
                       if result["digest"] != self._input.digest]
        if self._input.stages and not any(result["verified"] for result in results.values()):
            violations.append("no result is verified")
        successful_machines = [machine for machine in self.machines if statuses[machine] == 0]
        violations += self._input.check_closing_files(list(map(self._get_final_directory, successful_machines)))
        if self._is_shared:
            return violations + self._check_shared_directory()
        # A host that has lost its ranks prints the result of an earlier attempt.
        last_attempt = max((result["recovery_count"] for result in results.values()), default=0)
        results = {machine: result for machine, result in results.items()
                   if result["recovery_count"] == last_attempt}
        recovery_count = self._count_recoveries()
        # A machine that was lost without having ranks causes no recovery either.
        silent_count = max((result["host_count"] for result in results.values()), default=0) - len(results)
        late_losses = [machine for machine, count in reversed(self._losses.items()) if count == recovery_count
                       and statuses[machine] != 143 and machine not in results][:max(silent_count, 0)]
        machines = sorted({*results, *late_losses})
        final_directories = list(map(self._get_final_directory, machines))
        violations += self._input.check_closing_files(final_directories)
        violations += self._input.check_export(final_directories, [
            self._get_final_directory(machine) for machine in successful_machines if machine not in machines])
        directories = [directory / "output" for directory in final_directories]
        if not directories:
            return [*violations, "no machine has a result"]
        violations += self._input.check_local_records(directories, 2)
        omitted = generator.choice([path for path in directories if path.parent.name == ERASED_NAME] or directories)
        self.record_event(f"omit {omitted.relative_to(self._directory)}")
        corrupt_files(omitted, generator)
        others = [directory for directory in directories if directory != omitted]
        return violations + [f"the records of {[path.parent.name for path in selection]} are wrong or missing: {error}"
                             for selection in (others, [omitted, *others])
                             if (error := self._input.check_records(selection))]
