// Runs one step of an exact operator rank after rank: the state of rank 0 is the carry, the state of rank r + 1 is
// state(r)·input(r), and the successor of the last rank's state is the next carry. The only exception that counts is
// one in that chain, so the result does not depend on the partial results that a plan happens to form.
#pragma once

#include <cstddef>
#include <span>

#include "loop/block_operator.hpp"
#include "loop/step_failure.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// The flags are equal on all ranks.
struct StepEnvironment {
  Communicator& communicator;
  StepProgram& program;
  BlockOperator& operation;
  bool is_in_place = false;      // StepLoopOptions::is_in_place.
  bool can_scan_blocks = false;  // A block is short enough to be an element of a call.
};

// The buffers are dense blocks.
struct SequentialResult {
  AlignedBuffer state{};       // Of this rank. After a failure it can be null.
  AlignedBuffer successor{};   // With is_in_place, what `apply` must leave of the state. Null if it is unknown.
  AlignedBuffer next_carry{};  // Null after a failure.
  StepFailure failure{};       // Equal on all ranks, unless it is a broken promise of this rank's `fold`.
};

// Collective. `cause` is the agreed provisional failure, and `carry` the true carry before its step. It does not call
// `apply`. Throws Error if a call fails.
[[nodiscard]] SequentialResult run_sequential_step(const StepEnvironment& environment, const StepFailure& cause,
                                                   std::span<const std::byte> carry);

}  // namespace rankscan::loop
