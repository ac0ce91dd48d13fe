"""Every subset of the ranks fails or dies at every point between two calls. Each result is right or refused.

RANKSCAN_SWEEP_STRIDE=1 runs all cases instead of a fixed sample.
"""

import itertools
import os
import sys
from pathlib import Path

import pytest

from test_package import BUILD_DIRECTORY, run_command

RANK_COUNT = 3
STEP_COUNT = 2
ALL_CASES = [f"{gap}-{''.join(faults)}" for gap in range(STEP_COUNT + 1)
             for faults in itertools.product(".abk", repeat=RANK_COUNT)]
STRIDE = os.environ.get("RANKSCAN_SWEEP_STRIDE")
CASES = ALL_CASES[::int(STRIDE)] if STRIDE else ["1-abb", "0-.k."]


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("style", ["recover", "fail_call"])
@pytest.mark.parametrize("options", ["", "marks", "subgroup", "marks subgroup"])
def test_each_result_is_right_or_refused(tmp_path, options, style, case):
    run_command(BUILD_DIRECTORY / "bin/rankscan", "run", "-n", str(RANK_COUNT), "--timeout", "30s",
                "--max-restarts", "9", "--", sys.executable, Path(__file__).with_name("position_program.py"),
                tmp_path, case, style, *options.split())
    assert not (tmp_path / "mixed").exists()
    outcomes = [(tmp_path / f"outcome{rank}").read_text() for rank in range(RANK_COUNT)]
    if "marks" in options or "success" in outcomes:
        assert outcomes == ["success"] * RANK_COUNT
        assert len(list(tmp_path.glob("step*"))) == STEP_COUNT * RANK_COUNT
