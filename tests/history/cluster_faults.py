"""Kills, pauses, slows, drains and cuts off machines, and waits for what the manual promises after each fault."""

import random
import signal
import time
from typing import Callable, Iterable, Sequence

from cluster import Cluster
from history import Isolation, read_start_record
from job import wait_until
from recorder_run import PROGRESS_TIMEOUT_S, find_latest_logs, have_all_succeeded_since
from scenarios import SHORT_FAULTS, Scenario


class Stalled(Exception):
    pass


def require_condition(condition: Callable[[], bool], message: str) -> None:
    if not wait_until(condition, PROGRESS_TIMEOUT_S):
        raise Stalled(message)


class ClusterDriver:
    def __init__(self, cluster: Cluster, scenario: Scenario, generator: random.Random) -> None:
        self.isolations: list[Isolation] = []
        self._cluster = cluster
        self._scenario = scenario
        self._random = generator
        self._machines = list(range(scenario.host_count + scenario.spare_count))
        self._voters: set[int] = set()  # The machines that remember having had ranks in this job.
        self._has_had_slow_host = False

    def start_job(self, late_machines: Sequence[int] = (), is_partitioned: bool = False) -> None:
        """`late_machines` start once the others have run steps without them.

        With `is_partitioned` they start at once, but are cut off until then.
        """
        self._voters = set()
        self._has_had_slow_host = False
        start_ns = time.time_ns()
        if is_partitioned:
            self._begin_fault("partition", list(late_machines))
        for machine in self._machines if is_partitioned else self._list_others(late_machines):
            self._cluster.start_machine(machine)
        if late_machines:
            self._wait_for_progress()
            if is_partitioned:
                time.sleep(self._scenario.max_pause_s)  # The start timeout expires on the other side too.
                self._cluster.network.heal_links()
                self._record_isolation("partitioned start", start_ns, list(late_machines))
            else:
                for machine in late_machines:
                    self._cluster.start_machine(machine)
            require_condition(self._is_balanced, f"none of the late machines {late_machines} got ranks")
        self._wait_until_joined()
        for machine in self._machines:
            self._cluster.copy_state(machine, "state", "old-state")

    def inject_fault(self, fault: str) -> None:
        """Returns when the fault is healed, and every machine has joined the job again."""
        if fault in ("stop", "terminate all", "power loss"):
            self._end_job(fault)
            self.start_job()
            return
        if fault in ("missing hosts", "partitioned start"):
            self._end_job("stop")
            # One more than the spares, so that the other hosts get ranks too.
            self.start_job(self._random.sample(range(self._scenario.host_count), self._scenario.spare_count + 1),
                           is_partitioned=fault == "partitioned start")
            return
        if fault in ("slow host", "failed disk"):
            self._degrade_machine(fault)
            return
        if fault == "none":  # The hosts that have returned get the time to take their ranks back.
            wait_until(self._is_balanced, self._scenario.max_pause_s)
            self._wait_until_joined()
            return
        if fault == "drain":
            self._drain_machines()
        else:
            self._isolate_machines(fault)
        self._cluster.network.heal_links()
        for machine, job in list(self._cluster.jobs.items()):
            job.continue_processes()
            if not job.is_running():
                self._cluster.start_machine(machine)
        if fault != "drain":
            self.isolations[-1] = self.isolations[-1]._replace(end_ns=time.time_ns())
        self._wait_until_joined()

    def _end_job(self, fault: str) -> None:
        start_ns = time.time_ns()
        if fault == "stop" and not self._cluster.request_stop(self._random.choice(self._machines)):
            raise Stalled("rankscan stop failed")
        if fault == "terminate all":
            self._terminate_machines(self._random.sample(self._machines, len(self._machines)))
        if fault != "power loss":
            self._wait_for_exits(self._machines)
        self._cluster.end_job()
        if fault == "power loss":
            self._record_isolation(fault, start_ns, self._machines)

    def _degrade_machine(self, fault: str) -> None:
        """A host that cannot be evicted keeps its ranks if it is slow, but would fail the job with a failed disk."""
        members = self._list_members()
        victim = self._random.choice(members)
        must_evict = self._count_removable_hosts(members) > 0
        slowness_path = self._cluster.get_log_directory() / f"slow-{victim}"
        start_ns = time.time_ns()
        if fault == "slow host":
            slowness_path.touch()
            must_evict &= not self._has_had_slow_host  # The limit for fewer than eight hosts.
            self._has_had_slow_host = True
        elif must_evict:
            self._cluster.remove_output(victim)
        if must_evict:
            require_condition(lambda: victim not in self._list_members(), f"machine {victim} was not evicted")
        else:
            time.sleep(self._scenario.max_pause_s)
        slowness_path.unlink(missing_ok=True)
        self._wait_until_joined()
        self._record_isolation(fault, start_ns, [])

    def _count_removable_hosts(self, members: list[int]) -> int:
        """Ranks must remain on a majority of --nodes. With --start-timeout, spares do not count."""
        if self._scenario.has_start_timeout:
            members = [machine for machine in members if machine < self._scenario.host_count]
        return len(members) - self._scenario.host_count // 2 - 1

    def _is_balanced(self) -> bool:
        return len(self._list_members()) == self._scenario.host_count

    def _drain_machines(self) -> None:
        members = self._list_members()
        max_count = self._count_removable_hosts(members)
        victims = (self._random.sample(members, self._random.randint(1, max_count)) if max_count > 0
                   else [self._random.choice(self._list_others(members))])
        self._terminate_machines(victims)
        self._wait_for_exits(victims)
        self._wait_for_progress()

    def _terminate_machines(self, machines: list[int]) -> None:
        for machine in machines:
            self._cluster.terminate_machine(machine)
            time.sleep(self._random.uniform(0, 0.02))

    def _isolate_machines(self, fault: str) -> None:
        victims = self._choose_victims(fault)
        start_ns = time.time_ns()
        try:
            self._begin_fault(fault, victims)
            if fault in SHORT_FAULTS or fault == "majority restart":
                time.sleep(self._random.uniform(0, self._scenario.max_pause_s))
            else:
                self._wait_for_progress()
            if fault == "growing partition":
                self._grow_partition(victims)
            if fault in ("restarted partition", "growing partition"):
                self._restart_machines(victims)
            if fault in ("partition", "halves", "restarted partition", "growing partition"):
                time.sleep(self._scenario.max_pause_s)  # The other side gets the time for a takeover of its own.
                self._wait_for_progress()
            if fault in ("three sides", "majority restart"):
                victims = self._machines
            elif fault == "halves" and self._list_members()[0] in victims:
                victims = self._list_others(victims)
        finally:
            self._record_isolation(fault, start_ns, victims)

    def _choose_victims(self, fault: str) -> list[int]:
        """At least one machine with ranks is a victim, and at least one is none."""
        if self._scenario.has_start_timeout:
            require_condition(self._is_balanced, "the returned machines got no ranks")
            self._wait_until_joined()
        members = self._list_members()
        if fault == "broken link":
            return self._random.sample(members, 2)
        victim, survivor = self._random.sample(members, 2)
        minority_count = (len(self._voters) - 1) // 2
        if self._scenario.has_start_timeout:
            minority_count = min(minority_count, self._count_removable_hosts(members))
        counts = {"halves": len(self._voters) // 2, "three sides": minority_count,
                  "majority restart": len(self._voters) // 2 + 1}
        count = counts.get(fault, self._random.randint(1, minority_count))
        victims = [victim, *self._random.sample(sorted(self._voters - {victim, survivor}), count - 1)]
        if fault in ("halves", "partition", "restarted partition"):
            victims += [spare for spare in self._list_others(self._voters) if self._random.random() < 0.5]
        return victims

    def _begin_fault(self, fault: str, victims: list[int]) -> None:
        others = self._list_others(victims)
        if fault in ("empty disk", "old disk", "old state", "replacement", "majority restart"):
            for machine in victims:
                self._cluster.jobs[machine].kill()
                if fault == "empty disk" or (fault == "replacement" and self._random.random() < 0.5):
                    self._cluster.erase_disk(machine)
                    self._reset_spare(machine)
                elif fault == "old state":
                    self._cluster.copy_state(machine, "old-state", "state")
                    self._reset_spare(machine)
        elif fault in ("pause", "short pause"):
            for machine in victims:
                self._cluster.pause_machine(machine)
        elif fault == "no receiving":
            self._cluster.network.block_links(others, victims)
        elif fault == "no sending":
            self._cluster.network.block_links(victims, others)
        elif fault == "broken link":
            self._cluster.network.block_links(victims[:1], victims[1:])
            if self._random.random() < 0.5:
                self._cluster.network.block_links(victims[1:], victims[:1])
        else:
            for side in (victims, others[::2], others[1::2]) if fault == "three sides" else (victims, others):
                self._cluster.network.block_links(side, self._list_others(side))

    def _reset_spare(self, machine: int) -> None:
        """A spare whose state does not show that it has had ranks gets no vote."""
        if machine >= self._scenario.host_count:
            self._voters.remove(machine)

    def _grow_partition(self, victims: list[int]) -> None:
        """Moves one machine at a time to `victims`, until they include a majority of the node ranks."""
        while 2 * sum(machine < self._scenario.host_count for machine in victims) <= self._scenario.host_count:
            require_condition(lambda: self._have_left(victims), f"machines {victims} are cut off, but still vote")
            members = self._list_members()
            if len(members) < 3:
                return
            victim = self._random.choice(members)
            victims.append(victim)
            self._cluster.network.move_machine(victim, victims[:-1], self._list_others(victims))
            self._wait_for_progress()

    def _restart_machines(self, machines: list[int]) -> None:
        """Each either loses its agent, which its launcher restarts, or gets a new launcher."""
        for machine in machines:
            if self._random.random() < 0.5:
                for agent in self._cluster.jobs[machine].list_agents():
                    agent.send_signal(signal.SIGKILL)
            else:
                self._cluster.jobs[machine].kill()
                self._cluster.start_machine(machine)

    def _record_isolation(self, fault: str, start_ns: int, machines: list[int]) -> None:
        self.isolations.append(Isolation(fault, start_ns, time.time_ns(), [str(machine) for machine in machines]))

    def _list_others(self, machines: Iterable[int]) -> list[int]:
        return sorted(set(self._machines) - set(machines))

    def _list_members(self) -> list[int]:
        records = map(read_start_record, find_latest_logs(self._cluster.get_log_directory()))
        return sorted({int(record["machine"]) for record in records if record})

    def _wait_for_exits(self, machines: list[int]) -> None:
        require_condition(lambda: not any(self._cluster.jobs[machine].is_running() for machine in machines),
                          f"the launchers of machines {machines} did not all exit")

    def _wait_for_progress(self) -> None:
        start_ns = time.monotonic_ns()
        directory = self._cluster.get_log_directory()
        require_condition(lambda: have_all_succeeded_since(directory, self._scenario.rank_count, start_ns),
                          "the majority did not continue")
        self._voters.update(self._list_members())

    def _wait_until_joined(self) -> None:
        self._wait_for_progress()
        require_condition(self._have_all_joined, "a machine has not joined the job, or a returned one has no vote")

    def _have_all_joined(self) -> bool:
        self._voters.update(self._list_members())
        statuses = {machine: status for machine in self._machines if (status := self._cluster.get_status(machine))}
        votes = {machine: status.is_voter for machine, status in statuses.items()}
        self._voters.update(machine for machine, is_voter in votes.items() if is_voter)
        return (len(statuses) == len(self._machines) and all(votes[machine] for machine in self._voters)
                and len({status.recovery_count for status in statuses.values()}) == 1
                and all(status.votes == votes for status in statuses.values()))

    def _have_left(self, machines: list[int]) -> bool:
        status = self._cluster.get_status(self._list_members()[0])
        return status is not None and status.votes.keys().isdisjoint(machines)
