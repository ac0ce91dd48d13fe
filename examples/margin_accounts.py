"""rankscan run -n 4 --max-restarts 10 -- python3 margin_accounts.py statements 1000
python3 margin_accounts.py statements

The first command replays 1,000 steps of trades into the directory, or continues there. The second prints the output.
Cash earns interest, so the operator rounds. Fee tiers and margin close-outs depend on the result of earlier steps.
The output has the same bytes as that of margin_accounts.cpp.
"""

import io
import sys
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

import rankscan

ACCOUNT_COUNT = 4
TRADES_PER_RANK = 5

# What a sequence of events does to an account: (growth, cash, position, volume). The account's cash becomes
# growth * cash + this cash, and the others are added. With a growth of 0, the same row holds an account's state.
Change = Sequence[float]
Vector = NDArray[np.float64]
# For each account, all that its events in a step take from earlier steps: (fee rate, close-out quantity).
Parameters = list[tuple[float, float]]


def combine_changes(earlier: Change, later: Change) -> Change:
    return earlier[0] * later[0], earlier[1] * later[0] + later[1], earlier[2] + later[2], earlier[3] + later[3]


def combine_vectors(earlier: Vector, later: Vector) -> Vector:
    return np.array(list(map(combine_changes, earlier.tolist(), later.tolist())))


def get_price(step: int) -> float:
    return 80 + abs(step % 400 - 200) / 5


def get_parameters(step: int, accounts: Vector) -> Parameters:
    parameters = []
    for _, cash, position, volume in accounts.tolist():
        exposure = position * get_price(step)
        fee_rate = 3e-5 if volume < 1e6 else 2e-5 if volume < 1e7 else 1e-5
        parameters.append((fee_rate, -position if cash + exposure < 0.25 * abs(exposure) else 0.0))
    return parameters


def generate_events(step: int, rank: int, parameters: Parameters) -> Iterator[tuple[int, str, Change]]:
    """Yield (account, kind, change) for this rank's events in a step. A real program would read a file of trades."""
    def make_trade(account: int, quantity: float) -> Change:
        notional = quantity * get_price(step)
        return 1, -notional - abs(notional) * parameters[account][0], quantity, abs(notional)

    for account, (_, close_out_quantity) in enumerate(parameters if rank == 0 else []):
        yield account, "interest", (1.00001, 0, 0, 0)
        if close_out_quantity != 0:
            yield account, "close-out", make_trade(account, close_out_quantity)
    for index in range(TRADES_PER_RANK):
        key = (step * 7919 + rank * TRADES_PER_RANK + index) * 48_271 % 2_147_483_647
        random = key * key % 2_147_483_647
        yield random % ACCOUNT_COUNT, "trade", make_trade(random % ACCOUNT_COUNT, random % 41 - 20)


def run_replay(directory: str, step_count: int) -> None:
    communicator = rankscan.connect()

    def fold(step: int, parameters: Parameters, changes: Vector) -> None:
        for account, _, change in generate_events(step, communicator.rank, parameters):
            changes[account] = combine_changes(changes[account].tolist(), change)

    def apply(step: int, parameters: Parameters, state: Vector, output: rankscan.StepOutput) -> None:
        accounts = state.tolist()
        for account, kind, change in generate_events(step, communicator.rank, parameters):
            accounts[account] = combine_changes(accounts[account], change)
            output.append_text(f"{step},{account},{kind},{accounts[account][1]:f}\n")

    operator = rankscan.Operator("change", combine_vectors, [1.0, 0, 0, 0], element_wise=True)
    output_options = rankscan.OutputOptions(directory, resume=True, identity={"input": "generated"},
                                            checkpoint_interval=0.2)
    loop = rankscan.StepLoop(communicator, operator, step_count, output=output_options)
    result = loop.run([[0, 10_000.0, 0, 0]] * ACCOUNT_COUNT, get_parameters, fold, apply)
    if communicator.rank == 0:
        print(f"cash of account 0: {result.carry[0, 1]:f}")


if __name__ == "__main__":
    if len(sys.argv) == 3:
        run_replay(sys.argv[1], int(sys.argv[2]))
    elif len(sys.argv) == 2:
        sys.stdout.buffer.writelines(io.BufferedReader(rankscan.OutputReader(sys.argv[1])))
    else:
        sys.exit("usage: margin_accounts.py DIRECTORY [STEP_COUNT]")
