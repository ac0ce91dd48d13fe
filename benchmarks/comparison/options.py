"""The command-line options and the description of the machine that the drivers share."""

import argparse
import fnmatch
import os
import platform
import re
from pathlib import Path

from comparison.commands import Record

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
BINARY_DIRECTORY = BUILD_DIRECTORY / "release" / "bin"


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def parse_driver_arguments(parser: argparse.ArgumentParser, groups: list[str]) -> argparse.Namespace:
    """Adds the shared options to `parser`. In the result, `groups` has the names that the patterns select."""
    groups = list(dict.fromkeys(groups))
    parser.add_argument("groups", nargs="*", default=["*"], metavar="GROUP",
                        help=f"rows to run, with wildcards (default: all): {', '.join(groups)}")
    parser.add_argument("--repetitions", type=int, default=3, help="runs of each side (default: 3)")
    parser.add_argument("--timeout", type=float, default=240, help="seconds for one launch (default: 240)")
    parser.add_argument("--binaries", type=Path, default=BINARY_DIRECTORY, help="directory of the built programs")
    parser.add_argument("--output", type=Path, default=BUILD_DIRECTORY / "benchmark", help="output directory")
    arguments = parser.parse_args()
    for pattern in arguments.groups:
        if not fnmatch.filter(groups, pattern):
            parser.error(f"'{pattern}' matches none of the groups {', '.join(groups)}")
    if arguments.repetitions < 1:
        parser.error(f"--repetitions must be at least 1, got {arguments.repetitions}")
    arguments.groups = {group for pattern in arguments.groups for group in fnmatch.filter(groups, pattern)}
    return arguments


def describe_environment(repetition_count: int) -> Record:
    model = re.search(r"^model name\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return {
        "processor": model[1] if model else platform.machine(),
        "core_count": count_cores(),
        "kernel": platform.release(),
        "load_average_at_start": os.getloadavg()[0],
        "repetition_count": repetition_count,
    }
