// Whether a rank or an agent that has failed runs again, or fails the job. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "protocol/termination/termination_reason.hpp"

namespace rankscan::protocol {

struct RestartPolicy {
  int max_restarts = 0;
  bool should_restart_hung_processes = true;  // False with --kill-after never.
};

struct RankExit {
  int rank = 0;
  int exit_status = 0;  // 128 + N after signal N.
  bool is_signal = false;
  std::string description;  // Follows "rank N ".
  int restart_count = 0;    // Against --max-restarts.
  bool was_hung = false;
  bool is_abandoned = false;  // The process could not be reaped.
  // Present if the program reports its own errors. Unless it is empty, it is the error for which the rank has exited.
  std::optional<std::string> error{};
};

// A rank's use of the job's communicator when its process ended.
enum class ConnectionState : std::uint8_t { kUnconnected, kOpen, kClosed };

enum class RestartRefusal : std::uint8_t {
  kRestartLimit,
  kAbandonedProcess,
  kClosedCommunicator,
  kUnconnectedExit,  // It would fail in the same way again.
  kHungProcess,
  kTerminatedJob,
};

// Returns nullopt if the rank may be restarted.
std::optional<RestartRefusal> find_restart_refusal(const RestartPolicy& policy, const RankExit& rank_exit,
                                                   ConnectionState connection, bool is_job_terminated);
// `termination` is present for kTerminatedJob.
std::string describe_restart_refusal(RestartRefusal refusal, const RestartPolicy& policy,
                                     const std::optional<TerminationReason>& termination);

// An agent that has not exited with status 0, in a job that has no outcome and has received no termination signal.
struct AgentExit {
  bool is_signal = false;
  bool was_hung = false;
  int restart_count = 0;
  bool is_result_final = false;  // The host's ranks have succeeded or have declared the job complete.
  bool has_job_failed = false;
};

// If false, the next agent starts no rank, and only tells the other hosts that this one has failed.
bool may_host_continue(const RestartPolicy& policy, const AgentExit& agent_exit);

}  // namespace rankscan::protocol
