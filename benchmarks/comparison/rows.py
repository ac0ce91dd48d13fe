"""The rows of the comparison: each is one rankscan call and the reference that it is measured against."""

import itertools
import math
from dataclasses import dataclass
from typing import Optional, Union

ELEMENT_BYTES = 128
SMALL_ELEMENT_COUNTS = (8, 64)
WITH_TOTAL = "exclusive-scan-with-total"


@dataclass(frozen=True)
class MpiReference:
    """MPI calls. `mode` is a value of mpi_peer's --modes; +barrier replaces +agree in an MPI without ULFM."""

    mode: str
    transport: str = "shm"
    # Long vectors also run with Open MPI's default algorithms, which can beat recursive doubling there.
    is_long_vector: bool = False


@dataclass(frozen=True)
class BarrierReference:
    """The per-core futex barrier between as many processes as the row has ranks."""


@dataclass(frozen=True)
class DepthReference:
    """ceil(log2 p) times the operator cost: the least depth of any scan."""


@dataclass(frozen=True)
class Row:
    group: str
    rank_count: int
    collective: str
    commit: str
    elements: int
    iterations: int
    reference: Union[MpiReference, BarrierReference, DepthReference]
    # The least acceptable value of the reference's time divided by rankscan's. Below 1 for a floor.
    target_ratio: Optional[float]
    operator_cost_us: int = 0
    is_flat: bool = False
    # If positive, the row replays this many generated trades in `iterations` lockstep steps, with `elements` books.
    trade_count: int = 0

    @property
    def label(self) -> str:
        vector_bytes = self.elements * ELEMENT_BYTES
        parts = [
            f"{self.rank_count:,} ranks" + (" over sockets" if self.is_flat else ""),
            f"replay of {self.trade_count:,} trades" if self.trade_count else f"{self.commit} {self.collective}",
            f"{vector_bytes >> 20} MiB" if vector_bytes >= 1 << 20 else f"{self.elements} elements",
        ]
        if self.operator_cost_us:
            parts.append(f"+{self.operator_cost_us} µs")
        return ", ".join(parts)

    def compute_least_depth_us(self) -> float:
        return math.ceil(math.log2(self.rank_count)) * self.operator_cost_us

    def make_call_arguments(self) -> list[str]:
        """The arguments of `rankscan bench` that determine the call and the layout."""
        options = {
            "-n": self.rank_count,
            "--collective": self.collective,
            "--commit": self.commit,
            "--elements": self.elements,
            "--operator-cost": f"{self.operator_cost_us}us",
        }
        return [str(word) for option in options.items() for word in option] + (["--flat"] if self.is_flat else [])


def list_short_vector_rows(rank_count: int, elements: int) -> list[Row]:
    agreed = "exscan+bcast+agree"
    return [
        Row("dedicated", rank_count, WITH_TOTAL, "blocking", elements, 30_000, MpiReference(agreed), 3),
        Row("dedicated", rank_count, "exclusive-scan", "blocking", elements, 30_000, MpiReference("exscan"), 2),
        Row("sockets", rank_count, WITH_TOTAL, "deferred", elements, 5000, MpiReference(agreed, "tcp"), 3, 0, True),
        Row("operator-cost", rank_count, WITH_TOTAL, "deferred", elements, 4000, DepthReference(), 1 / 1.25, 10),
        Row("operator-cost", rank_count, WITH_TOTAL, "deferred", elements, 500, DepthReference(), 1 / 1.25, 100),
        Row("ranks-256", 256, WITH_TOTAL, "blocking", elements, 3000, MpiReference("exscan+bcast"), None),
        Row("ranks-1000", 1000, WITH_TOTAL, "blocking", elements, 1500, MpiReference("exscan+bcast"), 10),
        Row("ranks-3000", 3000, WITH_TOTAL, "deferred", elements, 500, BarrierReference(), 1 / 1.5),
        Row("ranks-4096", 4096, WITH_TOTAL, "deferred", elements, 500, BarrierReference(), 1 / 1.5),
    ]


def list_blocking_call_rows(rank_count: int, elements: int, transport: str) -> list[Row]:
    calls = [
        ("exclusive-scan", "exscan+barrier", 2),
        (WITH_TOTAL, "exscan+bcast+barrier", 2),
        ("all-reduce", "allreduce+barrier", 2),
        ("all-reduce", "allreduce", 1),
    ]
    is_flat = transport == "tcp"
    return [
        Row("blocking-sockets" if is_flat else "blocking-shared-memory", rank_count, collective, "blocking", elements,
            3000 if is_flat else 30_000, MpiReference(mode, transport), target_ratio, is_flat=is_flat)
        for collective, mode, target_ratio in calls
    ]


def list_long_vector_rows(rank_count: int, mebibytes: int) -> list[Row]:
    elements = (mebibytes << 20) // ELEMENT_BYTES
    iterations = max(3, 128 // mebibytes)
    calls = [
        ("exclusive-scan", "exscan", 2),
        # In a linear scan the low ranks never wait, so consecutive calls overlap. The barrier prevents that.
        ("exclusive-scan", "exscan+barrier", None),
        ("inclusive-scan", "scan", 2),
        ("reduce", "reduce", 1),
        ("all-reduce", "allreduce", 1),
    ]
    return [
        Row(f"long-{mebibytes}mib", rank_count, collective, "blocking", elements, iterations,
            MpiReference(mode, is_long_vector=True), target_ratio)
        for collective, mode, target_ratio in calls
    ]


def count_dedicated_ranks(core_count: int) -> int:
    """Rows with a core for each rank leave a quarter of the cores unused."""
    return min(24, max(2, core_count * 3 // 4))


def list_rows(core_count: int) -> list[Row]:
    """Returns all rows, by group."""
    rank_count = count_dedicated_ranks(core_count)
    rows = [row for elements in SMALL_ELEMENT_COUNTS for row in list_short_vector_rows(rank_count, elements)]
    blocking_rank_counts = sorted({min(count, rank_count) for count in (8, 13, 24)})
    for arguments in itertools.product(blocking_rank_counts, SMALL_ELEMENT_COUNTS, ("tcp", "shm")):
        rows += list_blocking_call_rows(*arguments)
    rows += [row for mebibytes in (1, 16, 64) for row in list_long_vector_rows(rank_count, mebibytes)]
    rows += [Row("night", night_rank_count, WITH_TOTAL, "deferred", 8, 20_000, BarrierReference(), 1 / 2,
                 trade_count=3_000_000_000) for night_rank_count in (4096, 3000)]
    groups = [row.group for row in rows]
    return sorted(rows, key=lambda row: groups.index(row.group))
