// What a finished execution proves about the other lanes. Ranks and the agent both use these rules, and no others.
#pragma once

#include <cstdint>

#include "plan/planner.hpp"
#include "protocol/decision.hpp"

namespace rankscan::protocol {

enum class Completion : std::uint8_t {
  kPending,
  // The lane executed its whole routine, and so received every signal and message of the plan's synchronization.
  kByBarrier,
  // The commit index of a decision covers the execution. That proves nothing about hosts that were not members.
  kByDecision,
};

// Equal on all ranks.
struct ExecutionPosition {
  ExecutionIndex execution = 0;
  int depth = 1;  // At most this many executions, this one included, are in flight on a rank that enters it.
  int entry = 0;

  // Every rank finishes the executions up to this one before it enters `execution`.
  [[nodiscard]] ExecutionIndex get_predecessor() const { return execution - depth; }
};

// Once any lane has finished the execution by its barrier, every rank has finished the executions up to the result.
inline ExecutionIndex get_released_execution(const plan::Plan& plan, const ExecutionPosition& position) {
  return plan.is_synchronizing || plan.has_confirm ? position.get_predecessor() : 0;
}

// Every lane has prepared the executions up to the result, so the commit index of any decision covers them.
inline ExecutionIndex get_confirmed_execution(const plan::Plan& plan, const ExecutionPosition& position,
                                              Completion completion) {
  if (completion != Completion::kByBarrier || plan.is_pipelined) return 0;  // No lane prepares a segment.
  return plan.has_confirm ? position.execution : get_released_execution(plan, position);
}

// The calls of the executions up to the result may return success. The weaker agreement levels need no confirmation.
inline ExecutionIndex get_committed_execution(const plan::Plan& plan, const ExecutionPosition& position,
                                              Completion completion) {
  const bool commits_locally =
      plan.agreement == Agreement::kNone || (plan.agreement == Agreement::kSurvivors && !plan.is_pipelined);
  return commits_locally && completion == Completion::kByBarrier ? position.execution
                                                                 : get_confirmed_execution(plan, position, completion);
}

}  // namespace rankscan::protocol
