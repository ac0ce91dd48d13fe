"""The sequential program that recorder/loop_recorder.cpp runs as a StepLoop."""

import dataclasses
import json
import struct
from typing import Any, Iterable, Iterator, NamedTuple

import model

ELEMENT_COUNT = 64
SPARSE_ELEMENT_COUNT = 1024
TOUCHED_ELEMENT_COUNT = 4
PARAMETER_COUNT = 4
PHASE_STEP_COUNT = 200
DEPENDENCE_PERIODS = (1000, 100, 10, 1000, 1000, 30, 1)
# A record of the output: the step, the rank, the parameters, and the three words of a State.
RECORD = struct.Struct("<6Q")
CHECKSUM_WEIGHTS = [model.mix_bits(index + 1) | 1 for index in range(2 * SPARSE_ELEMENT_COUNT)]


@dataclasses.dataclass(frozen=True)
class LoopSettings:
    arithmetic: str  # "exact" or "rounding".
    step_count: int
    window: int = 0  # 0 is kAutoWindow.
    commit: str = "deferred"
    checkpoint_interval_ms: int = 10
    step_delay_us: int = 0  # `apply` sleeps this long, until the log directory has a file named "stop".
    mode: str = "vectors"  # With the exact arithmetic also "in-place" or "touched".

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


def list_touched_indices(step: int, parameters: int, rank: int) -> list[int]:
    indices = [0]
    bits = model.mix_bits(step * PARAMETER_COUNT + parameters) + rank
    while len(indices) < TOUCHED_ELEMENT_COUNT:
        bits = model.mix_bits(bits + 1)
        shift = (bits >> 32) % SPARSE_ELEMENT_COUNT.bit_length()
        indices.append(SPARSE_ELEMENT_COUNT - 1 - (bits % (SPARSE_ELEMENT_COUNT - 1) >> shift))
    return indices


def describe_offsets(offsets: list[int]) -> State:
    """The initial carry has the factors 0, so every state has them."""
    return State(offsets[0], offsets[-1], compute_checksum(word for offset in offsets[1:] for word in (0, offset)))


def run_touched_steps(step_count: int, rank_count: int) -> Iterator[Step]:
    """A rank's State describes the elements that it touches. Only the last carry has a checksum."""
    offsets = [0] * SPARSE_ELEMENT_COUNT
    carry = State(0, 0, 0)
    for step in range(step_count):
        parameters = get_parameters(step, carry)
        states = []
        for rank in range(rank_count):
            indices = list_touched_indices(step, parameters, rank)
            states.append(describe_offsets([offsets[index] for index in indices]))
            for identity, part in ((0, indices[:1]), (parameters, indices[1:])):
                factor, offset, stride = model.make_input(step * PARAMETER_COUNT + identity, rank)
                for position, index in enumerate(part):
                    offsets[index] = (factor * offsets[index] + offset + position * stride) & model.WORD_MASK
        carry = describe_offsets(offsets) if step == step_count - 1 else State(offsets[0], offsets[-1], 0)
        yield Step(parameters, [*states, carry])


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


def run_steps(settings: LoopSettings, rank_count: int) -> Iterator[Step]:
    if settings.arithmetic == "rounding":
        return run_rounding_steps(settings.step_count, rank_count)
    return (run_touched_steps if settings.mode == "touched" else run_exact_steps)(settings.step_count, rank_count)


def compute_checksum(words: Iterable[int]) -> int:
    return sum(weight * word for weight, word in zip(CHECKSUM_WEIGHTS, words)) & model.WORD_MASK
