"""Seeded bursts of SIGKILL and SIGSTOP. The later faults of a burst hit the view change or the recovery."""

import collections
import random
import signal
import time
from typing import NamedTuple, TextIO

from job import Job, Process, wait_until

LEADER_TRIGGERS = {signal.SIGKILL: signal.SIGUSR1, signal.SIGSTOP: signal.SIGUSR2}
LEADER_TRIGGER_TIMEOUT_S = 0.03
BURST_SIZES = (1, 1, 2, 3)
# The bounds of the log-uniform delay between two faults of a burst, as powers of ten of seconds.
FAULT_GAP_EXPONENTS = (-4.0, -1.3)


class Fault(NamedTuple):
    # "rank": any rank. "running-rank": one that is on a core. "leader": a recorder inside its operator. "agent".
    # "host": an agent and its ranks.
    target: str
    number: signal.Signals


class FaultInjector:
    def __init__(self, faults: tuple[Fault, ...], max_pause_s: float, seed: int, log: TextIO) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.random = random.Random(seed)
        self._faults = faults
        self._max_pause_s = max_pause_s
        self._log = log

    def inject_burst(self, job: Job, max_agent_kills: int, continues_processes: bool) -> None:
        """With `continues_processes`, returns after every stopped process has been continued."""
        faults = self.random.choices(self._faults, k=self.random.choice(BURST_SIZES))
        for fault in faults:
            max_agent_kills -= fault == Fault("agent", signal.SIGKILL)
            if max_agent_kills >= 0 and (pids := self._inject_fault(job, fault)):
                self.counts[f"{fault.number.name} {fault.target}"] += 1
                print(time.monotonic_ns(), fault.number.name, fault.target, *pids, file=self._log, flush=True)
            time.sleep(10**self.random.uniform(*FAULT_GAP_EXPONENTS))
        if any(fault.number == signal.SIGSTOP for fault in faults):
            time.sleep(self.random.uniform(0, self._max_pause_s))
        if continues_processes:
            job.continue_processes()
            print(time.monotonic_ns(), "healed", file=self._log, flush=True)

    def _inject_fault(self, job: Job, fault: Fault) -> list[int]:
        """Returns the identifiers of the processes that got the signal."""
        candidates = job.list_agents() if fault.target in ("agent", "host") else job.list_ranks()
        if fault.target in ("running-rank", "leader"):
            candidates = [process for process in candidates if process.get_state() == "R"] or candidates
        fraction = self.random.random()
        if not candidates:
            return []
        victim = candidates[int(fraction * len(candidates))]
        if fault.target == "leader":
            return [victim.pid] if trigger_leader_fault(victim, fault.number) else []
        victims = [victim, *victim.list_children()] if fault.target == "host" else [victim]
        return [process.pid for process in victims if job.signal_process(process, fault.number)]


def trigger_leader_fault(rank: Process, number: signal.Signals) -> bool:
    """Returns False if `rank` applied no operator in time."""
    return (rank.get_state() != "T" and rank.send_signal(LEADER_TRIGGERS[number])
            and wait_until(lambda: rank.get_state() in "TXZ", LEADER_TRIGGER_TIMEOUT_S))
