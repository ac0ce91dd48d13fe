"""The calls of the plan sweep, and the values that a user can force for each."""

import math
from dataclasses import dataclass

from comparison.rows import ELEMENT_BYTES, SMALL_ELEMENT_COUNTS, count_dedicated_ranks, list_short_vector_rows

Options = tuple[str, ...]

VECTOR_SIZES = {"8b": 8, "1kib": 1 << 10, "8kib": 8 << 10, "64kib": 64 << 10, "256kib": 256 << 10, "1mib": 1 << 20,
                "4mib": 4 << 20, "16mib": 16 << 20, "256mib": 256 << 20}
SEGMENT_SIZES = tuple(1 << shift for shift in range(13, 21))
RADIX_ALGORITHMS = ("two-phase", "shift-doubling", "123-doubling", "doubling", "circulant", "butterfly", "tree")
FIXED_RADIX_ALGORITHMS = ("binary-tree", "two-tree", "linear", "all-gather")
SIZE_TARGET = 1.2
SHORT_VECTOR_TARGET = 1.1


@dataclass(frozen=True)
class Layout:
    name: str
    rank_count: int
    endpoint_count: int
    max_vector_bytes: int = 16 << 20

    def make_arguments(self) -> Options:
        nodes = ("--virtual-nodes", str(self.endpoint_count)) if self.endpoint_count > 1 else ()
        return ("-n", str(self.rank_count), *nodes)


@dataclass(frozen=True)
class Case:
    group: str
    label: str
    layout: Layout
    arguments: Options
    vector_bytes: int
    max_ratio: float  # The greatest acceptable value of the default's time divided by that of a forced plan.

    def list_axes(self, core_count: int) -> list[list[Options]]:
        """Returns the values of each option that affects this case."""
        endpoint_count = self.layout.endpoint_count
        lane_count = min(self.layout.rank_count, core_count) // endpoint_count
        can_slice = lane_count == self.layout.rank_count
        axes = [list_patterns(endpoint_count), list_lane_shapes(lane_count, can_slice),
                list_segment_options(self.vector_bytes)]
        return [axis for axis in axes if axis]


def list_radices(member_count: int) -> list[int]:
    """The least radix for each round count, as a greater one only adds messages."""
    round_counts = range(1, math.ceil(math.log2(member_count)) + 1)
    return sorted({next(radix for radix in range(2, member_count + 1) if radix**count >= member_count)
                   for count in round_counts})


def list_patterns(endpoint_count: int) -> list[Options]:
    if endpoint_count == 1:
        return []
    patterns: list[Options] = [("--algorithm", name) for name in FIXED_RADIX_ALGORITHMS]
    return patterns + [("--algorithm", name, "--radix", str(radix))
                       for name in RADIX_ALGORITHMS for radix in list_radices(endpoint_count)]


def list_lane_shapes(lane_count: int, can_slice: bool) -> list[Options]:
    if lane_count < 2:
        return []
    names = ["central", "sklansky", "chain", "fenwick"] + (["sliced"] if can_slice else [])
    shapes: list[Options] = [("--lane-shape", name) for name in names]
    return shapes + [("--lane-shape", "butterfly", "--lane-radix", str(radix)) for radix in list_radices(lane_count)]


def list_segment_options(vector_bytes: int) -> list[Options]:
    """A segment of the vector's own size forces a single step."""
    sizes = [size for size in SEGMENT_SIZES if size <= vector_bytes]
    return [("--segment-bytes", str(size)) for size in sizes] if len(sizes) > 1 else []


def list_size_cases(layout: Layout, collective: str) -> list[Case]:
    cases = []
    for name, vector_bytes in VECTOR_SIZES.items():
        operator, element_bytes = ("sum", 8) if vector_bytes < ELEMENT_BYTES else ("affine", ELEMENT_BYTES)
        arguments = (*layout.make_arguments(), "--collective", collective, "--operator", operator,
                     "--elements", str(vector_bytes // element_bytes))
        label = f"{layout.rank_count} ranks on {layout.endpoint_count} hosts, {collective}, {vector_bytes:,} bytes"
        if vector_bytes <= layout.max_vector_bytes:
            cases.append(Case(f"{layout.name}-{name}", label, layout, arguments, vector_bytes, SIZE_TARGET))
    return cases


def list_cases(core_count: int, collective: str) -> list[Case]:
    """Returns the vector sizes of each layout in ascending order, then the short-vector rows of the comparison."""
    rank_count = count_dedicated_ranks(core_count)
    node_count = max(2, rank_count * 2 // 3)
    layouts = [
        Layout("host", rank_count, 1, VECTOR_SIZES["256mib"]),
        Layout("shared-cores", 4 * core_count, 1),
        Layout("few-nodes", rank_count, min(4, rank_count)),
        Layout("many-nodes", node_count, node_count, VECTOR_SIZES["256mib"]),
    ]
    cases = [case for layout in layouts for case in list_size_cases(layout, collective)]
    for elements in SMALL_ELEMENT_COUNTS:
        for row in list_short_vector_rows(rank_count, elements):
            layout = Layout(row.group, row.rank_count, row.rank_count if row.is_flat else 1)
            cases.append(Case(row.group, row.label, layout, tuple(row.make_call_arguments()),
                              elements * ELEMENT_BYTES, SHORT_VECTOR_TARGET))
    return cases
