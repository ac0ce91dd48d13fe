#!/usr/bin/python3
"""Times a step loop on virtual nodes that stall at random, as virtual machines with stolen time do.

The arguments after -- are a rankscan command that prints one JSON record, for example:
replay -n 128 --virtual-nodes 16 --cores 1 --link-delay 1ms --partitions 512 --generate 100000000 --steps 20000 --json
"""

import argparse
import contextlib
import heapq
import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

from comparison.options import BINARY_DIRECTORY
from faults.host import list_children


def signal_host(agent: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        for process in [agent, *list_children(agent)]:
            os.kill(process, signal_number)


def stall_hosts(launcher: "subprocess.Popen[str]", arguments: argparse.Namespace) -> None:
    """Returns when the launcher has exited. The times between the stalls of a host are exponentially distributed."""
    generator = random.Random(arguments.seed)
    mean_gap_s = (arguments.min_stall + arguments.max_stall) / 2 * (1 / arguments.stalled_fraction - 1)
    known_agents: set[int] = set()
    events: list[tuple[float, int, int]] = []

    def schedule_stall(agent: int) -> None:
        heapq.heappush(events, (time.monotonic() + generator.expovariate(1 / mean_gap_s), agent, signal.SIGSTOP))

    while launcher.poll() is None:
        agents = set(list_children(launcher.pid))
        for agent in sorted(agents - known_agents):
            schedule_stall(agent)
        known_agents |= agents
        while events and events[0][0] <= time.monotonic():
            _, agent, signal_number = heapq.heappop(events)
            if agent not in agents:
                continue
            signal_host(agent, signal_number)
            if signal_number == signal.SIGCONT:
                schedule_stall(agent)
            else:
                end_time = time.monotonic() + generator.uniform(arguments.min_stall, arguments.max_stall)
                heapq.heappush(events, (end_time, agent, signal.SIGCONT))
        time.sleep(0.003)


def measure_run(arguments: argparse.Namespace) -> dict[str, object]:
    start_times = os.times()
    command = [arguments.binaries / "rankscan", *arguments.command]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        if arguments.stalled_fraction > 0:
            stall_hosts(launcher, arguments)
        output = launcher.communicate()[0]
    if launcher.returncode != 0:
        raise RuntimeError(f"the job exited with status {launcher.returncode}")
    end_times = os.times()
    record = json.loads(output)
    result = {name: record[name] for name in ("replay_seconds", "batch_count", "mean_window", "chained_step_count")}
    result |= {"user_seconds": end_times.children_user - start_times.children_user,
               "system_seconds": end_times.children_system - start_times.children_system}
    return {name: round(value, 2) for name, value in result.items()} | {
        name: record[name] for name in ("recovery_count", "digest")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stalled-fraction", type=float, default=0.1, help="of each host's time")
    parser.add_argument("--min-stall", type=float, default=0.05, help="seconds")
    parser.add_argument("--max-stall", type=float, default=0.2, help="seconds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binaries", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("command", nargs="+")
    print(json.dumps(measure_run(parser.parse_args())))


if __name__ == "__main__":
    main()
