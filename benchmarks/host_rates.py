#!/usr/bin/python3
"""Measures the network and disk rates that bound a night. Start it on all hosts at once, on a trusted network."""

import argparse
import json
import mmap
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUFFER_BYTES = 1 << 20
CONNECT_TIMEOUT_S = 60


def connect_to_peer(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def send_zeros(connection: socket.socket, byte_count: int) -> None:
    with connection:
        for _ in range(0, byte_count, BUFFER_BYTES):
            connection.sendall(bytes(BUFFER_BYTES))


def count_received_bytes(connection: socket.socket) -> int:
    buffer = bytearray(BUFFER_BYTES)
    with connection:
        return sum(iter(lambda: connection.recv_into(buffer), 0))


def measure_network(hosts: list[str], host_index: int, port: int, byte_count: int) -> dict[str, float]:
    """Every host sends byte_count, divided among all others. The CPU time includes the kernel's and a tunnel's."""
    peers = hosts[host_index + 1:] + hosts[:host_index]
    with socket.create_server(("", port), backlog=len(hosts)) as listener, ThreadPoolExecutor(2 * len(peers)) as pool:
        outgoing = [connect_to_peer(peer, port) for peer in peers]
        incoming = [listener.accept()[0] for _ in peers]
        # A barrier, so that all hosts start together.
        for connection in outgoing:
            connection.sendall(b"\0")
        for connection in incoming:
            connection.recv(1)
        start_s, start_cpu_s = time.monotonic(), read_busy_seconds()
        senders = [pool.submit(send_zeros, connection, byte_count // len(peers)) for connection in outgoing]
        received_bytes = sum(pool.map(count_received_bytes, incoming))
        for sender in senders:
            sender.result()
    return {"network_mb_per_second": received_bytes / (time.monotonic() - start_s) / 1e6,
            "network_cpu_ns_per_byte": (read_busy_seconds() - start_cpu_s) * 1e9 / received_bytes}


def read_busy_seconds() -> float:
    """The CPU time of the whole machine since its start."""
    user, nice, system, _, _, interrupt, soft_interrupt = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupt + soft_interrupt) / os.sysconf("SC_CLK_TCK")


def measure_disk(directory: Path, byte_count: int) -> dict[str, float]:
    buffer = mmap.mmap(-1, 8 * BUFFER_BYTES)  # Aligned for direct I/O.
    buffer.write(os.urandom(len(buffer)))
    descriptor = os.open(directory, os.O_TMPFILE | os.O_WRONLY | os.O_DIRECT)
    start_s = time.monotonic()
    written_bytes = sum(os.write(descriptor, buffer) for _ in range(0, byte_count, len(buffer)))
    os.fsync(descriptor)
    seconds = time.monotonic() - start_s
    os.close(descriptor)
    return {"disk_mb_per_second": written_bytes / seconds / 1e6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk that is to be measured")
    parser.add_argument("--hosts", required=True, help="the names of all hosts, separated by commas")
    parser.add_argument("--node-rank", type=int, required=True, help="this host's index in --hosts")
    parser.add_argument("--port", type=int, default=9100)
    parser.add_argument("--bytes", type=int, default=1 << 29, help="sent and written by each host")
    arguments = parser.parse_args()
    rates = measure_network(arguments.hosts.split(","), arguments.node_rank, arguments.port, arguments.bytes)
    rates |= measure_disk(arguments.directory, arguments.bytes)
    print(json.dumps({name: round(rate, 1) for name, rate in rates.items()}))


if __name__ == "__main__":
    main()
