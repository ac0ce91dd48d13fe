#!/usr/bin/python3
"""Compares the rate of long calls with that of TCP, alternately. Start it on all hosts at once, on a trusted network.

Node 0 prints one JSON line for each measurement. A rate counts the bytes that a host sends to the other hosts.
"""

import argparse
import json
import subprocess
from pathlib import Path

from host_rates import measure_network


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True, help="the names of all hosts, separated by commas")
    parser.add_argument("--node-rank", type=int, required=True, help="this host's index in --hosts")
    parser.add_argument("--key-file", required=True, help="the job key, from `rankscan keygen`")
    parser.add_argument("--binaries", type=Path, required=True, help="the directory of rankscan and bulk_benchmark")
    parser.add_argument("--port", type=int, default=9100, help="the first of two ports for each repetition")
    parser.add_argument("--ranks-per-host", type=int, default=1)
    parser.add_argument("--tcp-bytes", type=int, default=1 << 27, help="sent by each host")
    parser.add_argument("--repetitions", type=int, default=2)
    parser.add_argument("benchmark_options", nargs="*", help="after --, the options of bulk_benchmark")
    return parser.parse_args()


def run_calls(arguments: argparse.Namespace, hosts: list[str], port: int) -> None:
    command = [arguments.binaries / "rankscan", "run", "-n", arguments.ranks_per_host * len(hosts), "--nodes",
               len(hosts), "--node-rank", arguments.node_rank, "--rendezvous", f"{hosts[0]}:{port}", "--key-file",
               arguments.key_file, "--timeout", "30s", "--", arguments.binaries / "bulk_benchmark",
               *arguments.benchmark_options]
    subprocess.run([str(word) for word in command], check=True)


def main() -> None:
    arguments = parse_arguments()
    hosts = arguments.hosts.split(",")
    for port in range(arguments.port, arguments.port + 2 * arguments.repetitions, 2):
        rates = measure_network(hosts, arguments.node_rank, port, arguments.tcp_bytes)
        if arguments.node_rank == 0:
            print(json.dumps({"call": "tcp"} | {name: round(rate, 1) for name, rate in rates.items()}), flush=True)
        run_calls(arguments, hosts, port + 1)


if __name__ == "__main__":
    main()
