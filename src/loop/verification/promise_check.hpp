// Names the partition, the element and the option behind a failed verification, of which the sums know only the step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "loop/step/partition_runner.hpp"
#include "loop/step/step_failure.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// Collective. Each rank tests the promises on its partitions' states and inputs of `step`, whose true carry is `carry`.
// In place, that calls `apply` and discards its output. Returns the lowest partition's counterexample. There may be
// none, because a batch groups the operands differently, or because a function throws. Throws Error if a call fails.
[[nodiscard]] StepFailure find_false_promise(Communicator& communicator, const OperatorView& operation,
                                             StepProgram& program, PartitionRunner& partitions, std::uint64_t step,
                                             std::span<const std::byte> carry);

}  // namespace rankscan::loop
