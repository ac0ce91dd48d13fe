"""The faults of each case. Every host derives the same list from the same options, and injects its own faults."""

import argparse
import itertools
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from faults.host import Host

SINGLE_FAULTS: dict[str, Callable[[Host], None]] = {
    "kill-host": Host.kill_host, "freeze-host": Host.freeze_host, "pause-host": Host.pause_host,
    "throttle-host": Host.throttle_host, "reboot-host": Host.reboot_host, "replace-host": Host.replace_host,
    "drain-host": Host.drain_host, "kill-agent": Host.kill_agent, "kill-rank": Host.kill_rank,
    "freeze-rank": Host.freeze_rank}
MIXED_FAULTS = 4 * ["kill-rank", "kill-agent", "kill-rank", "pause-host", "reboot-host"]
# The metrics lag, so the faults end well before the stage does.
LAST_MIXED_FRACTION = 0.8
CASE_NAMES = [*SINGLE_FAULTS, "add-host", "churn", "mixed"]


@dataclass(frozen=True)
class Fault:
    """It is due at `fraction` of `stage` or, without a stage, `delay_s` after the job has begun to run."""

    host: int
    inject: Callable[[Host], None]
    stage: str = ""
    fraction: float = 0
    delay_s: float = 0


def generate_faults(case: str, stage: str, trial_index: int, arguments: argparse.Namespace) -> Iterator[Fault]:
    generator = random.Random(f"{arguments.seed} {trial_index}")
    candidates = range(1, arguments.nodes)  # Host 0 measures.
    if case == "add-host":
        yield Fault(arguments.nodes, Host.start_launcher, stage, arguments.fraction)
    elif case == "churn":
        for index in itertools.count(1):
            yield Fault(generator.choice(candidates), Host.replace_host, delay_s=index * arguments.interval)
    elif case == "mixed":
        for index, name in enumerate(MIXED_FAULTS, 1):
            yield Fault(generator.choice(candidates), SINGLE_FAULTS[name], stage,
                        LAST_MIXED_FRACTION * index / len(MIXED_FAULTS))
    else:
        for host in generator.sample(candidates, arguments.victims):
            yield Fault(host, SINGLE_FAULTS[case], stage, arguments.fraction)
