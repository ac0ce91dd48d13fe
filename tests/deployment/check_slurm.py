"""Runs examples/deploy/replay.sbatch on a real Slurm cluster under faults, and compares each night with a run without.

Usage, as root: check_slurm.py build/release/bin [CASE...]
"""

import os
import re
import signal
import subprocess
from pathlib import Path

from harness import FAULT_OPTIONS, RECIPE_DIRECTORY, STEP_COUNT, Night, run_cases, run_command, wait_until
from slurm_cluster import SlurmCluster, SlurmJob

JOB_NODE_COUNT = 3
CLUSTER_NODE_COUNT = 4


def find_tasks(function_name: str) -> list[int]:
    """Returns the IDs of the shells that slurmstepd has started for this function of the recipe."""
    step_daemons = run_command("pgrep", "--delimiter", ",", "slurmstepd").strip()
    search = subprocess.run(["pgrep", "--parent", step_daemons, "--full", f"bash -c {function_name}"],
                            capture_output=True, text=True)
    return [int(process_id) for process_id in search.stdout.split()]


def submit_night(night: Night, partition: str = "normal", options: tuple[str, ...] = ()) -> SlurmJob:
    return SlurmJob("--nodes", str(JOB_NODE_COUNT), "--partition", partition, "--output", "job.log",
                    RECIPE_DIRECTORY / "replay.sbatch", night.key_file, "-n", str(JOB_NODE_COUNT), "--json",
                    *FAULT_OPTIONS, *options, *night.make_options())


class RunningNight:
    """A job on node0 to node2 that has saved some steps."""

    def __init__(self, partition: str = "normal", options: tuple[str, ...] = ()) -> None:
        self.night = Night(Path.cwd())
        self.cluster = SlurmCluster(CLUSTER_NODE_COUNT)
        self.cluster.network.limit_packet_rate()
        self.job = submit_night(self.night, partition, options)
        self.job.wait_for_state("RUNNING")
        assert (self.job.get_field("NodeList"), self.job.get_field("BatchHost")) == ("node[0-2]", "node0")
        self.night.wait_for_next_checkpoint()
        wait_until("the watchdog runs", lambda: len(find_tasks("watch_batch_node")) == JOB_NODE_COUNT)

    def preempt(self) -> None:
        urgent_job = SlurmJob("--nodes", str(CLUSTER_NODE_COUNT), "--partition", "urgent", "--output", "/dev/null",
                              "--wrap", "true")
        urgent_job.wait_for_state("COMPLETED")
        self.job.wait_for_state("PENDING")

    def check_stop_message(self) -> None:
        expected_message = f"after {self.night.get_saved_step_count()} of {STEP_COUNT} steps, which are saved"
        assert expected_message in Path("job.log").read_text()

    def check_completion(self, restart_count: int, first_step: int) -> None:
        self.job.wait_for_state("COMPLETED")
        assert self.job.get_field("RestartCnt") == str(restart_count)
        first_steps = set(re.findall(r'"first_step": (\d+),', Path("job.log").read_text()))
        assert first_steps == {str(first_step)}, f"the hosts have started at {first_steps}, expected {first_step}"
        self.night.compare_with_fault_free_run()

    def check_resume(self) -> None:
        """The job has been requeued, and none of its processes runs."""
        saved_step_count = self.night.get_saved_step_count()
        assert 0 < saved_step_count < STEP_COUNT
        self.cluster.network.restore_packet_rate()
        self.job.skip_requeue_delay()
        self.check_completion(restart_count=1, first_step=saved_step_count)


def check_lost_first_node() -> None:
    run = RunningNight()
    run.cluster.power_off("node0")
    run.night.wait_for_takeover()
    run.cluster.mark_down("node0")
    run.job.wait_for_state("PENDING")
    run.check_resume()


def check_lost_first_node_of_complete_night() -> None:
    """By default Slurm needs 5 minutes to find a lost node, in which the survivors may finish."""
    run = RunningNight()
    run.cluster.power_off("node0")
    run.cluster.network.restore_packet_rate()
    wait_until("the survivors have ended", lambda: not find_tasks("run_launcher"))
    run.cluster.mark_down("node0")
    run.job.wait_for_state("PENDING")
    run.job.skip_requeue_delay()
    run.check_completion(restart_count=1, first_step=STEP_COUNT)


def check_first_node_marked_down() -> None:
    """It still answers, so Slurm kills the batch script."""
    run = RunningNight()
    run.cluster.mark_down("node0")
    run.job.wait_for_state("PENDING")
    run.check_resume()


def check_shutdown_of_first_node() -> None:
    run = RunningNight()
    run.cluster.signal_programs("node0", "slurmstepd", signal.SIGTERM)
    run.job.wait_for_state("PENDING")


def check_lost_majority() -> None:
    run = RunningNight(options=("--recover-timeout", "10s"))
    for node in ("node1", "node2"):
        run.cluster.power_off(node)
        run.cluster.mark_down(node)
    run.job.wait_for_state("PENDING")


def check_stop_with_paused_first_launcher() -> None:
    run = RunningNight()
    run.cluster.pause_programs("node0", "rankscan")
    run.night.wait_for_takeover()
    run_command("rankscan", "stop", "--rendezvous", "node1:7000", "--key-file", run.night.key_file)
    run.job.wait_for_state("FAILED")
    assert "ExitCode=143:0" in run_command("scontrol", "show", "job", run.job.id)
    run.check_stop_message()


def check_lost_other_node() -> None:
    run = RunningNight()
    run.cluster.power_off("node2")
    run.cluster.mark_down("node2")
    run.night.wait_for_takeover()
    run.cluster.network.restore_packet_rate()
    run.check_completion(restart_count=0, first_step=0)


def check_node_lost_before_launch() -> None:
    """Slurm allocates a failed node until it has marked it down."""
    night = Night(Path.cwd())
    cluster = SlurmCluster(CLUSTER_NODE_COUNT)
    cluster.power_off("node2")
    job = submit_night(night)
    wait_until("the job is requeued or has failed",
               lambda: job.get_field("RestartCnt") == "1" or job.get_field("State") == "FAILED")
    cluster.mark_down("node2")
    job.wait_for_state("PENDING")
    job.skip_requeue_delay()
    job.wait_for_state("COMPLETED")
    night.compare_with_fault_free_run()


def check_paused_launcher() -> None:
    run = RunningNight()
    run.cluster.pause_programs("node2", "rankscan")
    run.night.wait_for_takeover()
    run.cluster.network.restore_packet_rate()
    run.check_completion(restart_count=0, first_step=0)


def check_preemption() -> None:
    run = RunningNight()
    run.preempt()
    run.check_stop_message()
    run.check_resume()


def check_preemption_without_grace_time() -> None:
    run = RunningNight(partition="no-grace")
    run.preempt()
    run.check_resume()


def check_sigterm_to_tasks() -> None:
    """Slurm may signal a task but not its children. A stop that is no preemption ends the job."""
    run = RunningNight()
    for process_id in find_tasks("run_launcher"):
        os.kill(process_id, signal.SIGTERM)
    run.job.wait_for_state("FAILED")
    assert "ExitCode=143:0" in run_command("scontrol", "show", "job", run.job.id)
    run.check_stop_message()


if __name__ == "__main__":
    run_cases(__doc__, check_lost_first_node, check_lost_first_node_of_complete_night, check_first_node_marked_down,
              check_shutdown_of_first_node, check_lost_majority, check_stop_with_paused_first_launcher,
              check_lost_other_node, check_node_lost_before_launch, check_paused_launcher, check_preemption,
              check_preemption_without_grace_time, check_sigterm_to_tasks)
