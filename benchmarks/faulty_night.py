#!/usr/bin/python3
"""Runs one host's replay command, and injects this host's share of 20 faults as the job reaches their steps."""

import argparse
import contextlib
import http.client
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

FAULTS = 4 * ["kill-rank", "kill-agent", "kill-rank", "pause-host", "kill-host"]
# The metrics lag, so the faults end well before the night does.
LAST_FAULT_PROGRESS = 0.8
PAUSE_S = 0.2
POLL_INTERVAL_S = 0.05


def read_progress(address: str) -> float:
    with contextlib.suppress(OSError, http.client.HTTPException):
        with contextlib.closing(http.client.HTTPConnection(address, timeout=1)) as connection:
            connection.request("GET", "/metrics")
            metrics = dict(re.findall(r"^rankscan_(\w+) (.*)", connection.getresponse().read().decode(), re.MULTILINE))
        if metrics["running"] == "1":
            return int(metrics["completed_steps"]) / max(int(metrics["steps"]), 1)
    return 0


def find_last_child(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()[-1])


def inject_fault(fault: str, launcher_id: int) -> None:
    agent_id = find_last_child(launcher_id)
    if fault == "pause-host":
        os.killpg(agent_id, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        os.killpg(agent_id, signal.SIGCONT)
    else:
        victims = {"kill-rank": find_last_child(agent_id), "kill-agent": agent_id, "kill-host": launcher_id}
        os.kill(victims[fault], signal.SIGKILL)
    print(f"injected {fault}", file=sys.stderr, flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, usage="%(prog)s rankscan replay ...", allow_abbrev=False)
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--node-rank", type=int, required=True)
    parser.add_argument("--metrics", required=True)
    options, _ = parser.parse_known_args()
    launcher = subprocess.Popen(sys.argv[1:])
    for index, fault in enumerate(FAULTS):
        # Host 0 is spared, because its launcher times the night.
        if options.node_rank != 1 + index * 13 % (options.nodes - 1):
            continue
        while read_progress(options.metrics) < LAST_FAULT_PROGRESS * (index + 1) / len(FAULTS):
            if launcher.poll() is not None:
                raise SystemExit(f"the replay ended before fault {index}")
            time.sleep(POLL_INTERVAL_S)
        inject_fault(fault, launcher.pid)
        if fault == "kill-host":
            launcher.wait()
            time.sleep(PAUSE_S)
            launcher = subprocess.Popen(sys.argv[1:])
    return launcher.wait()


if __name__ == "__main__":
    sys.exit(main())
