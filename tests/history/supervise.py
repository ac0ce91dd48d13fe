#!/usr/bin/env python3
"""Runs one machine's launcher, restarts it whenever it fails, and records each exit for check_run.py.

SIGTERM is passed on. A launcher that has drained, or whose job has stopped, is not restarted.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from launch import TERMINATED_STATUS, Launch

RESTART_DELAY_S = 1


def run_launcher(command: list[str], machine: str, log_directory: Path) -> Launch:
    launch = Launch(machine)
    launcher = subprocess.Popen(command, env=os.environ | {"HISTORY_MACHINE": machine}, stderr=subprocess.PIPE,
                                text=True, errors="replace")

    def forward_signal(number: int, _frame: object) -> None:
        launch.signal_ns = launch.signal_ns or time.time_ns()
        launcher.send_signal(number)

    signal.signal(signal.SIGTERM, forward_signal)
    lines = []
    for line in launcher.stderr or ():
        print(line, end="", file=sys.stderr, flush=True)
        lines.append(line)
    launch.record_exit(launcher.wait(), "".join(lines), log_directory)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    return launch


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machine", help="a name that no other machine has")
    parser.add_argument("log_directory", type=Path, help="that of the recorder; each job needs a new one")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="rankscan run ...")
    arguments = parser.parse_args()
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    while True:
        launch = run_launcher(arguments.command, arguments.machine, arguments.log_directory)
        if launch.signal_ns or launch.exit_status in (0, TERMINATED_STATUS):
            return launch.exit_status
        time.sleep(RESTART_DELAY_S)


if __name__ == "__main__":
    sys.exit(main())
