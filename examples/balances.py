"""rankscan run -n 4 -- python3 balances.py

Each rank's event doubles the cash and then deposits an amount. The order matters, so a sum cannot combine them.
"""

import numpy as np

import rankscan

with rankscan.connect() as communicator:
    event = rankscan.affine.make_maps(1, linear=np.diag([1, 2, 1]), translation=[0, communicator.rank + 1, 0])
    prefix = communicator.exclusive_scan(event, rankscan.AFFINE)
    position, cash, fees = rankscan.affine.apply_maps(prefix, [0, 100, 0])[0]
    largest_cash = communicator.all_reduce(cash, rankscan.MAX)
    print(f"rank {communicator.rank}: inherits {cash}, largest {largest_cash}")
