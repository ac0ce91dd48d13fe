"""A job of real processes on this machine, and signals to its agents and ranks."""

import contextlib
import dataclasses
import errno
import os
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Callable, Optional

POLL_INTERVAL_S = 0.002


def wait_until(condition: Callable[[], bool], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_S)
    return True


def read_process_file(pid: int, name: str) -> str:
    """Returns an empty string if the process has exited."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return ""


@dataclasses.dataclass(frozen=True)
class Process:
    pid: int
    parent_pid: int

    def get_state(self) -> str:
        """Returns the state letter of proc(5), or "X" if this process no longer exists."""
        fields = read_process_file(self.pid, "stat").rpartition(")")[2].split()
        return fields[0] if fields and int(fields[1]) == self.parent_pid else "X"

    def list_children(self) -> list["Process"]:
        return [Process(int(pid), self.pid) for pid in read_process_file(self.pid, f"task/{self.pid}/children").split()]

    def send_signal(self, number: signal.Signals) -> bool:
        """Returns False if the process has exited. The descriptor and the parent's identity guard against pid reuse."""
        try:
            with open(os.pidfd_open(self.pid), "rb", buffering=0) as descriptor:
                if self.get_state() not in "XZ":
                    signal.pidfd_send_signal(descriptor.fileno(), number)
                    return True
        except OSError as error:
            # If a thread has reused the pid, pidfd_open gives EINVAL or ENOENT, depending on the kernel.
            if error.errno not in (errno.ESRCH, errno.EINVAL, errno.ENOENT):
                raise
        return False


class Job:
    """Runs a `rankscan` command, with its standard output and error in files of `directory`."""

    def __init__(self, command: list[str], directory: Path) -> None:
        self.output_path = directory / "stdout"
        self.error_path = directory / "stderr"
        self._watcher: Optional[threading.Thread] = None
        self._stopped_processes: list[Process] = []
        with self.output_path.open("w") as output, self.error_path.open("a") as error:
            self._error_offset = error.tell()
            self._launcher = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=error)

    def __enter__(self) -> "Job":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    def is_running(self) -> bool:
        return self._launcher.poll() is None

    def read_standard_error(self) -> str:
        """Omits what earlier launchers have written to `error_path`."""
        return self.error_path.read_bytes()[self._error_offset:].decode(errors="replace")

    def wait_for_exit(self, timeout_s: float, continues_processes: bool = False) -> Optional[int]:
        def has_exited() -> bool:
            if continues_processes:
                self.continue_processes()
            return not self.is_running()

        wait_until(has_exited, timeout_s)
        return self._launcher.poll()

    def watch_exit(self, on_exit: Callable[[int], None]) -> None:
        """Calls `on_exit` with the exit status in another thread, which has ended when kill() returns."""
        self._watcher = threading.Thread(target=lambda: on_exit(self._launcher.wait()))
        self._watcher.start()

    def join_watcher(self) -> None:
        """Does nothing while the launcher runs."""
        if self._watcher and not self.is_running():
            self._watcher.join()

    def terminate(self) -> None:
        self._launcher.terminate()

    def get_process(self) -> Process:
        return Process(self._launcher.pid, os.getpid())

    def list_agents(self) -> list[Process]:
        children = self.get_process().list_children() if self.is_running() else []
        return [child for child in children if read_process_file(child.pid, "comm") == "rankscan-agent\n"]

    def list_ranks(self) -> list[Process]:
        return [child for agent in self.list_agents() for child in agent.list_children()
                if "RANKSCAN_RANK=" in read_process_file(child.pid, "environ")]

    def signal_process(self, process: Process, number: signal.Signals) -> bool:
        """Returns False if the process has exited."""
        if number == signal.SIGSTOP:
            self._stopped_processes.append(process)
        return process.send_signal(number)

    def continue_processes(self) -> None:
        """The state shows a leader that has stopped itself, but not a process whose SIGSTOP is still pending."""
        while self._stopped_processes:
            self._stopped_processes.pop().send_signal(signal.SIGCONT)
        for agent in self.list_agents():
            for process in [agent, *agent.list_children()]:
                if process.get_state() == "T":
                    process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        """Kills all processes of the job, without letting any of them react."""
        self._launcher.send_signal(signal.SIGSTOP)
        for agent in self.list_agents():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(agent.pid, signal.SIGKILL)
        self._launcher.kill()
        self._launcher.wait()
        self.join_watcher()
