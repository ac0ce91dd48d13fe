// Turns what only some ranks know about the accepted steps into one step decision of all ranks.
#pragma once

#include <cstdint>
#include <functional>

#include "loop/speculation/true_carry.hpp"
#include "loop/step/sequential_step.hpp"
#include "loop/step/step_applier.hpp"

namespace rankscan::loop {

struct StepDecision {
  std::uint64_t digest = 0;  // The sum of all ranks' StepApplier::get_digest().
  std::uint64_t sequential_step_count = 0;
};

// Collective, with no batch in flight; its first call commits all batches. Returns once every leader has the carry and
// every accepted step is applied and verified. Otherwise it throws Error on all ranks: the first failure in the order
// of the sequential loop, or that of a call. `carry` is null on a follower.
//
// `run_turn` lets the lane apply its steps. All ranks call it equally often, so it may be collective. The steps before
// its argument have been applied and verified on all ranks.
StepDecision agree_on_step_decision(const StepEnvironment& environment, StepApplier& applier, TrueCarry* carry,
                                    const std::function<void(std::uint64_t verified_step_count)>& run_turn);

}  // namespace rankscan::loop
