// Runs one step of an exact operator rank after rank: the state of rank 0 is the carry, the state of rank r + 1 is
// state(r)·input(r), and the successor of the last rank's state is the next carry. The only exception that counts is
// one in that chain, so the result does not depend on the partial results that a plan happens to form.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "loop/lane/rank_state.hpp"
#include "loop/step/step_failure.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

struct StepEnvironment {
  Communicator& communicator;
  RankState& state;
  bool can_scan_blocks = false;  // A block is short enough to be an element of a call. Equal on all ranks.
};

// The buffers are dense blocks. After a failure, any field but the last can be empty.
struct SequentialResult {
  AlignedBuffer state{};                    // Of this rank.
  std::optional<Hash128> successor_hash{};  // With is_in_place, that of what `apply` must leave of the state.
  AlignedBuffer next_carry{};
  StepFailure failure{};  // Equal on all ranks.
};

// The failure that a step's sums over all ranks show, if any.
[[nodiscard]] StepFailure describe_sums(const RankState& state, std::uint64_t step, const StepSums& sums);

// Collective. `cause` is the agreed provisional failure, and `carry` the aligned true carry before its step. It does
// not call `apply`. Without a failure, all states are verified, and the lane's Turn::sequential_end_hash is set. Throws
// Error if a call fails.
[[nodiscard]] SequentialResult run_sequential_step(const StepEnvironment& environment, const StepFailure& cause,
                                                   std::span<const std::byte> carry);

}  // namespace rankscan::loop
