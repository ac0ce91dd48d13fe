#include "protocol/termination/outcome_selector.hpp"

#include "base/assert.hpp"

namespace rankscan::protocol {
namespace {

// In order of precedence: a declaration, a stop that has preceded all failures or has none, the first failure or stop,
// and completion. Returns nullopt if it needs further results.
std::optional<JobOutcome> derive_outcome(const OutcomePollResult& poll_result, bool has_stop_preceded_failure) {
  const ResponseSummary& summary = poll_result.summary;
  if (summary.declared_outcome) return summary.declared_outcome;
  if (has_stop_preceded_failure && summary.has_failed()) return make_stopped_outcome();
  std::optional<JobOutcome> worst;
  for (const HostResponse* response : poll_result.hosts) {
    const std::optional<JobOutcome>& result = response->state.result;
    if (result && (!worst || result->kind < worst->kind)) worst = result;
  }
  if (worst && worst->kind == OutcomeKind::kStopped) return worst;
  // The first failure or stop is the cause of the others.
  if (summary.has_failed()) return make_outcome(summary.termination.value());
  if (worst && worst->is_complete() && !have_all_results(poll_result.summary, poll_result.hosts)) return std::nullopt;
  return worst;
}

}  // namespace

void OutcomeSelector::on_response(const HostResponse& response) {
  is_outcome_awaited_ |= response.state.result.has_value();
  has_stop_preceded_failure_ |= response.state.condition.has_stop_preceded_failure;
  if (audit_) audit_->on_response(response);
}

std::optional<JobOutcome> OutcomeSelector::select_outcome(Nanoseconds now, const OutcomePollResult& poll_result) {
  std::optional<JobOutcome> outcome = derive_outcome(poll_result, has_stop_preceded_failure_);
  if (outcome && outcome->kind != OutcomeKind::kFailed && !membership_.outputs.is_empty()) {
    if (std::exchange(audited_kind_, outcome->kind) != outcome->kind) {
      audit_.emplace(now, options_, membership_, ++audit_count_);
      needs_poll_ = true;
    }
    outcome = audit_.value().check_outcome(now, *outcome, poll_result.outcome_time);
  }
  // An outcome lets a new job start, so the ranks of this one must not be able to continue.
  if (!outcome || !is_outcome_awaited_ || !(poll_result.has_epoch_ended || poll_result.summary.declared_outcome)) {
    return std::nullopt;
  }
  // Hosts exit once they have the outcome, so it waits for those that may still need their votes in a view change.
  Nanoseconds outcome_time = poll_result.outcome_time;
  // When a partition heals, a host with a declaration may answer a moment after the first quorum.
  if (!poll_result.summary.have_all_responded) {
    outcome_time = std::max(outcome_time, add_duration(poll_result.quorum_time, options_.get_silence_timeout()));
  }
  if (now < outcome_time && !have_all_results(poll_result.summary, poll_result.hosts)) return std::nullopt;
  RANKSCAN_ASSERT(!outcome->is_complete() || poll_result.summary.declared_outcome ||
                  have_all_results(poll_result.summary, poll_result.hosts));
  return outcome;
}

}  // namespace rankscan::protocol
