#!/usr/bin/python3
"""Measures a job on capped, shared and lossy links with an MTU of 1,500, in network namespaces of its own."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from comparison.options import BINARY_DIRECTORY

CREATE_HOSTS = Path(__file__).resolve().parents[1] / "tests/process/network/create-hosts"
CAPPED_HOST = 1
# The cap begins once the job has moved this many bytes over the link, and so after its calibration.
CAP_AFTER_BYTES = 4_000_000
TCP_PAYLOAD_FRACTION = 1448 / 1514
CASE_HELP = ("clean; capped; lossy; or in:ALGORITHM or out:ALGORITHM, for a capped link that a TCP flow with that "
             "congestion control shares")


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def count_link_bytes() -> int:
    """Returns the bytes that the capped host has sent so far, dropped ones included."""
    counters = json.loads(run_command("ip -json -stats link show access"))[0]["stats64"]
    return int(counters["rx"]["bytes"])


def start_on_host(stack: ExitStack, host: int, command: str) -> "subprocess.Popen[str]":
    process = stack.enter_context(
        subprocess.Popen(f"ip netns exec host{host} {command}".split(), stdout=subprocess.PIPE, text=True))
    stack.callback(process.terminate)
    return process


class Benchmark:
    def __init__(self, options: argparse.Namespace, key_file: Path) -> None:
        self._options = options
        self._key_file = key_file

    def measure_case(self, program: Path, case: str) -> dict[str, Any]:
        options = self._options
        self._set_link_rate(10 * options.mbit_s)
        run_command("nft flush ruleset")
        if case == "lossy":
            run_command("nft add table bridge loss ; add chain bridge loss hops { type filter hook forward priority 0 ;"
                        " } ; add rule bridge loss hops oifname port* numgen random mod 100 == 0 drop")
        start_bytes = count_link_bytes()
        with ExitStack() as stack:
            launchers = [
                start_on_host(stack, host, f"{program} {options.job} --json --no-pin --cores 1 --nodes {options.hosts} "
                              f"--node-rank {host} --rendezvous 10.9.0.1:7000 --key-file {self._key_file}")
                for host in range(options.hosts)]
            if case not in ("clean", "lossy"):
                while launchers[0].poll() is None and count_link_bytes() - start_bytes < CAP_AFTER_BYTES:
                    time.sleep(0.005)
                self._set_link_rate(options.mbit_s)
            tcp_flow = self._start_tcp_flow(stack, case) if ":" in case else None
            output = launchers[0].communicate()[0]
            if any(launcher.wait() != 0 for launcher in launchers):
                return {"failed": True}
            result: dict[str, Any] = json.loads(output)
            result["link_bytes"] = count_link_bytes() - start_bytes
            if tcp_flow is not None:
                tcp_flow.terminate()
                intervals = [entry["sum"] for entry in json.loads(tcp_flow.communicate()[0])["intervals"]]
                bit_s = sum(8 * entry["bytes"] for entry in intervals) / sum(entry["seconds"] for entry in intervals)
                result["tcp_share"] = round(bit_s / TCP_PAYLOAD_FRACTION / (1e6 * options.mbit_s), 2)
        return result

    def _set_link_rate(self, mbit_s: int) -> None:
        queue = f"root tbf rate {mbit_s}mbit burst 32k latency {self._options.queue_ms}ms"
        run_command(f"tc qdisc replace dev port{CAPPED_HOST} {queue}")
        if self._options.host_queue:
            run_command(f"tc -netns host{CAPPED_HOST} qdisc replace dev eth0 {queue}")
        else:
            run_command(f"tc qdisc replace dev uplink {queue}")

    def _start_tcp_flow(self, stack: ExitStack, case: str) -> "subprocess.Popen[str]":
        """Returns the receiver. The flow's other end is a host outside the job."""
        direction, algorithm = case.split(":")
        hosts = (CAPPED_HOST, self._options.hosts)
        sender, receiver = hosts if direction == "out" else reversed(hosts)
        server = start_on_host(stack, receiver, "iperf3 --server --one-off --json")
        while not run_command(f"ss --net host{receiver} --no-header --listening --tcp sport 5201"):
            time.sleep(0.005)
        start_on_host(stack, sender, f"iperf3 --client 10.9.0.{receiver + 1} --time 0 --congestion {algorithm} "
                      "--logfile /dev/null")
        return server


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, nargs="+", default=[BINARY_DIRECTORY / "rankscan"],
                        help="rankscan commands to run alternately")
    parser.add_argument("--cases", nargs="+", help=CASE_HELP,
                        default=["clean", "capped", "lossy", "in:cubic", "out:cubic"])
    parser.add_argument("--job", help="a bench or replay command without launch options",
                        default="bench -n 8 --collective all-reduce --algorithm two-tree --operator sum "
                        "--elements 131072 --warmup 6 --iterations 25")
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--mbit-s", type=int, default=100, help="the cap; the link starts at ten times this rate")
    parser.add_argument("--queue-ms", type=int, default=20, help="the length of the capped link's queues")
    parser.add_argument("--host-queue", action="store_true", help="put the outgoing queue inside the capped host")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if not options.isolated:
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.execvp("unshare", ["unshare", "--map-root-user", "--mount", "--net", sys.executable, *sys.argv,
                              "--isolated"])
    run_command(f"{CREATE_HOSTS} {options.hosts + 1}")
    keys = ("failed", "mean_us", "max_us", "replay_seconds", "recovery_count", "link_bytes", "tcp_share")
    with tempfile.TemporaryDirectory() as directory:
        key_file = Path(directory) / "job.key"
        run_command(f"{options.programs[0]} keygen {key_file}")
        benchmark = Benchmark(options, key_file)
        for case in options.cases:
            for program in options.programs * options.repeats:
                result = benchmark.measure_case(program, case)
                print(case, program, *(f"{key}={result[key]}" for key in keys if key in result), flush=True)


if __name__ == "__main__":
    main()
