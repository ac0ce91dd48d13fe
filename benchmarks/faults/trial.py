"""One run of the replay with a list of faults, on the hosts of this machine."""

import contextlib
import json
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from comparison.commands import Record
from faults.cases import Fault
from faults.host import Host
from faults.progress import Sample, format_changes, is_port_closed, measure_stall, read_sample
from whole_night import Night

POLL_INTERVAL_S = 0.02
IDLE_POLL_INTERVAL_S = 0.5
EXIT_TIMEOUT_S = 6
METRICS_PORT_COUNT = 50


class Trial:
    def __init__(self, night: Night, index: int, label: str) -> None:
        self._night = night
        arguments = night.arguments
        # Consecutive trials use different ports, so a host cannot take the next job for the one that has ended.
        self._metrics = f"{arguments.rendezvous.split(':')[0]}:{arguments.metrics_port + index % METRICS_PORT_COUNT}"
        self._job_ended = threading.Event()
        self._samples: list[Sample] = []
        self._fault_samples: list[Sample] = []
        log_directory = arguments.logs or night.root / "logs"
        log_directory.mkdir(parents=True, exist_ok=True)
        self._sample_path = log_directory / f"{label}-progress.txt"
        self._hosts = {
            host: Host(self._make_command(host), night.get_directory(host), log_directory / f"{label}-{host}.log",
                       self._job_ended) for host in [*night.hosts, *([arguments.nodes] if night.is_emulated else [])]}

    def _make_command(self, host: int) -> list[str]:
        generated_count = self._night.arguments.generate
        workload = ["--generate", str(generated_count)] if generated_count else self._night.make_file_options()
        return [*self._night.make_command(host), *workload, "--log-format", "text",
                *(["--metrics", self._metrics] if host == 0 else [])]

    def run_job(self, faults: Iterator[Fault]) -> Record:
        """Returns the measurements on the machine with host 0, and an empty record elsewhere."""
        start_s = time.monotonic()
        with ThreadPoolExecutor(4 * len(self._hosts)) as executor:
            try:
                for index, host in self._hosts.items():
                    if index < self._night.arguments.nodes:
                        host.start_launcher()
                injections = self._follow_job(faults, executor, start_s + self._night.arguments.time_limit)
                seconds = time.monotonic() - start_s
                self._job_ended.set()
                for injection in injections:
                    injection.result()
                self._check_hosts()
                return self._describe_job(seconds) if 0 in self._hosts else {}
            finally:
                self._job_ended.set()
                self._sample_path.write_text(format_changes(self._samples, self._fault_samples))
                for host in self._hosts.values():
                    with host.lock:
                        host.kill_host()

    def _follow_job(self, faults: Iterator[Fault], executor: ThreadPoolExecutor, end_s: float) -> list[Future[None]]:
        """Injects the faults as they become due, until host 0 has exited."""
        observer = self._hosts.get(0)
        own_faults = (fault for fault in faults if observer or fault.host in self._hosts
                      or time.monotonic() + fault.delay_s > end_s)  # The last condition ends an endless list.
        fault = next(own_faults, None)
        injections = []
        while observer is None or observer.is_running():
            if time.monotonic() > end_s:
                raise RuntimeError(f"the job has exceeded --time-limit; its last sample is {self._samples[-1:]}")
            if sample := read_sample(self._metrics):
                self._samples.append(sample)
            elif self._samples and observer is None and is_port_closed(self._metrics):
                break
            while sample and fault and self._is_due(fault, sample):
                self._fault_samples.append(sample)
                if fault.host in self._hosts:
                    injections.append(executor.submit(self._inject_fault, fault))
                fault = next(own_faults, None)
            time.sleep(POLL_INTERVAL_S if observer or fault else IDLE_POLL_INTERVAL_S)
        return injections

    def _is_due(self, fault: Fault, sample: Sample) -> bool:
        if fault.stage:
            return sample.has_reached(fault.stage, fault.fraction)
        first = next((earlier for earlier in self._samples if earlier.is_running), None)
        return first is not None and sample.time_s >= first.time_s + fault.delay_s

    def _inject_fault(self, fault: Fault) -> None:
        host = self._hosts[fault.host]
        with host.lock:
            fault.inject(host)

    def _check_hosts(self) -> None:
        """A host that has started too late to find the job still waits, and is not checked."""
        deadline_s = time.monotonic() + EXIT_TIMEOUT_S
        for index, host in self._hosts.items():
            if host.launcher is None:
                continue
            with contextlib.suppress(subprocess.TimeoutExpired):
                if status := host.launcher.wait(max(deadline_s - time.monotonic(), 0)):
                    raise RuntimeError(f"the launcher of host {index} exited with status {status}; expected 0")
                closing_path = host.directory / "closing.csv"
                if not self._night.arguments.generate and closing_path.exists():
                    self._night.check_books(closing_path)

    def _describe_job(self, seconds: float) -> Record:
        # A host without ranks prints no result.
        report = json.loads(max(((host.directory / "result.json").read_text() for host in self._hosts.values()
                                 if host.launcher), key=len) or "{}")
        record: Record = {"seconds": round(seconds, 2), "fault_count": len(self._fault_samples),
                          **{key: report.get(key) for key in ("digest", "recovery_count", "eviction_count")}}
        if self._fault_samples:
            first = self._fault_samples[0]
            record["stall_seconds"] = round(measure_stall(self._samples, first), 2)
            grown = next((sample for sample in self._samples
                          if sample.is_running and sample.host_count > self._night.arguments.nodes), None)
            if grown:
                record["join_seconds"] = round(grown.time_s - first.time_s, 2)
        return record
