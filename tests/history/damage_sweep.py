#!/usr/bin/env python3
"""Damages each kind of file that a finished or killed night has stored, or rearranges its directories, and resumes it.

The trade files stay intact, so all hosts must finish with the right books, records and export. A file that the user may
not read can be another run's, so a host may name it and fail instead; the resume after a chmod must then succeed. It
prints one JSON object for each job, and keeps the directory of a job with a violation.
"""

import argparse
import concurrent.futures
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

from campaign_input import NightInput
from cluster import create_network, run_or_skip
from disk_fault_job import EXIT_TIMEOUT_S, HOST_COUNT, MACHINES, DiskFault, DiskFaultJob, TinyAmendedInput
from disk_fault_sweep import RANK_COUNT, STEP_COUNT, UNREACHED_INDEX
from job import Process, read_process_file, wait_until

# All hosts are killed once the first reaches such an operation. "finished" is a night without a fault.
KILL_POINTS = {"conversion": r"create\t.*output/events/.*\.cells", "steps": r"create\t.*output/commit-",
               "export": r"create\t.*export/.*/published-"}
DAMAGES = ("flip", "truncate", "empty", "delete", "forbid")
CHANGES = ("fewer-hosts", "more-hosts", "copy-output", "copy-export", "merge-output", "swap-disks", "mix-attempts",
           "mix-events", "mix-host-counts", "mix-host-counts-first")
STORED_NAMES = ("output", "export")
ID_PATTERN = re.compile(r"[0-9a-f]{8,}|[0-9]+")
# Root then needs a file's permissions like any other user.
WITHOUT_OVERRIDE = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]


class Case(NamedTuple):
    end: str  # Of the first job: "finished", or a key of KILL_POINTS.
    kill_index: int
    action: str  # One of DAMAGES or CHANGES.
    file_kind: str = ""
    machines: tuple[int, ...] = ()  # Those with the damage.
    is_shared: bool = False  # All machines use the first one's directories.

    def describe_case(self) -> str:
        return f"{self.end} {self.action} {self.file_kind} {'shared' if self.is_shared else len(self.machines)}"


