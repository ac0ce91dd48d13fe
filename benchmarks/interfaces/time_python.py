"""rankscan run -n P -- python3 time_python.py COUNT ITERATIONS [builtin|callable [calls|group|loop|lockstep]]

The loop of time_cpp.cpp.
"""

import sys
import time

import numpy as np
from numpy.typing import NDArray

import rankscan

GROUP_SIZE = 100
Vector = NDArray[np.uint64]


def run_scans(communicator: rankscan.Communicator, operator: rankscan.Operator, mode: str, scan_count: int,
              ones: Vector, prefix: Vector) -> None:
    def apply(step: int, parameters: int, state: Vector, output: rankscan.StepOutput) -> None:
        if step + 1 == scan_count:
            prefix[:] = state - step * communicator.size

    if mode == "calls":
        for _ in range(scan_count):
            communicator.exclusive_scan(ones, operator, out=prefix)
    elif mode == "group":
        prefixes = [prefix] + [prefix.copy() for _ in range(GROUP_SIZE - 1)]
        for remaining_count in range(scan_count, 0, -GROUP_SIZE):
            with communicator.group_calls():
                requests = [communicator.start_exclusive_scan(ones, operator, out)
                            for out in prefixes[:remaining_count]]
            for request in requests:
                request.wait()
    else:
        loop = rankscan.StepLoop(communicator, operator, scan_count, window={"loop": None, "lockstep": 1}[mode])
        loop.run(np.zeros_like(ones), lambda step, carry: 0, lambda step, parameters, vector: vector.fill(1), apply)


def time_scans(count: int, iteration_count: int, operator: rankscan.Operator, mode: str) -> None:
    ones = np.ones(count, np.uint64)
    prefix = np.zeros(count, np.uint64)
    with rankscan.connect() as communicator:
        for _ in range(2):
            communicator.barrier()
            start_time = time.perf_counter()
            run_scans(communicator, operator, mode, iteration_count, ones, prefix)
            mean_us = (time.perf_counter() - start_time) * 1e6 / iteration_count
        if (prefix != communicator.rank).any():
            sys.exit("wrong prefix")
        slowest_mean_us = communicator.all_reduce(mean_us, rankscan.MAX)
        if communicator.rank == 0:
            print(f"{slowest_mean_us:g}")


if __name__ == "__main__":
    callable_sum = rankscan.Operator("sum", np.add, np.uint64(0), exact=True, element_wise=True)
    time_scans(int(sys.argv[1]), int(sys.argv[2]), callable_sum if sys.argv[3:4] == ["callable"] else rankscan.SUM,
               sys.argv[4] if len(sys.argv) > 4 else "calls")
