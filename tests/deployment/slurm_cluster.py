"""A Slurm cluster on one machine. Each node has its own network, host name, process table and /run."""

import contextlib
import os
import signal
import time
from pathlib import Path

from harness import Network, run_command, start_process, wait_until

CONFIGURATION = """
ClusterName=test
SlurmctldHost=controller
StateSaveLocation={directory}/controller
SlurmdSpoolDir=/run/slurmd
PlugStackConfig={directory}/plugstack.conf
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/linear
SchedulerType=sched/builtin
SchedulerParameters=sched_interval=1,batch_sched_delay=0
SlurmdParameters=config_overrides
# A busy machine must not make Slurm give up on a node or a job.
MessageTimeout=100
BatchStartTimeout=600
SlurmdTimeout=0
UnkillableStepTimeout=600
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
NodeName={nodes} CPUs=1
PartitionName=normal Nodes=ALL Default=YES PriorityTier=1 GraceTime=3600
PartitionName=no-grace Nodes=ALL PriorityTier=1
PartitionName=urgent Nodes=ALL PriorityTier=2
"""

# The arguments are the host name and the daemon's command. This shell is process 1 of a node, and reaps its orphans.
START_DAEMON = """
mount -t tmpfs -o mode=755 tmpfs /run && mkdir /run/munge && hostname "$1" &&
  munged --force --key-file munge.key --log-file /run/munge/log --seed-file /run/munge/seed || exit
"${@:2}" & wait
"""


class SlurmCluster:
    """Its configuration, key and state are in the working directory."""

    def __init__(self, node_count: int) -> None:
        nodes = [f"node{index}" for index in range(node_count)]
        self.network = Network(nodes)
        Path("slurm.conf").write_text(CONFIGURATION.format(directory=Path.cwd(), nodes=",".join(nodes)))
        os.environ["SLURM_CONF"] = str(Path("slurm.conf").resolve())
        # Nothing uses control groups, but slurmd loads a plugin for them, and that of version 2 needs systemd.
        Path("cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        run_command("mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup")
        run_command("mungekey", "--create", "--keyfile", "munge.key")

        start_daemon = ["bash", "-c", START_DAEMON, "bash"]
        start_process("controller", *start_daemon, "controller", "slurmctld", "-D")
        wait_until("the controller listens", lambda: run_command("ss", "-Hltn", "sport = 6817"))
        self._node_processes = {
            node: start_process(node, *Network.get_command_prefix(node), *start_daemon, node, "slurmd", "-D")
            for node in nodes}
        wait_until("all nodes are idle",
                   lambda: run_command("sinfo", "-h", "-p", "normal", "-o", "%T %D") == f"idle {node_count}\n")

    def power_off(self, node: str) -> None:
        """The link goes down first, so no peer sees a connection close."""
        run_command("ip", "link", "set", node, "down")
        self._node_processes[node].kill()
        self._node_processes[node].wait()

    def pause_programs(self, node: str, program: str) -> None:
        self.signal_programs(node, program, signal.SIGSTOP)

    def signal_programs(self, node: str, program: str, signal_number: signal.Signals) -> None:
        """Sends the signal to the node's processes that run `program`, and to their descendants."""
        pending = [(self._node_processes[node].pid, False)]
        selected_ids = []
        while pending:
            process_id, is_selected = pending.pop()
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The watchdog's commands are short.
                is_selected = is_selected or Path(f"/proc/{process_id}/comm").read_text().strip() == program
                if is_selected:
                    selected_ids.append(process_id)
                for path in Path(f"/proc/{process_id}/task").glob("*/children"):
                    pending += [(int(child), is_selected) for child in path.read_text().split()]
        for process_id in selected_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    @staticmethod
    def mark_down(node: str) -> None:
        """Does what the controller does after SlurmdTimeout."""
        run_command("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=test")


class SlurmJob:
    def __init__(self, *sbatch_arguments: str | Path) -> None:
        self.id = run_command("sbatch", "--parsable", *sbatch_arguments).strip()

    def get_field(self, name: str) -> str:
        return run_command("squeue", "-h", "--jobs", self.id, "--states", "all", "--Format", f"{name}:100").strip()

    def wait_for_state(self, expected_state: str) -> None:
        def has_state() -> bool:
            state = self.get_field("State")
            assert state in (expected_state, "PENDING", "RUNNING", "COMPLETING"), \
                f"job {self.id} is {state}, expected {expected_state}"
            return state == expected_state

        wait_until(f"job {self.id} is {expected_state}", has_state)

    def skip_requeue_delay(self) -> None:
        """Slurm delays a requeued job by 2 minutes. Its credential only needs a later second than the revoked one."""
        revocation_second = int(time.time())
        wait_until("a new credential is valid", lambda: int(time.time()) > revocation_second + 1)
        run_command("scontrol", "update", f"JobId={self.id}", "StartTime=now")
