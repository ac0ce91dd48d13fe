"""rankscan run -n P -- python3 time_loop.py COUNT STEPS builtin|callable default|in-place|sparse

The loop of time_loop.c.
"""

import sys
import time

import numpy as np
from numpy.typing import NDArray

import rankscan

TOUCH_COUNT = 8
ONES = np.ones(TOUCH_COUNT, np.uint64)


def time_loop(element_count: int, step_count: int, operator: rankscan.Operator, mode: str) -> None:
    def get_touched_slice(step: int) -> slice:
        first_index = (31 * step + 17 * rank) % (element_count - TOUCH_COUNT + 1)
        return slice(first_index, first_index + TOUCH_COUNT)

    def update_dense(step: int, parameters: int, vector: NDArray[np.uint64], output: object = None) -> None:
        elements = vector[get_touched_slice(step)]
        elements += ONES

    def update_sparse(step: int, parameters: int, vector: "rankscan.SparseView", output: object = None) -> None:
        elements = vector.touch_elements(indices[get_touched_slice(step)])
        elements += ONES

    indices = np.arange(element_count)
    carry = np.zeros(element_count, np.uint64)
    with rankscan.connect() as communicator:
        rank = communicator.rank
        loop = rankscan.StepLoop(communicator, operator, step_count)
        if mode == "in-place":
            loop.is_in_place = True
        for _ in range(2):
            start_time = time.perf_counter()
            if mode == "sparse":
                carry = loop.run_sparse(carry, lambda step, carry: 0, update_sparse, update_sparse).carry
            else:
                carry = loop.run(carry, lambda step, carry: 0, update_dense, update_dense).carry
            mean_us = (time.perf_counter() - start_time) * 1e6 / step_count
        if carry.sum() != 2 * step_count * TOUCH_COUNT * communicator.size:
            sys.exit("wrong total")
        if rank == 0:
            print(f"{mean_us:.1f}")


if __name__ == "__main__":
    callable_sum = rankscan.Operator("sum", np.add, np.uint64(0), exact=True, element_wise=True)
    time_loop(int(sys.argv[1]), int(sys.argv[2]), {"builtin": rankscan.SUM, "callable": callable_sum}[sys.argv[3]],
              sys.argv[4])
