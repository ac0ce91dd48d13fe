// Describes where the time of each recovery went, as one host sees it.
#pragma once

#include "protocol/membership/hosted_communicator.hpp"

namespace rankscan::agent {

// If it is 1, each agent prints its timeline after each recovery.
inline constexpr const char* kLogRecoveriesVariable = "RANKSCAN_LOG_RECOVERIES";

class RecoveryTimeline {
 public:
  // Call it after each tick of `job`. Returns the timeline once the ranks have the next epoch.
  std::optional<std::string> observe_job(Nanoseconds now, const protocol::HostedCommunicator& job);

 private:
  void begin_recovery(Nanoseconds now, const protocol::HostedCommunicator& job);
  // Each event is recorded once for each placement.
  void record_event(Nanoseconds time, std::string_view event);

  std::uint64_t failed_epoch_id_ = 0;  // 0 outside a recovery.
  Nanoseconds failure_time_ = 0;
  protocol::MembershipVersion placement_version_;
  std::set<std::string_view> recorded_events_;
  std::vector<std::string> entries_;
};

}  // namespace rankscan::agent
