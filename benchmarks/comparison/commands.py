"""Runs the measured programs."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any, Mapping, Sequence

Record = dict[str, Any]
TERMINATION_TIMEOUT_S = 10


def stop_process_group(process: "subprocess.Popen[str]") -> None:
    """SIGTERM comes first, because an MPI launcher must end ranks that are in other process groups."""
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
            os.killpg(process.pid, signal_number)
            process.wait(TERMINATION_TIMEOUT_S)


def run_for_records(command: Sequence[str], environment: Mapping[str, str], timeout_s: float) -> list[Record]:
    """Returns the JSON objects that `command` printed, also if it then failed or exceeded `timeout_s`."""
    print("+", *(f"{name}={value}" for name, value in environment.items()), *command, file=sys.stderr, flush=True)
    with subprocess.Popen(command, env={**os.environ, **environment}, stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, text=True, start_new_session=True) as process:
        try:
            output, _ = process.communicate(timeout=timeout_s)
        except subprocess.TimeoutExpired:
            print(f"warning: {command[0]} exceeded {timeout_s} s", file=sys.stderr)
            stop_process_group(process)
            output, _ = process.communicate()
        except KeyboardInterrupt:
            stop_process_group(process)
            raise
    if process.returncode != 0:
        print(f"warning: {command[0]} exited with status {process.returncode}", file=sys.stderr)
    decoder = json.JSONDecoder()
    return [decoder.raw_decode(output, match.start())[0] for match in re.finditer("^{", output, re.MULTILINE)]


def run_bench(binary_directory: Path, arguments: Sequence[str], timeout_s: float) -> list[Record]:
    command = [str(binary_directory / "rankscan"), "bench", *arguments, "--timeout", "60s", "--json"]
    return run_for_records(command, {}, timeout_s)
