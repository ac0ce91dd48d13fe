"""Runs the rankscan command that the wheel contains."""

import os
import sys
from pathlib import Path


def run_command() -> None:
    executable = Path(__file__).parent / "bin" / "rankscan"
    if not executable.exists():
        sys.exit(f"{executable} does not exist: only the wheel contains the command; run rankscan directly")
    os.execv(executable, [str(executable), *sys.argv[1:]])


if __name__ == "__main__":
    run_command()
