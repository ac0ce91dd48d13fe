"""rankscan run -n P -- python3 time_python.py COUNT ITERATIONS [builtin|callable]. The loop of time_cpp.cpp."""

import sys
import time

import numpy as np

import rankscan


def time_scans(count: int, iteration_count: int, operator: rankscan.Operator) -> None:
    ones = np.ones(count, np.uint64)
    prefix = np.zeros(count, np.uint64)
    with rankscan.connect() as communicator:
        for _ in range(2):
            communicator.barrier()
            start_time = time.perf_counter()
            for _ in range(iteration_count):
                communicator.exclusive_scan(ones, operator, out=prefix)
            mean_us = (time.perf_counter() - start_time) * 1e6 / iteration_count
        if (prefix != communicator.rank).any():
            sys.exit("wrong prefix")
        slowest_mean_us = communicator.all_reduce(mean_us, rankscan.MAX)
        if communicator.rank == 0:
            print(f"{slowest_mean_us:g}")


if __name__ == "__main__":
    callable_sum = rankscan.Operator("sum", np.add, np.uint64(0), exact=True, element_wise=True)
    time_scans(int(sys.argv[1]), int(sys.argv[2]), callable_sum if sys.argv[3:] == ["callable"] else rankscan.SUM)
