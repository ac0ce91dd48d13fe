"""The faults of the replay campaign. Each leaves a majority of the voters their state, and a copy of all input."""

import random
import shutil
import signal
import time
from typing import Callable

from campaign_exits import EXIT_TIMEOUT_S
from campaign_job import DISK_NAMES, CampaignJob
from job import Process, wait_until

FAULTS = ("kill-rank kill-agent kill-launcher reboot replace replace power-loss old-disk pause-host pause-rank "
          "pause-agent partition one-way drain stop-all kill-all").split()
# Only a job that converts its files can have these. Pauses near the detector's threshold cause false suspicions.
NIGHT_FAULTS = ("join join resize-all pause-series pause-series pause-series kill-leader kill-leader kill-leader "
                "kill-ranks kill-ranks pause-leader drop-tcp drop-tcp").split()
SERIES_DURATIONS_S = (0.2, 0.4, 0.5, 0.6, 0.8, 1.2)
FINAL_FAULTS = ("destroy destroy destroy-silently crash drain kill-rank kill-agent pause-host partition reboot "
                "replace").split()
# Each of these is allowed at any moment after the job's start, and ends at an event, so no verdict depends on timing.
# They are the rows of the runbook's table that are neither about disks nor about the input.
SINGLE_FAULTS = ("destroy", "kill-leader", "destroy-silently", "kill-agent", "kill-rank", "kill-launcher", "pause-host",
                 "pause-rank", "cut-off", "drain", "reboot", "stop", "kill-all")
# The manual promises nothing if a majority loses its state, and no release while a host has not rejoined the job.
FAULTS_THAT_NEED_ALL_VOTERS = ("replace", "old-disk", "destroy", "destroy-silently", "drain", "stop-all", "resize-all")
DURATIONS_S = (0.2, 1.5, 2, 2.3, 3, 5)
MAX_SHORT_ABSENCE_S = 3  # The others wait 5 s for a host with ranks that has not received the outcome.
END_TIMEOUT_S = 70
MACHINE_WITHOUT_INPUT = 1  # After its replacement.


