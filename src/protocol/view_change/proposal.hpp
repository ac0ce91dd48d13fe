// From the hosts' reports to the outcome that every rank sees: the commit index, the root cause and its message.
#pragma once

#include "protocol/view_change/epoch_hosts.hpp"
#include "protocol/view_change/report_summary.hpp"

namespace rankscan::protocol {

inline constexpr std::size_t kMaxTextBytes = 640;

// The value on which the hosts agree. It is a Decision whose failed ranks are in compact form.
struct Proposal {
  ExecutionIndex commit_index = 0;
  StatusCode code = StatusCode::kOk;
  std::string message;
  IndexSet failed_ranks;
  IndexSet silent_hosts;  // All their ranks count as failed too.
  int repair_host = -1;
  std::uint64_t commit_hash = 0;
  FailureCause failure_cause = FailureCause::kUnspecified;

  bool operator==(const Proposal&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.commit_index, self.code, self.message, self.failed_ranks, self.silent_hosts, self.repair_host,
                    self.commit_hash, self.failure_cause);
  }
};

// The result does not depend on the host that computes it.
Proposal compose_proposal(const EpochHosts& epoch, const ReportSummary& reports);

Decision expand_proposal(const EpochHosts& epoch, const Proposal& proposal);

// What a host publishes to its own ranks when the view change times out. Every decision covers `confirmed_execution`,
// so the executions up to it succeed.
Decision compose_no_quorum(const EpochHosts& epoch, int job_host_count, const Cause& local_cause,
                           ExecutionIndex confirmed_execution);

}  // namespace rankscan::protocol
