"""The layouts and fault mixes of inject_faults.py."""

import dataclasses
from signal import SIGKILL, SIGSTOP

from check_history import AGREED_FAILURES, LOCAL_FAILURES
from faults import Fault

RANK_KILLS = (Fault("rank", SIGKILL), Fault("running-rank", SIGKILL))
RANK_STOPS = (Fault("rank", SIGSTOP), Fault("running-rank", SIGSTOP))
LEADER_KILL = Fault("leader", SIGKILL)
LEADER_STOP = Fault("leader", SIGSTOP)
HOST_STOPS = (Fault("agent", SIGSTOP), Fault("host", SIGSTOP))
REPLAY_FAULTS = (*RANK_KILLS, *RANK_STOPS, *HOST_STOPS, Fault("agent", SIGKILL))
ALL_FAULTS = (*REPLAY_FAULTS, LEADER_KILL, LEADER_STOP)

# The faults of cluster_faults.py. Each of the first set lasts until the other machines have continued.
LONG_FAULTS = ("partition", "empty disk", "pause", "halves", "old disk", "no receiving", "no sending")
# Each ends at a random time around the takeover.
SHORT_FAULTS = ("short partition", "short pause", "replacement", "three sides")
SHUTDOWN_FAULTS = ("drain", "stop", "terminate all", "power loss", "drain")
RESTART_FAULTS = ("growing partition", "majority restart", "old state", "restarted partition", "broken link")
# Only a step loop evicts hosts and gives ranks back.
MOVE_FAULTS = ("failed disk", "slow host", "drain", "none", "empty disk", "old disk", "pause", "partition",
               "replacement", "drain", "stop", "power loss")
# With --start-timeout a job continues only while a majority of the node ranks have ranks, which these faults ensure.
START_FAULTS = ("missing hosts", "drain", "failed disk", "slow host")
START_PARTITION_FAULTS = ("partitioned start", "restarted partition", "short partition", "partition", "no receiving",
                          "no sending", "missing hosts")

CHAINED = "--algorithm chained-tree"
ONE_SIGNAL = "--cores 5 --no-pin --lane-shape all-gather"
STAR = "--cores 1 --link-delay 1ms --link-loss 0.2"


@dataclasses.dataclass(frozen=True)
class Scenario:
    rank_count: int
    host_count: int = 1
    options: str = ""
    faults: tuple[Fault, ...] = ALL_FAULTS
    allowed_failures: frozenset[str] = AGREED_FAILURES | LOCAL_FAILURES
    timeout_ms: int = 600
    passes_timeout: bool = True  # Otherwise the job has the default timeout, and early suspicion in a step loop.
    max_pause_s: float = 0.9
    dense_calls: str = ""  # If it is set, the job is the dense recorder, with this arithmetic and count.
    has_exchanges: bool = False  # The job is exchange_recorder.py.
    replay_step_count: int = 0  # If positive, the job is `rankscan replay` instead of the recorder.
    replay_options: str = ""  # Those that change the result.
    loop_arithmetic: str = ""  # If it is set, the job is the loop recorder.
    loop_mode: str = "vectors"  # See LoopSettings.
    continues_processes: bool = True  # Otherwise the job must kill and restart a stopped process.
    # If positive, each host is a machine of cluster.py, and `cluster_faults` replaces `faults`.
    spare_count: int = 0
    cluster_faults: tuple[str, ...] = ()
    has_start_timeout: bool = False  # The job may start without some machines, and --rendezvous names all.

    def get_launch_options(self) -> list[str]:
        hosts = f"--virtual-nodes {self.host_count}" if self.host_count > 1 and self.spare_count == 0 else ""
        timeout = f"--timeout {self.timeout_ms}ms" if self.passes_timeout else ""
        start = "--start-timeout 2s" if self.has_start_timeout else ""
        return f"-n {self.rank_count} {hosts} {timeout} --max-restarts 100000 {start} {self.options}".split()


def make_cluster_scenario(rank_count: int, host_count: int, loop_arithmetic: str = "",
                          faults: tuple[str, ...] = LONG_FAULTS + SHORT_FAULTS, loop_mode: str = "vectors",
                          options: str = "--cores 1") -> Scenario:
    return Scenario(rank_count, host_count, f"--takeover-after 300ms {options} --no-pin", timeout_ms=2000,
                    max_pause_s=3, loop_arithmetic=loop_arithmetic, loop_mode=loop_mode, spare_count=1,
                    cluster_faults=faults, has_start_timeout="missing hosts" in faults)


