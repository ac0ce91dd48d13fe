// Describes where the time of the start, of each recovery and of the end went, as one host sees it.
#pragma once

#include "protocol/membership/hosted_communicator.hpp"

namespace rankscan::agent {

// If it is 1, each agent prints its timeline after each of them.
inline constexpr const char* kLogRecoveriesVariable = "RANKSCAN_LOG_RECOVERIES";

class RecoveryTimeline {
 public:
  explicit RecoveryTimeline(Nanoseconds now) : begin_time_(now) {}

  // Call it after each tick of `job`. Returns the timeline once the ranks have the next epoch, or the agent may exit.
  std::optional<std::string> observe_job(Nanoseconds now, const protocol::HostedCommunicator& job);

 private:
  std::optional<std::string> observe_start(Nanoseconds now, const protocol::HostedCommunicator& job);
  std::optional<std::string> observe_end(Nanoseconds now, const protocol::HostedCommunicator& job);
  void begin_phase(Nanoseconds now);
  void begin_recovery(Nanoseconds now, const protocol::HostedCommunicator& job);
  // Each event is recorded once for each placement.
  void record_event(Nanoseconds time, std::string_view event);

  std::uint64_t failed_epoch_id_ = 0;  // 0 outside a recovery.
  bool has_started_ = false;
  bool is_ending_ = false;
  Nanoseconds begin_time_;  // Of the agent, of the recovery or of the end.
  protocol::MembershipVersion placement_version_;
  std::set<std::string_view> recorded_events_;
  std::vector<std::string> entries_;
};

}  // namespace rankscan::agent
