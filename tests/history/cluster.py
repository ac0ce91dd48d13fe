"""A job on several machines, each of which is a network namespace with a launcher and a directory of its own."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterable, Iterator, NamedTuple, Optional

from job import Job
from launch import Launch
from scenarios import Scenario

CREATE_HOSTS = Path(__file__).resolve().parents[1] / "process/network/create-hosts"
SKIP_EXIT_STATUS = 77  # After NamespacesUnavailable.
UNUSED_LINK_ADDRESS = "02:00:00:00:00:01"


class NamespacesUnavailable(Exception):
    pass


def run_or_skip(main: Callable[[], int]) -> int:
    """Returns the exit status of `main`. Without namespaces, it is SKIP_EXIT_STATUS, or 1 in CI."""
    try:
        return main()
    except NamespacesUnavailable as error:
        print(f"skipped: {error}")
        return 1 if os.environ.get("CI") == "true" else SKIP_EXIT_STATUS


class MachineStatus(NamedTuple):
    """What `rankscan status` says on one machine."""

    recovery_count: int
    votes: dict[int, bool]  # Whether each machine of the membership votes.
    is_voter: bool


def get_address(machine: int) -> str:
    return f"10.9.0.{machine + 1}"


def get_machine(address_and_port: str) -> int:
    return int(address_and_port.partition(":")[0].rpartition(".")[2]) - 1


def make_rendezvous_options(*machines: int) -> list[str]:
    return ["--rendezvous", ",".join(f"{get_address(machine)}:7000" for machine in machines)]


class Network:
    def __init__(self, owner_pid: int) -> None:
        self._owner_pid = owner_pid
        self._blocked_receivers: dict[int, set[int]] = {}  # By sender.

    def get_command_prefix(self, machine: int) -> list[str]:
        return (f"nsenter --target {self._owner_pid} --user --mount --preserve-credentials "
                f"nsenter --net=/run/netns/host{machine}").split()

    def block_links(self, senders: Iterable[int], receivers: list[int]) -> None:
        """The datagrams are lost without an error, because they go to a link address that no interface has."""
        for sender in senders:
            self._change_neighbors(sender, receivers, "replace", f"lladdr {UNUSED_LINK_ADDRESS}")
            self._blocked_receivers.setdefault(sender, set()).update(receivers)

    def heal_links(self) -> None:
        for sender, receivers in self._blocked_receivers.items():
            self._unblock_links([sender], sorted(receivers))

    def drop_tcp_packets(self, machine: int, duration_s: float) -> None:
        """Those that the machine sends. Its datagrams still arrive."""
        for verb, delay_s in (("add", duration_s), ("delete", 0)):
            subprocess.run([*self.get_command_prefix(machine), "ip", "rule", verb, "ipproto", "tcp", "blackhole"],
                           check=True)
            time.sleep(delay_s)

    def move_machine(self, machine: int, new_side: list[int], old_side: list[int]) -> None:
        """The two sides of the partition are connected at no time."""
        self.block_links([machine], old_side)
        self.block_links(old_side, [machine])
        self._unblock_links([machine], new_side)
        self._unblock_links(new_side, [machine])

    def _unblock_links(self, senders: list[int], receivers: list[int]) -> None:
        for sender in senders:
            self._change_neighbors(sender, receivers, "delete", "")
            self._blocked_receivers[sender] -= set(receivers)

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
    """The machines from `host_count` on are spares. `make_arguments` gets the log and the output directory."""

    def __init__(self, network: Network, command: list[str], make_arguments: Callable[[Path, Path], list[str]],
                 scenario: Scenario, directory: Path) -> None:
        self.network = network
        self.jobs: dict[int, Job] = {}
        key_file = directory / "job.key"
        subprocess.run([command[0], "keygen", key_file], check=True, capture_output=True)
        self._key_options = ["--key-file", str(key_file)]
        self._command = [*command, "--nodes", str(scenario.host_count), *self._key_options, "--log-format", "text",
                         *make_rendezvous_options(*range(scenario.host_count if scenario.has_start_timeout else 1))]
        self._make_arguments = make_arguments
        self._host_count = scenario.host_count
        self._directory = directory
        self._job_index = 0
        self._launches: dict[int, Launch] = {}

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.end_job()

    def end_job(self) -> None:
        """Kills the launchers that still run. Later ones get a new log directory."""
        for job in self.jobs.values():
            job.kill()
        self._job_index += 1

    def get_log_directory(self) -> Path:
        return self._directory / "logs" / f"job-{self._job_index}"

    def _get_directory(self, machine: int) -> Path:
        return self._directory / f"machine-{machine}"

    def start_machine(self, machine: int) -> None:
        directory = self._get_directory(machine)
        log_directory = self.get_log_directory()
        for path in (directory, log_directory):
            path.mkdir(parents=True, exist_ok=True)
        role = ["--node-rank", str(machine)] if machine < self._host_count else ["--spare"]
        launch = self._launches[machine] = Launch(str(machine))
        job = self.jobs[machine] = Job([*self.network.get_command_prefix(machine), "env", f"HISTORY_MACHINE={machine}",
                                        *self._command, *role, "--state-directory", str(directory / "state"),
                                        *self._make_arguments(log_directory, directory / "output")], directory)
        job.watch_exit(lambda exit_status: launch.record_exit(exit_status, job.read_standard_error(), log_directory))

    def terminate_machine(self, machine: int) -> None:
        self._launches[machine].signal_ns = time.time_ns()
        self.jobs[machine].terminate()

    def request_stop(self, machine: int) -> bool:
        """Runs `rankscan stop` on `machine`, and returns whether it succeeded."""
        return self._run_request(machine, "stop").returncode == 0

    def erase_disk(self, machine: int) -> None:
        for name in ("output", "state", "old-state"):
            shutil.rmtree(self._get_directory(machine) / name, ignore_errors=True)

    def remove_output(self, machine: int) -> None:
        """The rename keeps the running ranks from adding files meanwhile."""
        directory = self._get_directory(machine)
        shutil.rmtree((directory / "output").rename(directory / "removed-output"))

    def copy_state(self, machine: int, source_name: str, destination_name: str) -> None:
        """Does nothing if the source is missing."""
        source, destination = (self._get_directory(machine) / name for name in (source_name, destination_name))
        if source.exists():
            shutil.rmtree(destination, ignore_errors=True)
            # A running agent may rename its temporary file between the listing and the copy.
            shutil.copytree(source, destination, ignore=shutil.ignore_patterns("*.tmp"))

    def pause_machine(self, machine: int) -> None:
        for agent in self.jobs[machine].list_agents():
            for process in [agent, *agent.list_children()]:
                self.jobs[machine].signal_process(process, signal.SIGSTOP)

    def get_status(self, machine: int) -> Optional[MachineStatus]:
        """Returns None if the machine does not answer."""
        result = self._run_request(machine, "status", "--json", "--timeout", "2s")
        if result.returncode != 0:
            return None
        status = json.loads(result.stdout)
        votes = {get_machine(host["address"]): host.get("is_voter", True)
                 for host in status["hosts"] + status["spares"]}
        return MachineStatus(status["recovery_count"], votes, status["is_voter"])

    def _run_request(self, machine: int, *arguments: str) -> "subprocess.CompletedProcess[bytes]":
        return subprocess.run([*self.network.get_command_prefix(machine), self._command[0], *arguments,
                               *make_rendezvous_options(machine), *self._key_options], capture_output=True, check=False)
