"""The tasks of write_data_set: what they store, their errors and their interrupts."""

import subprocess
import sys
from pathlib import Path

import pytest

from test_package import BUILD_DIRECTORY, TIMEOUT_SECONDS, run_command

THREE_HOSTS = "-n 3 --virtual-nodes 3 --cores 1"


def make_command(name, launch_options):
    return [BUILD_DIRECTORY / "bin/rankscan", "run", *launch_options.split(), "--", sys.executable,
            Path(__file__).with_name("stage_program.py"), name]


@pytest.mark.parametrize("name, launch_options", [
    ("padding", "-n 2"), ("unused_results", "-n 2"), ("step_counts", "-n 2"), ("interrupt", "-n 1"),
    ("interrupt", "-n 2"), ("disk_error", THREE_HOSTS), ("disk_error_in_a_callback", THREE_HOSTS),
    ("missing_file", THREE_HOSTS), ("task_that_holds_the_gil", f"{THREE_HOSTS} --link-delay 15ms --timeout 4s"),
    ("interrupted_read", "-n 2 --virtual-nodes 2 --recover-timeout 1h"),
])
def test_stage(name, launch_options, tmp_path):
    run_command(*make_command(name, launch_options), cwd=tmp_path)


def test_a_stop_names_the_step_count_of_the_input(tmp_path):
    result = subprocess.run(make_command("step_count_of_a_stop", "-n 1"), cwd=tmp_path, capture_output=True, text=True,
                            timeout=TIMEOUT_SECONDS)
    assert (tmp_path / "passed").exists(), result.stdout + result.stderr