def make_dense_scenario(rank_count: int, host_count: int, options: str, calls: str) -> Scenario:
    return Scenario(rank_count, host_count, options, (*RANK_KILLS * 3, *RANK_STOPS), AGREED_FAILURES, dense_calls=calls)


SCENARIOS = {
    "one-host": Scenario(7, options="--cores 2"),
    "two-hosts": Scenario(6, 2),
    "hosts": Scenario(13, 4),
    "lossy-hosts": Scenario(7, 3, "--link-loss 2 --link-delay 100us --link-jitter 300us"),
    "flat": Scenario(6, 3, "--flat --link-loss 1"),
    # Lanes of several ranks run in-place programs, whatever the machine's core count.
    "shared-lanes": Scenario(23, 3, "--cores 2 --link-loss 1"),
    # While all agents run, every rank is live.
    "rank-faults": Scenario(24, 5, faults=(*RANK_KILLS, *RANK_STOPS, LEADER_KILL, LEADER_STOP),
                            allowed_failures=AGREED_FAILURES),
    # A dead rank is reported as such, without the timeout.
    "kills": Scenario(11, 3, "--link-loss 1", (*RANK_KILLS, LEADER_KILL), frozenset({"rank-failed"}), timeout_ms=2000),
    "one-host-kills": Scenario(32, 1, "", (*RANK_KILLS, LEADER_KILL), frozenset({"rank-failed"}), timeout_ms=2000),
    # A pause that ends before the deadline fails no call.
    "pauses": Scenario(9, 3, "--link-loss 1", (*RANK_STOPS, *HOST_STOPS, LEADER_STOP), frozenset(), timeout_ms=2000,
                       max_pause_s=0.3),
    # A paused host may have another outcome. An agent counts as paused after 28 ms with --timeout 600ms, and after
    # 375 ms with 8s. The checker still limits each wait to `timeout_ms`.
    "survivors": Scenario(6, 3, "--agreement survivors --timeout 8s", (*RANK_KILLS, LEADER_KILL),
                          frozenset({"rank-failed", "evicted"}), passes_timeout=False),
    "exchanges": Scenario(7, 3, "--cores 2 --link-loss 2 --link-delay 100us --link-jitter 300us", REPLAY_FAULTS,
                          timeout_ms=2000, max_pause_s=2.5, has_exchanges=True),
    "exchanges-shared-lanes": Scenario(11, 2, "--cores 2", REPLAY_FAULTS, timeout_ms=2000, max_pause_s=2.5,
                                       has_exchanges=True),
    # With a lane for each rank, a short call commits with one signal, and the ranks share a long total.
    "exchanges-one-host": Scenario(5, 1, ONE_SIGNAL, (*RANK_KILLS, *RANK_STOPS), AGREED_FAILURES,
                                   timeout_ms=2000, max_pause_s=2.5, has_exchanges=True),
    "one-signal": make_dense_scenario(5, 1, ONE_SIGNAL, "sum 8"),
    # A user's operator has this shape only in a job without a timeout.
    "one-signal-rounding": dataclasses.replace(make_dense_scenario(3, 1, f"{ONE_SIGNAL} --timeout none", "rounding 8"),
                                               passes_timeout=False, max_pause_s=0.02),
    # With this many hosts and this latency, the planner takes a star for a short call and for its confirm barrier.
    "star": dataclasses.replace(make_dense_scenario(96, 48, STAR, "exact 8"), timeout_ms=2000, max_pause_s=2.5),
    "star-hosts": Scenario(96, 48, STAR, timeout_ms=4000, max_pause_s=5),
    "long-one-host": make_dense_scenario(3, 1, "--cores 3 --no-pin", "exact 300000"),
    "long-hosts": make_dense_scenario(5, 3, "--cores 2 --link-loss 0.5", "exact 300000"),
    "long-rounding": make_dense_scenario(3, 3, "", "rounding 100001"),
    "replay-one-host": Scenario(7, faults=REPLAY_FAULTS, replay_step_count=1500),
    "replay-hosts": Scenario(7, 3, "--link-loss 1", REPLAY_FAULTS, replay_step_count=1500),
    "replay-shared-lanes": Scenario(23, 3, "--cores 2", REPLAY_FAULTS, replay_step_count=1500),
    "replay-kills": Scenario(12, 4, "", (*RANK_KILLS, Fault("agent", SIGKILL)), replay_step_count=1500),
    # The faults hit the start and the end of the job.
    "short-replays": Scenario(6, 3, "", (*RANK_KILLS, Fault("agent", SIGKILL)), replay_step_count=10),
    "short-one-host-replays": Scenario(6, 1, "", (*RANK_KILLS, Fault("agent", SIGKILL)), replay_step_count=10),
    "loop-one-host": Scenario(5, options="--cores 2", loop_arithmetic="exact"),
    "loop-hosts": Scenario(7, 3, "--link-loss 1", loop_arithmetic="rounding"),
    "loop-shared-lanes": Scenario(23, 3, "--cores 2 --link-delay 200us", loop_arithmetic="exact"),
    "loop-in-place": Scenario(23, 3, "--cores 2 --link-loss 1", loop_arithmetic="exact", loop_mode="in-place"),
    "loop-touched": Scenario(23, 4, f"--cores 2 {CHAINED}", loop_arithmetic="exact", loop_mode="touched"),
    # The pauses end before, at and after the suspicion of a host, which then loses its ranks.
    "suspected-loop": Scenario(13, 4, "--cores 2 --link-loss 1 --takeover-after auto", (*HOST_STOPS, *RANK_STOPS),
                               passes_timeout=False, max_pause_s=1.6, loop_arithmetic="exact", loop_mode="in-place"),
    "suspected-rounding-loop": Scenario(7, 3, "--takeover-after auto", passes_timeout=False, max_pause_s=1.6,
                                        loop_arithmetic="rounding"),
    "suspected-replay": Scenario(13, 4, "--cores 2 --link-delay 300us", REPLAY_FAULTS, passes_timeout=False,
                                 max_pause_s=1.6, replay_options="--position-limit 5000 --surcharge-bps 3",
                                 replay_step_count=6000),
    "hung-ranks": Scenario(6, 3, "--kill-after 500ms", (*RANK_STOPS, LEADER_STOP), max_pause_s=0,
                           continues_processes=False),
    "hung-loop": Scenario(6, 3, "--kill-after 500ms", (*RANK_STOPS, *HOST_STOPS, LEADER_STOP), max_pause_s=2,
                          loop_arithmetic="exact", continues_processes=False),
    "takeover": make_cluster_scenario(9, 5),
    "takeover-loop": make_cluster_scenario(9, 5, "exact"),
    "takeover-rounding-loop": make_cluster_scenario(13, 4, "rounding"),
    "suspected-hosts": dataclasses.replace(make_cluster_scenario(13, 5, "exact", loop_mode="in-place"),
                                           options="--takeover-after auto --cores 1 --no-pin", passes_timeout=False),
    "shutdown": make_cluster_scenario(9, 5, faults=SHUTDOWN_FAULTS),
    "shutdown-loop": make_cluster_scenario(9, 5, "exact", SHUTDOWN_FAULTS),
    "restarts": make_cluster_scenario(9, 5, faults=RESTART_FAULTS),
    "mixed-loop": make_cluster_scenario(13, 5, "rounding",
                                        RESTART_FAULTS + SHUTDOWN_FAULTS + LONG_FAULTS + SHORT_FAULTS),
    "moves-in-place": make_cluster_scenario(33, 5, "exact", MOVE_FAULTS, "in-place", "--cores 2"),
    "moves-chained": make_cluster_scenario(13, 5, "exact", MOVE_FAULTS, "in-place", f"--cores 1 {CHAINED}"),
    "moves-touched": make_cluster_scenario(33, 5, "exact", MOVE_FAULTS, "touched", f"--cores 2 {CHAINED}"),
    "moves-vectors": make_cluster_scenario(33, 5, "exact", MOVE_FAULTS, "vectors", f"--cores 2 {CHAINED}"),
    "moves-rounding": make_cluster_scenario(33, 5, "rounding", MOVE_FAULTS, "vectors", "--cores 2"),
    "late-hosts": make_cluster_scenario(13, 5, "exact", START_FAULTS, "touched"),
    "late-hosts-partitions": make_cluster_scenario(13, 5, "exact", START_PARTITION_FAULTS),
}
