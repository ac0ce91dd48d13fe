// The reports of several hosts, merged. The merge is commutative, associative and idempotent, so a summary depends only
// on the set of hosts that it covers, whatever the paths on which their reports travelled.
#pragma once

#include <optional>
#include <string>

#include "protocol/host_report.hpp"
#include "protocol/view_change/index_set.hpp"

namespace rankscan::protocol {

inline constexpr std::size_t kMaxCauseBytes = 420;  // A proposal appends hosts and ranks to a cause.

struct ReportSummary {
  IndexSet hosts;

  ExecutionIndex least_prepared = kNoExecution;
  // Of the hosts that have prepared exactly least_prepared: the call of the lowest rank, the call of the lowest rank
  // that made another, and the unfinished leaders.
  std::optional<LaneCall> first_call;
  std::optional<LaneCall> deviating_call;
  IndexSet leader_ranks;
  IndexSet nonwaiting_ranks;

  ExecutionIndex greatest_committed = 0;
  int repair_host = 0;  // The lowest host that has committed greatest_committed.
  ExecutionIndex invalid_execution = kNoExecution;

  // The cause with the highest precedence. The message and failure_cause are those of the lowest host with the code.
  StatusCode code = StatusCode::kOk;
  int message_host = 0;
  std::string message;
  FailureCause failure_cause = FailureCause::kUnspecified;
  IndexSet cause_ranks;
  IndexSet cause_hosts;  // Those that named ranks.

  ExecutionIndex least_entered = kNoExecution;
  ExecutionIndex greatest_entered = 0;
  IndexSet least_entered_ranks;
  IndexSet stopped_ranks;

  bool operator==(const ReportSummary&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.hosts, self.least_prepared, self.first_call, self.deviating_call, self.leader_ranks,
                    self.greatest_committed, self.repair_host, self.invalid_execution, self.code, self.message_host,
                    self.message, self.cause_ranks, self.cause_hosts, self.least_entered, self.greatest_entered,
                    self.least_entered_ranks, self.stopped_ranks, self.nonwaiting_ranks, self.failure_cause);
  }
};

ReportSummary summarize_report(int host, const HostReport& report);

void merge_summary(ReportSummary& summary, const ReportSummary& other);

// Shortens `text` to at most `max_bytes`, at a UTF-8 character boundary, and marks the truncation.
std::string truncate_text(std::string text, std::size_t max_bytes);

}  // namespace rankscan::protocol
