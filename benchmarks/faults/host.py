"""One host's launcher on this machine, and the faults that can hit it."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
from pathlib import Path

from whole_night import remove_results

BOOT_S = 1.0
PAUSE_S = 0.2
THROTTLE_PERIOD_S = 0.2
THROTTLE_SHARE = 0.1


def list_children(process_id: int) -> list[int]:
    try:
        return [int(child) for task in Path(f"/proc/{process_id}/task").iterdir()
                for child in (task / "children").read_text().split()]
    except (FileNotFoundError, ProcessLookupError):
        return []


def list_tree(process_id: int) -> list[int]:
    return [process_id, *(descendant for child in list_children(process_id) for descendant in list_tree(child))]


def send_signal(process_ids: list[int], number: signal.Signals) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, number)


class Host:
    """A method that injects a fault returns when the fault is over, or when `job_ended` is set."""

    def __init__(self, command: list[str], directory: Path, log_path: Path, job_ended: threading.Event) -> None:
        self.directory = directory
        self.launcher: subprocess.Popen[bytes] | None = None
        self.lock = threading.Lock()  # Held during a fault.
        self._command = [*command, "--state-directory", "state"]
        self._log_path = log_path
        self._job_ended = job_ended
        log_path.unlink(missing_ok=True)
        self.erase_disk()

    def erase_disk(self) -> None:
        """The delivered trade files stay, as if they were delivered again."""
        remove_results(self.directory)
        for name in ("state", "tmp"):
            shutil.rmtree(self.directory / name, ignore_errors=True)
        (self.directory / "tmp").mkdir(parents=True)

    def start_launcher(self) -> None:
        with self._log_path.open("ab") as log, (self.directory / "result.json").open("wb") as result:
            self.launcher = subprocess.Popen(self._command, cwd=self.directory, stdout=result, stderr=log,
                                             env={**os.environ, "TMPDIR": str(self.directory / "tmp")})

    def is_running(self) -> bool:
        return self.launcher is not None and self.launcher.poll() is None

    def list_processes(self) -> list[int]:
        """The launcher, the agent, and then the ranks with their children."""
        return list_tree(self.launcher.pid) if self.launcher and self.is_running() else []

    def list_ranks(self) -> list[int]:
        return [rank for agent in self.list_processes()[1:2] for rank in list_children(agent)]

    def kill_host(self) -> None:
        send_signal(self.list_processes(), signal.SIGKILL)
        if self.launcher:
            self.launcher.wait()
        self.launcher = None

    def freeze_host(self) -> None:
        """As after a power loss, nothing answers and no port is closed."""
        send_signal(self.list_processes(), signal.SIGSTOP)
        self._job_ended.wait()
        self.kill_host()

    def pause_host(self, duration_s: float = PAUSE_S) -> None:
        processes = self.list_processes()
        send_signal(processes, signal.SIGSTOP)
        self._job_ended.wait(duration_s)
        send_signal(processes, signal.SIGCONT)

    def throttle_host(self) -> None:
        while not self._job_ended.wait(THROTTLE_SHARE * THROTTLE_PERIOD_S):
            self.pause_host((1 - THROTTLE_SHARE) * THROTTLE_PERIOD_S)

    def reboot_host(self) -> None:
        self.kill_host()
        if not self._job_ended.wait(BOOT_S):
            self.start_launcher()

    def replace_host(self) -> None:
        self.kill_host()
        self.erase_disk()
        self.reboot_host()

    def drain_host(self) -> None:
        send_signal(self.list_processes()[:1], signal.SIGTERM)
        self._job_ended.wait()
        self.kill_host()

    def kill_agent(self) -> None:
        send_signal(self.list_processes()[1:2], signal.SIGKILL)

    def kill_rank(self) -> None:
        send_signal(self.list_ranks()[-1:], signal.SIGKILL)

    def freeze_rank(self) -> None:
        send_signal(self.list_ranks()[-1:], signal.SIGSTOP)
