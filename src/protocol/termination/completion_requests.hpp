// The requests by which a host's ranks make work final: the copy sets of a loop's output, and the declaration that the
// job is complete. Each is answered once the loss of this host cannot undo it. A state machine without I/O or clocks.
#pragma once

#include "protocol/membership/hosted_communicator.hpp"

namespace rankscan::protocol {

struct RankRequest {
  int job_rank = 0;
  std::uint64_t request_id = 0;
};

struct RankReply {
  RankRequest request;
  StatusCode code = StatusCode::kOk;
};

class CompletionRequests {
 public:
  // `job` outlives this object.
  CompletionRequests(HostedCommunicator& job, Nanoseconds recover_timeout_ns)
      : job_(job), recover_timeout_ns_(recover_timeout_ns) {}

  // The caller has passed the declaration to the job. The reply is always kOk, at the latest after the recover timeout.
  void add_declaration(Nanoseconds now, const RankRequest& request);
  // The reply is kTimeout after `timeout_ns`, and the rank then repeats the request.
  void add_output_report(Nanoseconds now, const RankRequest& request, OutputReport report, Nanoseconds timeout_ns);
  // The rank's next process reuses the request identifiers.
  void forget_rank(int job_rank);
  // After each tick of the job.
  std::vector<RankReply> take_replies(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const;

 private:
  struct PendingRequest {
    RankRequest request;
    Nanoseconds deadline = 0;
    std::optional<OutputReport> report;  // Absent for a declaration.
  };

  [[nodiscard]] std::optional<StatusCode> find_reply_code(Nanoseconds now, const PendingRequest& pending) const;

  HostedCommunicator& job_;
  Nanoseconds recover_timeout_ns_;
  std::vector<PendingRequest> requests_;
  MembershipVersion version_;
  std::map<int, Nanoseconds> report_start_times_;  // By job rank: of a report that it repeats under version_.
};

}  // namespace rankscan::protocol