class FaultDriver:
    def __init__(self, job: CampaignJob, generator: random.Random, has_later_stages: bool) -> None:
        self._has_later_stages = has_later_stages
        self._has_injected_fault = False
        self._job = job
        self._random = generator

    def is_job_ending(self) -> bool:
        return self._job.has_ended() or (not self._has_later_stages and self._job.has_result())

    def inject_fault(self, stage: str = "") -> None:
        """If `stage` is given, it first waits for that one or a later one."""
        job = self._job
        fault = self._random.choice(FAULTS + NIGHT_FAULTS * bool(stage))
        self._wait_for_voters(fault)
        if stage:
            wait_until(lambda: job.has_reached_stage(stage) or self.is_job_ending(), END_TIMEOUT_S)
        if self.is_job_ending():
            return
        machine = self._random.choice([0, *job.machines] if stage else job.machines)  # Host 0 assigns the tasks.
        duration_s = self._random.choice(DURATIONS_S)
        self._wait_for_voters(fault)
        job.record_event(f"{fault} {machine} {duration_s}" + (f" in {job.stage}" if stage else ""))
        if fault.endswith("-all"):
            self._restart_job(fault)
        elif fault == "join":
            job.add_machine()
        elif fault == "pause-series":
            self._pause_machines()
        elif not self._disturb_machine(fault, machine, duration_s):
            self._restart_machine(fault, machine, duration_s)
        self._has_injected_fault = True
        time.sleep(0 if stage else self._random.uniform(0, 1.5))
        for other, exit_status in enumerate(job.get_exit_statuses()):
            if exit_status == 143 and not self.is_job_ending():
                job.start_machine(other)

    def inject_final_fault(self) -> None:
        """Hits the last checkpoint, the commit, the work after it, or the agreement on the outcome."""
        job = self._job
        fault = self._random.choice(FINAL_FAULTS)
        self._wait_for_voters(fault)
        triggers: dict[str, Callable[[], bool]] = {
            "last steps": lambda: (progress := job.read_progress())[0] == "steps" and progress[1] > 0.9,
            "commit": job.has_commit_record, "closing": lambda: job.has_closing_file() or job.has_result()}
        trigger = self._random.choice(sorted(triggers))
        wait_until(lambda: triggers[trigger]() or (trigger == "last steps" and job.has_commit_record())
                   or job.has_ended(), END_TIMEOUT_S)
        time.sleep(self._random.choice([0, self._random.uniform(0, 0.02), self._random.uniform(0, 0.3)]))
        machine, duration_s = self._random.choice(job.machines), self._random.choice(DURATIONS_S)
        if job.has_ended() or not all(launcher.is_running() for launcher in job.launchers.values()):
            return
        job.record_event(f"at {trigger}: {fault} {machine} {duration_s}")
        self._inject_last_fault(fault, machine, duration_s)

    def inject_single_fault(self, fault: str, stage: str) -> None:
        """The only fault of a job. It follows the start of `stage`, or of a later one."""
        job = self._job
        wait_until(lambda: job.has_reached_stage(stage) or job.has_ended(), END_TIMEOUT_S)
        machine = self._random.choice(job.machines)
        job.record_event(f"{fault} {machine} in {job.stage}")
        if fault in ("stop", "kill-all"):
            self._restart_job(fault)
        elif fault == "cut-off":
            self._cut_off_machines([machine])
            self._wait_for_takeover(machine)
            job.heal_links([machine])
        elif fault == "pause-host":
            for process in self._list_processes(machine, "host"):
                job.launchers[machine].signal_process(process, signal.SIGSTOP)
            self._wait_for_takeover(machine)
            job.launchers[machine].continue_processes()
        elif fault == "pause-rank":  # Its agent must kill it.
            for process in self._list_processes(machine, "rank"):
                process.send_signal(signal.SIGSTOP)
        else:
            self._inject_last_fault(fault, machine, 0)

    def _wait_for_takeover(self, machine: int) -> None:
        """The job can end without one if the machine's ranks have made their last call."""
        self._job.record_loss(machine)
        wait_until(lambda: self._job.count_takeovers() > 0 or self._job.has_ended(), END_TIMEOUT_S)

    def _inject_last_fault(self, fault: str, machine: int, duration_s: float) -> None:
        if fault in ("reboot", "replace"):
            self._restart_machine(fault, machine, duration_s)
        elif not self._disturb_machine(fault, machine, duration_s):
            self._end_launcher(fault, machine)
            if fault.startswith("destroy"):
                self._job.erase_disk(machine)

    def _wait_for_voters(self, fault: str) -> None:
        if self._has_injected_fault and fault in FAULTS_THAT_NEED_ALL_VOTERS:
            wait_until(lambda: self._job.do_all_machines_vote() or self._job.has_ended(), 10)

    def _list_processes(self, machine: int, role: str) -> list[Process]:
        launcher = self._job.launchers[machine]
        if role == "host":
            return [launcher.get_process(), *launcher.list_agents(), *launcher.list_ranks()]
        if role == "agent":
            return launcher.list_agents()
        ranks = launcher.list_ranks()  # The oldest is usually the host's leader.
        return {"leader": ranks[:1], "ranks": ranks[:1 + len(ranks) // 2], "rank": ranks[-1:]}[role]

    def _cut_off_machines(self, machines: list[int], is_one_way: bool = False) -> None:
        others = [machine for machine in self._job.machines if machine not in machines]
        self._job.network.block_links(machines, others)
        if not is_one_way:
            self._job.network.block_links(others, machines)

    def _record_absence(self, machines: list[int], duration_s: float) -> None:
        """If the job ends meanwhile, such a machine has its part of the output, but may never print a result."""
        for machine in machines if duration_s > MAX_SHORT_ABSENCE_S else []:
            self._job.record_loss(machine)

    def _disturb_machine(self, fault: str, machine: int, duration_s: float) -> bool:
        """Returns False if `fault` ends a launcher."""
        verb, _, role = fault.partition("-")
        if fault in ("kill-rank", "kill-agent", "kill-leader", "kill-ranks"):
            for process in self._list_processes(machine, role):
                process.send_signal(signal.SIGKILL)
        elif verb == "pause":
            processes = self._list_processes(machine, role)
            self._record_absence([machine], duration_s)
            for number, delay_s in ((signal.SIGSTOP, duration_s), (signal.SIGCONT, 0)):
                for process in processes:
                    process.send_signal(number)
                time.sleep(delay_s)
        elif fault in ("partition", "one-way"):
            machines = self._random.sample(self._job.machines, self._random.randint(1, len(self._job.machines) // 2))
            self._job.record_event(f"cut off {machines}")
            self._record_absence(machines, duration_s)
            self._cut_off_machines(machines, fault == "one-way")
            time.sleep(duration_s)
            self._job.heal_links(machines)
        elif fault == "drop-tcp":
            self._job.network.drop_tcp_packets(machine, duration_s)
        else:
            return False
        return True

    def _pause_machines(self) -> None:
        for _ in range(self._random.randint(2, 6)):
            machine, duration_s = self._random.choice(self._job.machines), self._random.choice(SERIES_DURATIONS_S)
            if not self.is_job_ending():
                self._job.record_event(f"pause-host {machine} {duration_s}")
                self._disturb_machine("pause-host", machine, duration_s)
                time.sleep(self._random.uniform(0, 0.3))

    def _end_launcher(self, fault: str, machine: int) -> None:
        job = self._job
        job.record_loss(machine)
        if fault in ("drain", "kill-launcher"):
            job.signal_launcher(machine, signal.SIGTERM if fault == "drain" else signal.SIGKILL)
            job.wait_for_exits([machine], EXIT_TIMEOUT_S)
            return
        if fault in ("power-loss", "destroy-silently"):
            self._cut_off_machines([machine])
        job.kill_machine(machine)

    def _restart_machine(self, fault: str, machine: int, duration_s: float) -> None:
        job = self._job
        directory = job.get_directory(machine)
        backup = directory / "backup"
        if fault == "old-disk":
            self._copy_disk(machine)
            time.sleep(1)
        self._end_launcher(fault, machine)
        time.sleep(duration_s)
        job.network.heal_links()
        if not job.has_any_launcher():  # A launcher would now be the first of a resume.
            return
        if fault in ("replace", "old-disk"):
            job.erase_disk(machine)
        for path in list(backup.iterdir()) if fault == "old-disk" else []:
            path.rename(directory / path.name)
        job.start_machine(machine, has_input=fault != "replace" or machine != MACHINE_WITHOUT_INPUT)
        time.sleep(0 if fault == "kill-launcher" else 0.7)

    def _copy_disk(self, machine: int) -> None:
        directory = self._job.get_directory(machine)
        (directory / "backup").mkdir(exist_ok=True)
        for name in (name for name in DISK_NAMES if not (directory / name).is_symlink()):
            try:
                shutil.copytree(directory / name, directory / "backup" / name, dirs_exist_ok=True)
            except OSError:
                continue  # The job creates and deletes files meanwhile.

    def _restart_job(self, fault: str) -> None:
        job = self._job
        if fault == "stop":
            job.request_stop(self._random.choice(job.machines))
        for machine in job.machines if fault != "stop" else []:
            job.kill_machine(machine) if fault == "kill-all" else job.signal_launcher(machine, signal.SIGTERM)
        job.wait_for_exits(job.machines, EXIT_TIMEOUT_S)
        if fault == "resize-all":
            job.rank_count = self._random.randint(len(job.machines), 2 * job.rank_count)
            job.record_event(f"{job.rank_count} ranks")
        if set(job.get_exit_statuses()) != {0} and not job.has_any_launcher():
            job.resume_job()
            time.sleep(1)
