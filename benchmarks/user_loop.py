#!/usr/bin/python3
"""The loop of user_loop.cpp with a vectorized step, and the same digest. Start it with rankscan run."""

import argparse
import ctypes
import json
import time

import numpy as np
from numpy.typing import NDArray

import rankscan

Words = NDArray[np.uint64]
MULTIPLIER = 6364136223846793005
ELEMENT_COUNT = 64
EVENT_COUNT = 37
WORDS_PER_EVENT = 13
IDENTITY = np.eye(4, dtype=np.uint64)
# Draw i of the generator is seed * POWERS[i + 1] + INCREMENTS[i].
POWERS = np.array([pow(MULTIPLIER, exponent, 1 << 64) for exponent in range(EVENT_COUNT * WORDS_PER_EVENT + 1)],
                  np.uint64)
INCREMENTS = POWERS[:-1].cumsum()

hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
hash_bytes.argtypes = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64
hash_bytes.restype = ctypes.c_uint64


def generate_events(step: int, partitions: range) -> tuple[NDArray[np.uint8], Words]:
    """Returns each event's element, and the words of its matrix."""
    step_bytes = step.to_bytes(8, "little")
    seeds = np.array([hash_bytes(step_bytes, 8, partition) for partition in partitions], np.uint64)
    words = (seeds[:, None] * POWERS[1:] + INCREMENTS).reshape(-1, WORDS_PER_EVENT)
    indices = np.exp2(np.log2(ELEMENT_COUNT + 1) * (words[:, 0] >> np.uint64(32)) * 2.0**-32) - 1
    return indices.astype(np.uint8), words[:, 1:]


def scan_segments(matrices: Words, is_first: NDArray[np.bool_]) -> None:
    """Replaces each matrix with the product of its segment so far, in two multiplications for each."""
    if len(matrices) < 2:
        return
    odd, even = matrices[1::2], matrices[2::2]
    np.copyto(odd, odd @ matrices[:-1:2], where=~is_first[1::2, None, None])
    scan_segments(odd, is_first[1::2] | is_first[:-1:2])
    np.copyto(even, even @ matrices[1:-1:2], where=~is_first[2::2, None, None])


def run_step(context: rankscan.RangeContext, state: Words, output: rankscan.StepOutput) -> None:
    indices, words = generate_events(context.step, context.partitions)
    matrices = np.zeros((ELEMENT_COUNT + len(indices), 4, 4), np.uint64)
    matrices[:ELEMENT_COUNT] = state
    changes = matrices[ELEMENT_COUNT:].reshape(-1, 16)
    np.add(words, words, out=changes[:, :12])
    changes[:, ::5] += np.uint64(1)
    # Each element's state is followed by its events.
    order = np.argsort(np.concatenate((np.arange(ELEMENT_COUNT, dtype=np.uint8), indices)), kind="stable")
    products, is_first = matrices[order], order < ELEMENT_COUNT
    scan_segments(products, is_first)
    state[:] = products[np.roll(is_first, -1)]
    if not context.is_prediction:
        hashes = np.empty(len(order), np.uint64)
        hashes[order] = products[:, 0, 3] ^ products[:, 2, 1] >> np.uint64(32)
        output.add_to_digest(int((hashes[ELEMENT_COUNT:].reshape(-1, EVENT_COUNT) @ POWERS[EVENT_COUNT - 1::-1]).sum()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--partitions", type=int)
    parser.add_argument("--operator-us", type=float, default=0, help="a busy wait for each element of an application")
    arguments = parser.parse_args()

    def multiply_matrices(lower: Words, upper: Words) -> Words:
        end_time = time.perf_counter() + len(lower) * arguments.operator_us / 1e6
        while time.perf_counter() < end_time:
            pass
        return upper @ lower

    operator = rankscan.Operator("matrix", multiply_matrices, IDENTITY, exact=True, element_wise=True)
    with rankscan.connect() as job:
        start_time = time.perf_counter()
        loop = rankscan.StepLoop(job, operator, arguments.steps, partition_count=arguments.partitions)
        result = loop.run_steps(np.tile(IDENTITY, (ELEMENT_COUNT, 1, 1)), run_step, vectorized=True)
        if job.rank == 0:
            print(json.dumps({"replay_seconds": time.perf_counter() - start_time, "digest": f"{result.digest:016x}"}))


if __name__ == "__main__":
    main()
