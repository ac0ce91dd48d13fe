"""Runs both sides of the rows, alternately."""

import itertools
from dataclasses import dataclass
from pathlib import Path

from comparison.commands import run_bench, run_for_records
from comparison.peers import Launch, Peer, list_launches
from comparison.results import RowResult
from comparison.rows import BarrierReference, DepthReference, MpiReference

PEER_LOOP_SECONDS = 0.3
OVERSUBSCRIBED_PEER_LOOP_SECONDS = 1.0


@dataclass(frozen=True)
class Machine:
    binary_directory: Path
    core_count: int
    peers: list[Peer]
    timeout_s: float


def measure_replay(machine: Machine, result: RowResult, repetition: int) -> None:
    """The sequential replay takes a minute, so later repetitions are compared with the first one's verified digest."""
    row = result.row
    digests = {record["digest"] for record in result.rankscan.records.values()}
    command = [str(machine.binary_directory / "rankscan"), "replay", "-n", str(row.rank_count),
               "--generate", str(row.trade_count), "--steps", str(row.iterations), "--books", str(row.elements),
               "--window", "1", "--json", *([] if digests else ["--verify"])]
    for record in run_for_records(command, {}, machine.timeout_s):
        record["verified"] |= record["digest"] in digests
        result.rankscan.add_record(repetition, record)


def measure_bench(machine: Machine, result: RowResult, repetition: int) -> None:
    arguments = [*result.row.make_call_arguments(), "--iterations", str(result.row.iterations)]
    for record in run_bench(machine.binary_directory, arguments, machine.timeout_s):
        result.rankscan.add_record(repetition, record)


def measure_floor(machine: Machine, result: RowResult, repetition: int) -> None:
    row = result.row
    if isinstance(row.reference, DepthReference):
        result.get_reference("least depth").add_record(repetition, {"mean_us": row.compute_least_depth_us()})
    elif isinstance(row.reference, BarrierReference):
        command = [str(machine.binary_directory / "barrier_floor"), "-n", str(row.rank_count)]
        for record in run_for_records(command, {}, machine.timeout_s):
            result.get_reference("futex barrier").add_record(repetition, record)


def measure_peer(machine: Machine, launch: Launch, results: dict[tuple[str, int], RowResult], repetition: int) -> None:
    """`results` maps a mode and an element count to the row that needs them."""
    is_oversubscribed = launch.rank_count > machine.core_count
    command = launch.make_command(machine.core_count) + [
        "--modes", ",".join(sorted({mode for mode, _ in results})),
        "--elements", ",".join(str(count) for count in sorted({count for _, count in results})),
        "--seconds", str(OVERSUBSCRIBED_PEER_LOOP_SECONDS if is_oversubscribed else PEER_LOOP_SECONDS),
    ]
    for record in run_for_records(command, launch.make_environment(machine.core_count), machine.timeout_s):
        if result := results.get((record["mode"], record["elements"])):
            result.get_reference(f"{launch.name} {record['mode']}").add_record(repetition, record)


def group_by_launch(peers: list[Peer], results: list[RowResult]) -> dict[Launch, dict[tuple[str, int], RowResult]]:
    launches: dict[Launch, dict[tuple[str, int], RowResult]] = {}
    for result, peer in itertools.product(results, peers):
        row = result.row
        if isinstance(row.reference, MpiReference):
            for launch in list_launches(peer, row.rank_count, row.reference):
                launches.setdefault(launch, {})[peer.resolve_mode(row.reference.mode), row.elements] = result
    return launches


def measure_group(machine: Machine, results: list[RowResult], repetition_count: int) -> None:
    """Each repetition runs rankscan and then the references, so that a slow period of the machine affects both."""
    for repetition in range(repetition_count):
        for result in results:
            measure_rankscan = measure_replay if result.row.trade_count else measure_bench
            measure_rankscan(machine, result, repetition)
            measure_floor(machine, result, repetition)
        for launch, launch_results in group_by_launch(machine.peers, results).items():
            measure_peer(machine, launch, launch_results, repetition)
