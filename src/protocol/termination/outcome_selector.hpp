// The coordinator's choice of a job's outcome from the results of its hosts, for one ballot. A state machine without
// I/O or clocks. docs/internals/membership.md has the order of precedence.
#pragma once

#include "protocol/termination/output_audit.hpp"

namespace rankscan::protocol {

// What the coordinator knows at one instant.
struct OutcomePollResult {
  const ResponseSummary& summary;
  const ResponseList& hosts;  // The hosts with ranks that have responded recently, or have reported a result.
  bool has_epoch_ended = false;
  Nanoseconds quorum_time = kNever;   // Since when a quorum has answered.
  Nanoseconds outcome_time = kNever;  // From then on, a failure or a declaration ends the job without further results.
};

class OutcomeSelector {
 public:
  // `options` and `membership` outlive this object.
  OutcomeSelector(const FormationOptions& options, const Membership& membership)
      : options_(options), membership_(membership) {}

  void on_response(const HostResponse& response);
  // Returns the outcome to propose, or nullopt if the job must not end yet.
  std::optional<JobOutcome> select_outcome(Nanoseconds now, const OutcomePollResult& poll_result);
  // True once for each audit, which needs a new poll.
  bool take_poll_request() { return std::exchange(needs_poll_, false); }
  // For each poll. 0 before the first audit.
  [[nodiscard]] std::uint32_t get_audit_number() const { return audit_count_; }

 private:
  const FormationOptions& options_;
  const Membership& membership_;
  bool is_outcome_awaited_ = false;         // A host has reported a result.
  bool has_stop_preceded_failure_ = false;  // On any host.
  std::optional<OutputAudit> audit_;
  std::uint32_t audit_count_ = 0;
  OutcomeKind audited_kind_ = OutcomeKind::kFailed;
  bool needs_poll_ = false;
};

}  // namespace rankscan::protocol
