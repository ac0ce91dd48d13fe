// What a finished step proves about the other lanes. Ranks and the agent both use these rules, and no others.
#pragma once

#include <cstdint>

#include "plan/planner.hpp"
#include "protocol/decision.hpp"

namespace rankscan::protocol {

enum class Completion : std::uint8_t {
  kPending,
  // The lane executed its whole program, and so received every signal and message of the plan's synchronization.
  kByBarrier,
  // The commit index of a decision covers the step. That proves nothing about hosts that were not members.
  kByDecision,
};

// Equal on all ranks.
struct StepPosition {
  Step step = 0;
  int depth = 1;  // At most this many steps, this one included, are in flight on a rank that enters it.
  int entry = 0;

  // Every rank finishes the steps up to this one before it enters `step`.
  [[nodiscard]] Step get_predecessor() const { return step - depth; }
};

// Once any lane has finished the step by its barrier, every rank has finished the steps up to the result.
inline Step get_released_step(const plan::Plan& plan, const StepPosition& position) {
  return plan.is_synchronizing || plan.has_confirm ? position.get_predecessor() : 0;
}

// Every lane has prepared the steps up to the result, so the commit index of any decision covers them.
inline Step get_confirmed_step(const plan::Plan& plan, const StepPosition& position, Completion completion) {
  if (completion != Completion::kByBarrier || plan.is_pipelined) return 0;  // No lane prepares a segment.
  return plan.has_confirm ? position.step : get_released_step(plan, position);
}

// The calls of the steps up to the result may return success. The weaker agreement levels need no confirmation.
inline Step get_committed_step(const plan::Plan& plan, const StepPosition& position, Completion completion) {
  const bool commits_locally =
      plan.agreement == Agreement::kNone || (plan.agreement == Agreement::kSurvivors && !plan.is_pipelined);
  return commits_locally && completion == Completion::kByBarrier ? position.step
                                                                 : get_confirmed_step(plan, position, completion);
}

}  // namespace rankscan::protocol