def damage_file(path: Path, damage: str) -> None:
    content = bytearray(path.read_bytes())
    if damage == "delete":
        path.unlink()
    elif damage == "forbid":
        path.chmod(0)
    elif damage != "flip":
        os.truncate(path, len(content) // 2 if damage == "truncate" else 0)
    elif content:
        content[len(content.rstrip(b"\0")) // 2] ^= 1  # Blocks are padded with zeros.
        path.write_bytes(content)


def copy_tree(source: Path, target: Path, keeps_target: bool = False) -> None:
    if not keeps_target:
        shutil.rmtree(target, ignore_errors=True)
    if source.exists():
        subprocess.run(["cp", "-aT", source, target], check=True)


def stop_process_tree(process: Process) -> list[Process]:
    """Returns the stopped processes, each after its descendants."""
    process.send_signal(signal.SIGSTOP)
    return [*(other for child in process.list_children() for other in stop_process_tree(child)), process]


def has_closed_files(process: Process) -> bool:
    """A zombie's other threads can still hold its sockets."""
    status = read_process_file(process.pid, "status")
    return not status or ("State:\tZ" in status and "Threads:\t1\n" in status)


class DamageJob(DiskFaultJob):
    _has_gathered_files = False
    _is_shared = False

    def run_first_job(self, case: Case) -> list[str]:
        """Returns the violations."""
        fault = DiskFault("blocked-disk", 0, case.kill_index)
        if case.end == "finished":
            return self.run_night(fault)
        log = self._directory / "operations"
        log.unlink(missing_ok=True)
        self._launchers = [self._start_launcher(machine, fault) for machine in self._machines]
        # Threads race, so a job can have fewer operations than the one that has given the index.
        wait_until(lambda: not self._launchers[0].is_running()
                   or (log.exists() and len(self.read_operations()) > case.kill_index), EXIT_TIMEOUT_S)
        processes = [process for launcher in self._launchers for process in stop_process_tree(launcher.get_process())]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for launcher in self._launchers:
            launcher.kill()
        has_ended = wait_until(lambda: all(map(has_closed_files, processes)), EXIT_TIMEOUT_S)
        return [] if has_ended else ["a killed process has not ended"]

    def list_files(self, machine: int) -> dict[Path, str]:
        """Returns the kind of each stored file."""
        disk = self._get_disk(machine)
        paths = [path for name in STORED_NAMES for path in (disk / name).rglob("*") if path.is_file()]
        return {path: ID_PATTERN.sub("N", str(path.relative_to(disk))) for path in paths}

    def _start_new_job(self, host_count: int) -> None:
        """A job with other options does not continue the state of a killed one."""
        self._machines = MACHINES[:host_count]
        self._rank_count = self._night.rank_count * host_count // HOST_COUNT
        for machine in MACHINES:
            shutil.rmtree(self._get_disk(machine) / "state", ignore_errors=True)

    def _mix_attempts(self, case: Case) -> list[str]:
        """One machine gets its files from an attempt on empty disks."""
        machine = 0 if case.action == "mix-host-counts-first" else 1
        names = ("output/events",) if case.action == "mix-events" else STORED_NAMES
        other_directory = self._directory / "other-attempt"
        other_directory.mkdir()
        other_job = DamageJob(self._program, self._night, self._network, other_directory)
        other_job._start_new_job(2 if case.action.startswith("mix-host-counts") else HOST_COUNT)
        violations = other_job.run_night(None)
        for name in names:
            copy_tree(other_job._get_disk(machine) / name, self._get_disk(machine) / name)
        return violations

    def prepare_resume(self, case: Case) -> list[str]:
        """Runs the first job, and changes its files. Returns the violations."""
        disks = list(map(self._get_disk, MACHINES))
        self._start_new_job(2 if case.action == "more-hosts" else HOST_COUNT)
        self._is_shared = case.is_shared
        for name in STORED_NAMES if case.is_shared else ():
            (disks[0] / name).mkdir()
            for disk in disks[1:]:
                (disk / name).symlink_to(disks[0] / name)
        violations = self.run_first_job(case)
        for machine in case.machines:
            for path in [path for path, kind in self.list_files(machine).items() if kind == case.file_kind]:
                damage_file(path, case.action)
        if case.action == "forbid" and os.geteuid() == 0:
            self._wrapper = WITHOUT_OVERRIDE
        elif case.action in ("fewer-hosts", "more-hosts"):
            self._start_new_job(2 if case.action == "fewer-hosts" else HOST_COUNT)
        elif case.action.startswith(("copy-", "merge-")):
            name = case.action.partition("-")[2]
            copy_tree(disks[0] / name, disks[1] / name, keeps_target=case.action.startswith("merge-"))
        elif case.action == "swap-disks":
            for name in STORED_NAMES:
                for source, target in ((disks[0], self._directory), (disks[1], disks[0]), (self._directory, disks[1])):
                    copy_tree(source / name, target / name)
        elif case.action.startswith("mix-"):
            violations += self._mix_attempts(case)
        self._has_gathered_files = case.action in CHANGES
        return violations

    def resume_night(self, case: Case) -> list[str]:
        """Returns the violations."""
        violations = self.run_night(None)
        if case.action != "forbid" or not violations:
            return violations
        statuses = [launcher.wait_for_exit(0) for launcher in self._launchers]
        failures = [line for line, status in zip(self.read_last_lines(), statuses) if status != 0]
        is_confined = len(case.machines) == HOST_COUNT or case.is_shared or len(failures) == 1
        if not failures or not is_confined or not all("Permission denied" in line for line in failures):
            return violations
        for machine in MACHINES:
            for path in self.list_files(machine):
                path.chmod(0o644)
        return [f"after chmod: {violation}" for violation in self.run_night(None)]

    def _check_results(self, machines: list[int]) -> list[str]:
        """An export keeps the copies that its user has gathered, and its readers use only the listed files."""
        if self._is_shared:
            disk = self._get_disk(0)
            error = self._night.check_records([disk / "output"])
            return [*self._night.check_closing_files(list(map(self._get_disk, machines))), *([error] if error else []),
                    *self._night.check_export([disk], []), *self._night.check_local_records([disk / "output"], 1)]
        marker = self._get_disk(machines[0]) / "export/_export.json"
        if self._has_gathered_files and marker.exists():
            owners = {file["name"]: Path(file["directory"]) for file in json.loads(marker.read_text())["files"]}
            for machine in machines:
                for path in (self._get_disk(machine) / "export").glob("part-*"):
                    if owners.get(path.name, path.parent) != path.parent:
                        path.unlink()
        return super()._check_results(machines)


def run_case(program: Path, night: NightInput, root: Path, case: Case) -> dict[str, Any]:
    directory = Path(tempfile.mkdtemp(prefix=f"{case.end}-{case.action}-", dir=root))
    with create_network(HOST_COUNT) as network:
        job = DamageJob(program, night, network, directory)
        violations = [f"before the resume: {violation}" for violation in job.prepare_resume(case)]
        violations = violations or job.resume_night(case)
    report = {**case._asdict(), "violations": violations}
    if violations:
        return report | {"last_lines": job.read_last_lines(), "directory": str(directory)}
    shutil.rmtree(directory)
    return report


def run_trial(program: Path, night: NightInput, root: Path, case: Case) -> tuple[list[str], set[str]]:
    """Returns the first machine's file operations, and the kinds of the files that remain."""
    with tempfile.TemporaryDirectory(dir=root) as directory, create_network(HOST_COUNT) as network:
        job = DamageJob(program, night, network, Path(directory))
        if violations := job.run_first_job(case):
            raise RuntimeError(f"the night fails without a fault: {violations}")
        return job.read_operations(), {kind for machine in MACHINES for kind in job.list_files(machine).values()}


def list_cases(program: Path, night: NightInput, root: Path) -> list[Case]:
    operations = run_trial(program, night, root, Case("finished", UNREACHED_INDEX, ""))[0]
    ends = {"finished": UNREACHED_INDEX} | {
        name: next(index for index, operation in enumerate(operations) if re.search(pattern, operation))
        for name, pattern in KILL_POINTS.items()}
    cases = [Case(*end, change) for end in ends.items() for change in CHANGES]
    cases += [Case(*end, change, is_shared=True) for end in ends.items() for change in ("fewer-hosts", "more-hosts")]
    for end in ends.items():
        kinds = sorted(run_trial(program, night, root, Case(*end, ""))[1])
        cases += [Case(*end, damage, kind, *scope) for kind in kinds for damage in DAMAGES
                  for scope in (((1,), False), (MACHINES, False), ((0,), True))]
    return cases


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the input, which later sweeps reuse, and the jobs")
    parser.add_argument("--match", nargs="+", default=[""],
                        help="only the cases whose 'END ACTION FILE_KIND SCOPE' has one of these patterns; SCOPE is "
                             "the number of machines with the damage, or 'shared'")
    parser.add_argument("--parallel", type=int, default=4, help="the number of jobs that run at once")
    parser.add_argument("--binary-directory", type=Path, default=Path(__file__).parents[2] / "build/release/bin")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    program = arguments.binary_directory.resolve() / "rankscan"
    root = arguments.directory.resolve()
    night = TinyAmendedInput(str(program), root, STEP_COUNT, RANK_COUNT, HOST_COUNT)
    cases = [case for case in list_cases(program, night, root)
             if re.search("|".join(arguments.match), case.describe_case())]
    print(f"running {len(cases)} jobs", file=sys.stderr)
    passed_count = 0
    with concurrent.futures.ProcessPoolExecutor(arguments.parallel) as executor:
        futures = [executor.submit(run_case, program, night, root, case) for case in cases]
        for future in concurrent.futures.as_completed(futures):
            passed_count += not future.result()["violations"]
            print(json.dumps(future.result()), flush=True)
    print(f"{passed_count} of {len(cases)} jobs passed", file=sys.stderr)
    return 0 if cases and passed_count == len(cases) else 1


if __name__ == "__main__":
    sys.exit(run_or_skip(main))
