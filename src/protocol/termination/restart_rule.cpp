#include "protocol/termination/restart_rule.hpp"

#include <fmt/format.h>

namespace rankscan::protocol {

std::optional<RestartRefusal> find_restart_refusal(const RestartPolicy& policy, const RankExit& rank_exit,
                                                   ConnectionState connection, bool is_job_terminated) {
  if (rank_exit.restart_count >= policy.max_restarts) return RestartRefusal::kRestartLimit;
  if (rank_exit.is_abandoned) return RestartRefusal::kAbandonedProcess;
  if (connection == ConnectionState::kClosed) return RestartRefusal::kClosedCommunicator;
  if (!rank_exit.is_signal && connection != ConnectionState::kOpen) return RestartRefusal::kUnconnectedExit;
  if (rank_exit.was_hung && !policy.should_restart_hung_processes) return RestartRefusal::kHungProcess;
  if (is_job_terminated) return RestartRefusal::kTerminatedJob;
  return std::nullopt;
}

std::string describe_restart_refusal(RestartRefusal refusal, const RestartPolicy& policy,
                                     const std::optional<TerminationReason>& termination) {
  switch (refusal) {
    case RestartRefusal::kRestartLimit:
      return fmt::format("--max-restarts is {}", policy.max_restarts);
    case RestartRefusal::kAbandonedProcess:
      return "one of its writes may still take effect";
    case RestartRefusal::kClosedCommunicator:
      return "it had closed its communicator";
    case RestartRefusal::kUnconnectedExit:
      return "it was not connected";
    case RestartRefusal::kHungProcess:
      return "--kill-after is never";
    case RestartRefusal::kTerminatedJob:
      break;
  }
  return "the job cannot recover after " + termination.value().message;
}

bool may_host_continue(const RestartPolicy& policy, const AgentExit& agent_exit) {
  // An agent that only reports the result starts no rank, so it may exceed --max-restarts once.
  if (agent_exit.is_result_final) return agent_exit.restart_count <= policy.max_restarts;
  const bool is_restartable = agent_exit.was_hung ? policy.should_restart_hung_processes : agent_exit.is_signal;
  return is_restartable && agent_exit.restart_count < policy.max_restarts && !agent_exit.has_job_failed;
}

}  // namespace rankscan::protocol
