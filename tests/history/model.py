"""The expected outputs of the recorder's calls: a sequential fold of the inputs that recorder/workload.cpp makes."""

import functools
import itertools
import struct
from typing import NamedTuple, Optional

WORD_MASK = 2**64 - 1


class Output(NamedTuple):
    """What the recorder logs of a vector: its checksum, and the words of its last element."""

    checksum: int
    factor: int
    offset: int


def mix_bits(value: int) -> int:
    value &= WORD_MASK
    value = ((value ^ (value >> 30)) * 0xBF58476D1CE4E5B9) & WORD_MASK
    value = ((value ^ (value >> 27)) * 0x94D049BB133111EB) & WORD_MASK
    return value ^ (value >> 31)


def make_input(identity: int, rank: int) -> tuple[int, int, int]:
    """Returns (factor, offset, stride). Element i is x -> factor * x + offset + i * stride."""
    factor = mix_bits(mix_bits(identity + 1) + rank + 1) | 1
    offset = mix_bits(factor)
    return factor, offset, mix_bits(offset)


@functools.cache
def sum_weights(count: int) -> tuple[int, int, int]:
    """Returns the checksum's coefficients of factor, offset and stride, for `count` elements."""
    weights = [mix_bits(index + 1) | 1 for index in range(2 * count)]
    return sum(weights[0::2]), sum(weights[1::2]), sum(index * weight for index, weight in enumerate(weights[1::2]))


def describe_vector(terms: tuple[int, int, int], count: int) -> Output:
    factor, offset, stride = terms
    factor_weight, offset_weight, stride_weight = sum_weights(count)
    checksum = factor * factor_weight + offset * offset_weight + stride * stride_weight
    return Output(checksum & WORD_MASK, factor, (offset + (count - 1) * stride) & WORD_MASK)


def compose_exactly(lower: tuple[int, int, int], upper: tuple[int, int, int]) -> tuple[int, int, int]:
    factor, offset, stride = upper
    return (factor * lower[0]) & WORD_MASK, (factor * lower[1] + offset) & WORD_MASK, \
        (factor * lower[2] + stride) & WORD_MASK


@functools.lru_cache(maxsize=1024)
def fold_exact_inputs(identity: int, rank_count: int) -> list[tuple[int, int, int]]:
    """Item r combines the inputs of the first r ranks."""
    inputs = (make_input(identity, rank) for rank in range(rank_count))
    return list(itertools.accumulate(inputs, compose_exactly, initial=(1, 0, 0)))


def make_rounding_input(identity: int, rank: int, index: int) -> tuple[float, float]:
    """Returns the factor and the offset of element `index`."""
    factor_bits, offset_bits, stride = make_input(identity, rank)
    return 0.5 + (factor_bits >> 11) * 2.0**-53, 0.5 + (((offset_bits + index * stride) & WORD_MASK) >> 11) * 2.0**-53


@functools.cache
def fold_rounding_inputs(case: int, rank_count: int, index: int) -> list[tuple[float, float]]:
    """Item r combines element `index` of the first r ranks. All terms are positive, so rounding errors are small."""
    results = [(1.0, 0.0)]
    for rank in range(rank_count):
        factor, offset = make_rounding_input(case, rank, index)
        results.append((factor * results[-1][0], factor * results[-1][1] + offset))
    return results


def decode_double(bits: int) -> float:
    return float(struct.unpack("<d", struct.pack("<Q", bits))[0])


def count_operands(collective: str, rank: int, rank_count: int, root: int) -> tuple[Optional[int], Optional[int]]:
    """Returns how many ranks' inputs the prefix and the total of `rank` combine, or None for an absent output."""
    return {
        "exclusive-scan": (rank, None),
        "exclusive-scan-with-total": (rank, rank_count),
        "inclusive-scan": (rank + 1, None),
        "reduce": (None, rank_count if rank == root else None),
        "all-reduce": (None, rank_count),
        "broadcast": (None, 1),
        "barrier": (None, None),
    }[collective]
