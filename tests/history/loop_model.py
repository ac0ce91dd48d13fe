"""The sequential program that recorder/loop_recorder.cpp runs as a StepLoop."""

import dataclasses
import json
import struct
from typing import Any, Iterator, NamedTuple

import model

ELEMENT_COUNT = 64
PARAMETER_COUNT = 4
PHASE_STEP_COUNT = 200
DEPENDENCE_PERIODS = (1000, 100, 10, 1000, 1000, 30, 1)
# A record of the output: the step, the rank, the parameters, and the three words of a State.
RECORD = struct.Struct("<6Q")
RECORD_WEIGHTS = [model.mix_bits(index + 1) | 1 for index in range(6)]


@dataclasses.dataclass(frozen=True)
class LoopSettings:
    arithmetic: str  # "exact" or "rounding".
    step_count: int
    window: int = 0  # 0 is kAutoWindow.
    commit: str = "deferred"
    checkpoint_interval_ms: int = 10
    step_delay_us: int = 0  # `apply` sleeps this long, until the log directory has a file named "stop".

    def encode(self) -> str:
        return json.dumps(dataclasses.asdict(self))


class State(NamedTuple):
    """The offsets are integers or floats, as the arithmetic is."""

    first_offset: Any
    last_offset: Any
    checksum: int  # Of all elements but the first. The model has it for the exact arithmetic only.


class Step(NamedTuple):
    parameters: int
    states: list[State]  # What `apply` gets on each rank, and then the next carry.


def get_parameters(step: int, carry: State) -> int:
    phase = step // PHASE_STEP_COUNT
    if model.mix_bits(step) % DEPENDENCE_PERIODS[phase % len(DEPENDENCE_PERIODS)] != 0:
        return 0
    offset = carry.last_offset if phase % 2 == 0 else carry.first_offset
    return (int(offset) if isinstance(offset, float) else model.mix_bits(offset)) % PARAMETER_COUNT


def run_exact_steps(step_count: int, rank_count: int) -> Iterator[Step]:
    first = others = (0, 0, 0)
    states = [State(0, 0, 0)]
    for step in range(step_count):
        states = states[-1:]
        parameters = get_parameters(step, states[0])
        for rank in range(rank_count):
            first = model.compose_exactly(first, model.make_input(step * PARAMETER_COUNT, rank))
            others = model.compose_exactly(others, model.make_input(step * PARAMETER_COUNT + parameters, rank))
            vector = model.describe_vector(others, ELEMENT_COUNT - 1)
            states.append(State(first[1], vector.offset, vector.checksum))
        yield Step(parameters, states)


def run_rounding_steps(step_count: int, rank_count: int) -> Iterator[Step]:
    states = [State(0.0, 0.0, 0)]
    for step in range(step_count):
        states = states[-1:]
        parameters = get_parameters(step, states[0])
        for rank in range(rank_count):
            first = model.make_rounding_input(step * PARAMETER_COUNT, rank, 0)
            last = model.make_rounding_input(step * PARAMETER_COUNT + parameters, rank, ELEMENT_COUNT - 2)
            states.append(State(first[0] * states[-1].first_offset + first[1],
                                last[0] * states[-1].last_offset + last[1], 0))
        yield Step(parameters, states)


def compute_record_checksum(record: tuple[int, ...]) -> int:
    return sum(weight * word for weight, word in zip(RECORD_WEIGHTS, record)) & model.WORD_MASK
