#include "agent/supervisor/job_status.hpp"

#include "base/assert.hpp"
#include "system/diagnostic.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::agent {
namespace {

// Returns true if `word` was 0.
bool store_first_value(std::atomic<int>& word, int value) {
  int expected = 0;
  return word.compare_exchange_strong(expected, value);
}

}  // namespace

std::shared_ptr<JobStatus> JobStatus::create() {
  const std::shared_ptr<std::byte> memory = map_inherited_memory(sizeof(JobStatus));
  return {memory, new (memory.get()) JobStatus};
}

void JobStatus::report_once(std::uint64_t identifier, std::string_view message) {
  if (filter_.record_report(identifier) && termination_signal_ == 0) print_diagnostic(message);
}

void JobStatus::report_once_despite_signal(std::uint64_t identifier, std::string_view message) {
  if (filter_.record_report(identifier)) print_diagnostic(message);
}

void JobStatus::record_termination(const protocol::TerminationReason& termination) {
  if (termination.exit_status != 0 && agreed_status_ != EXIT_SUCCESS &&
      store_first_value(failure_status_, termination.exit_status)) {
    failure_.store_first_text(termination.message);
  }
}

void JobStatus::record_local_failure(const std::string& message) {
  local_failure_.store_first_text(message);
  if (store_first_value(failure_status_, EXIT_FAILURE)) failure_.store_first_text(message);
}

void JobStatus::record_agreed_outcome(const protocol::JobOutcome& outcome) {
  constexpr int kMaxExitStatus = 255;
  const int exit_status = outcome.is_complete() ? EXIT_SUCCESS : std::clamp(outcome.exit_status, 1, kMaxExitStatus);
  if (outcome.kind == protocol::OutcomeKind::kFailed) record_termination({outcome.message, exit_status});
  agreed_message_.store_first_text(outcome.message);
  agreed_kind_ = outcome.kind;
  const int previous_status = agreed_status_.exchange(exit_status);
  RANKSCAN_ASSERT(previous_status == kNoOutcome || previous_status == exit_status);
}

void JobStatus::record_termination_signal(int signal) { store_first_value(termination_signal_, signal); }

AgentActivity JobStatus::take_agent_activity(int agent_index) {
  AgentActivity activity = AgentActivity::kRunning;
  agent_activities_.at(agent_index).compare_exchange_strong(activity, AgentActivity::kNone);
  return activity;
}

void JobStatus::record_relocation(Relocation relocation) {
  Relocation current = relocation_;
  while (current < relocation && !relocation_.compare_exchange_weak(current, relocation)) {
  }
}

protocol::LauncherResult JobStatus::get_result() const {
  protocol::LauncherResult result{.termination_signal = termination_signal_,
                                  .local_failure = local_failure_.read_text(),
                                  .departure = departure_.read_text(),
                                  .missed_end = missed_end_.read_text(),
                                  .is_drain_refused = is_drain_refused_,
                                  .has_joined_job = has_joined_job_};
  if (has_agreed_outcome()) result.outcome = {agreed_kind_, agreed_message_.read_text(), agreed_status_};
  if (has_failure()) result.failure = {protocol::OutcomeKind::kFailed, failure_.read_text(), failure_status_};
  return result;
}

}  // namespace rankscan::agent
