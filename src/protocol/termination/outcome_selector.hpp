// The coordinator's choice of a job's outcome from the results of its hosts, for one ballot. A state machine without
// I/O or clocks. docs/membership.md has the order of precedence.
#pragma once

#include "protocol/termination/output_audit.hpp"

namespace rankscan::protocol {

// What the coordinator knows at one instant.
struct OutcomeSurvey {
  const ResponseSummary& summary;
  const ResponseList& hosts;  // The hosts with ranks that have responded recently, or have reported a result.
  bool has_epoch_ended = false;
  Nanoseconds quorum_time = kNever;   // Since when a quorum has answered.
  Nanoseconds outcome_time = kNever;  // From then on, a failure or a declaration ends the job without further results.
  std::uint32_t next_poll_number = 0;
};

class OutcomeSelector {
 public:
  // `options` and `membership` outlive this object.
  OutcomeSelector(const FormationOptions& options, const Membership& membership)
      : options_(options), membership_(membership) {}

  void on_response(const HostResponse& response);
  // Returns the outcome to propose, or nullopt if the job must not end yet.
  std::optional<JobOutcome> select_outcome(Nanoseconds now, const OutcomeSurvey& survey);
  // True once for each audit, which needs a new poll.
  bool take_poll_request() { return std::exchange(needs_poll_, false); }

 private:
  const FormationOptions& options_;
  const Membership& membership_;
  bool is_outcome_awaited_ = false;  // A host has reported a result.
  std::optional<OutputAudit> audit_;
  OutcomeKind audited_kind_ = OutcomeKind::kFailed;
  bool needs_poll_ = false;
};

}  // namespace rankscan::protocol
