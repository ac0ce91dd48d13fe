"""The calls of exchange_recorder.py, their inputs, and the outputs that docs/reference/cpp-api.md specifies."""

import dataclasses
import functools
import random
import zlib
from typing import Optional

import numpy as np

EXCHANGES = ("all_gather", "gather", "scatter", "all_to_all")
SCANS = ("all_reduce", "exclusive_scan_with_total", "inclusive_scan")
EXCHANGE_DTYPES = ("u1", "u2", "V3", "u8", "u8", "V1000", "V70001")
MAX_BLOCK_BYTES = 6 << 20
RANDOM_BYTES = np.frombuffer(random.Random(0).randbytes(2 * MAX_BLOCK_BYTES), np.uint8)


@dataclasses.dataclass(frozen=True)
class Case:
    collective: str
    dtype: np.dtype
    root: int
    counts: list[list[int]]  # The elements from each source to each destination. A scan has counts[0][0] elements.
    has_counts: bool  # Otherwise the blocks are equal, and the call omits the lists.
    output_shift: Optional[int]  # The output's offset from the input in elements, or None for separate buffers.
    is_builtin: bool  # A scan's operator is SUM, or else compose_maps.
    defect: str  # "count", "root", "dtype" or "collective": the argument that is wrong on `defect_rank`.
    defect_rank: int


def draw_counts(generator: random.Random, rank_count: int, element_bytes: int, is_equal: bool) -> list[list[int]]:
    def draw_count(max_bytes: int) -> int:
        return int(max_bytes ** generator.random()) // element_bytes + generator.randrange(2)

    max_bytes = generator.choice((1, 100, 100, 5000, 5000, MAX_BLOCK_BYTES // rank_count**2))
    if is_equal:
        return [[draw_count(max_bytes)] * rank_count] * rank_count
    density = generator.choice((0, 0.1, 0.5, 1))
    counts = [[draw_count(max_bytes) if generator.random() < density else 0 for _ in range(rank_count)]
              for _ in range(rank_count)]
    if generator.random() < 0.1:
        counts[generator.randrange(rank_count)][generator.randrange(rank_count)] = \
            generator.randrange(MAX_BLOCK_BYTES // 4) // element_bytes
    return counts


@functools.lru_cache(maxsize=64)
def make_case(step: int, rank_count: int) -> Case:
    generator = random.Random(step)
    collective = generator.choice(EXCHANGES + SCANS)
    dtype = np.dtype(generator.choice(EXCHANGE_DTYPES) if collective in EXCHANGES else "u8")
    root = generator.randrange(rank_count)
    has_counts = generator.random() < 0.8
    counts = draw_counts(generator, rank_count, dtype.itemsize, not has_counts)
    output_shift = generator.choice((None, None, 0, 1, -1, 37))
    if collective == "all_gather":
        counts = [[max(row)] * rank_count for row in counts]
    elif collective in ("gather", "scatter"):
        sizes = [max(row) for row in counts]
        counts = [[sizes[source] * (destination == root) if collective == "gather"
                   else sizes[destination] * (source == root) for destination in range(rank_count)]
                  for source in range(rank_count)]
    elif collective in SCANS:
        is_long = generator.random() < 0.04
        counts = [[2 * generator.randint(1, MAX_BLOCK_BYTES // 16 if is_long else generator.choice((4, 4, 40)))]]
        output_shift = generator.choice((None, 0))
    defects = ["count", "dtype", "collective"] + ["root"] * (collective in ("gather", "scatter"))
    has_defect = collective in EXCHANGES and rank_count > 1 and generator.random() < 0.03
    return Case(collective, dtype, root, counts, has_counts, output_shift, generator.random() < 0.6,
                generator.choice(defects) if has_defect else "", generator.randrange(rank_count))


def get_block(case: Case, identity: int, source: int, destination: int) -> np.ndarray:
    """Returns the bytes that `source` sends to `destination`, or the input of a scan."""
    if case.collective == "all_gather" or case.collective in SCANS:
        destination = 0
    count = case.counts[0][0] if case.collective in SCANS else case.counts[source][destination]
    offset = zlib.crc32(f"{identity} {source} {destination}".encode()) % MAX_BLOCK_BYTES // 8 * 8
    block = RANDOM_BYTES[offset:offset + count * case.dtype.itemsize]
    # Odd factors keep every rank's input in the composition.
    return (block.view(np.uint64) | np.uint64(1)).view(np.uint8) if case.collective in SCANS else block


def compose_maps(lower: np.ndarray, upper: np.ndarray) -> np.ndarray:
    """Each row is the factor and the offset of x -> factor * x + offset, modulo 2^64."""
    result = lower * upper[:, :1]
    result[:, 1] += upper[:, 1]
    return result


@functools.lru_cache(maxsize=64)
def compute_checksums(step: int, identity: int, rank_count: int) -> list[list[int]]:
    """Returns the CRC-32 of each output of each rank."""
    case = make_case(step, rank_count)
    ranks = range(rank_count)
    if case.collective in EXCHANGES:
        return [[zlib.crc32(b"".join(get_block(case, identity, source, rank) for source in ranks))] for rank in ranks]
    state = np.tile(np.array([0 if case.is_builtin else 1, 0], np.uint64), (case.counts[0][0] // 2, 1))
    prefixes = [zlib.crc32(state)]
    for rank in ranks:
        operand = get_block(case, identity, rank, 0).view(np.uint64).reshape(-1, 2)
        state = state + operand if case.is_builtin else compose_maps(state, operand)
        prefixes.append(zlib.crc32(state))
    return [{"all_reduce": [prefixes[-1]], "exclusive_scan_with_total": [prefixes[rank], prefixes[-1]],
             "inclusive_scan": [prefixes[rank + 1]]}[case.collective] for rank in ranks]
