"""An unmodified mpi4py program. Its test expects the library to report three executed calls."""

import numpy as np
from mpi4py import MPI


def compose_maps(lower_buffer, upper_buffer, datatype):
    lower, upper = np.frombuffer(lower_buffer, np.int64), np.frombuffer(upper_buffer, np.int64)
    upper[:] = upper[0] * lower[0], upper[0] * lower[1] + upper[1]


world = MPI.COMM_WORLD
digit_map = np.array([10, world.rank + 1])
result = np.zeros(2, np.int64)
world.Exscan(digit_map, result, MPI.SUM)
assert result.tolist() == [10 * world.rank, sum(range(world.rank + 1))]
world.Scan(digit_map, result, MPI.Op.Create(compose_maps, commute=False))
assert str(result[1]) == "123456789"[:world.rank + 1]
world.Dup().Allreduce(MPI.IN_PLACE, digit_map, MPI.MAX)
assert digit_map.tolist() == [10, world.size]
