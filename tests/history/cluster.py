"""A job on several machines, each of which is a network namespace with a launcher and a directory of its own."""

import contextlib
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Callable, Iterable, Iterator

from job import Job

CREATE_HOSTS = Path(__file__).resolve().parents[1] / "process/network/create-hosts"
UNUSED_LINK_ADDRESS = "02:00:00:00:00:01"
SPARE_MESSAGE = "which waits as a spare"


class NamespacesUnavailable(Exception):
    pass


def get_address(machine: int) -> str:
    return f"10.9.0.{machine + 1}"


class Network:
    def __init__(self, owner_pid: int) -> None:
        self._owner_pid = owner_pid
        self._blocked_links: list[tuple[int, list[int]]] = []

    def get_command_prefix(self, machine: int) -> list[str]:
        return (f"nsenter --target {self._owner_pid} --user --mount --preserve-credentials "
                f"nsenter --net=/run/netns/host{machine}").split()

    def block_links(self, senders: Iterable[int], receivers: list[int]) -> None:
        """The datagrams are lost without an error, because they go to a link address that no interface has."""
        for sender in senders:
            self._change_neighbors(sender, receivers, "replace", f"lladdr {UNUSED_LINK_ADDRESS}")
            self._blocked_links.append((sender, receivers))

    def heal_links(self) -> None:
        while self._blocked_links:
            self._change_neighbors(*self._blocked_links.pop(), "delete", "")

    def _change_neighbors(self, machine: int, neighbors: list[int], verb: str, options: str) -> None:
        commands = "".join(f"neighbor {verb} {get_address(neighbor)} dev eth0 {options}\n" for neighbor in neighbors)
        subprocess.run([*self.get_command_prefix(machine), "ip", "-batch", "-"], input=commands, text=True, check=True)


@contextlib.contextmanager
def create_network(machine_count: int) -> Iterator[Network]:
    command = ["unshare", "--map-root-user", "--mount", "--net", "bash", "-c", '"$0" "$1" && echo ready && exec cat',
               str(CREATE_HOSTS), str(machine_count)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        if owner.stdout is None or not owner.stdout.readline():
            raise NamespacesUnavailable("cannot create bridges in a user namespace")
        yield Network(owner.pid)


class Cluster:
    """The machines from `host_count` on are spares. `make_arguments` gets a machine's output directory."""

    def __init__(self, network: Network, command: list[str], make_arguments: Callable[[Path], list[str]],
                 host_count: int, directory: Path) -> None:
        self.network = network
        self.jobs: dict[int, Job] = {}
        key_file = directory / "job.key"
        subprocess.run([command[0], "keygen", key_file], check=True, capture_output=True)
        self._command = [*command, "--nodes", str(host_count), "--rendezvous", f"{get_address(0)}:7000",
                         "--key-file", str(key_file), "--log-format", "text"]
        self._make_arguments = make_arguments
        self._host_count = host_count
        self._directory = directory

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        for job in self.jobs.values():
            job.kill()

    def get_output_directory(self, machine: int) -> Path:
        return self._directory / f"machine-{machine}" / "output"

    def start_machine(self, machine: int) -> None:
        output_directory = self.get_output_directory(machine)
        output_directory.parent.mkdir(exist_ok=True)
        role = ["--node-rank", str(machine)] if machine < self._host_count else ["--spare"]
        self.jobs[machine] = Job([*self.network.get_command_prefix(machine), "env", f"HISTORY_MACHINE={machine}",
                                  *self._command, *role, *self._make_arguments(output_directory)],
                                 output_directory.parent)

    def erase_disk(self, machine: int) -> None:
        shutil.rmtree(self.get_output_directory(machine), ignore_errors=True)

    def pause_machine(self, machine: int) -> None:
        for agent in self.jobs[machine].list_agents():
            for process in [agent, *agent.list_children()]:
                process.send_signal(signal.SIGSTOP)

    def count_spare_messages(self, machine: int) -> int:
        return self.jobs[machine].error_path.read_text().count(SPARE_MESSAGE)
