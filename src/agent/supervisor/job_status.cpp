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
      store_first_value(failure_status_, termination.exit_status) && termination_signal_ == 0) {
    printed_failure_hash_ = std::hash<std::string>()(termination.message);
    print_diagnostic("the job failed: " + termination.message);
  }
}

void JobStatus::record_local_failure(const std::string& message) {
  store_first_value(failure_status_, EXIT_FAILURE);
  if (has_local_failure_.exchange(true)) return;
  printed_failure_hash_ = std::hash<std::string>()(message);
  print_diagnostic("the job failed: " + message);
}

void JobStatus::record_agreed_outcome(const protocol::JobOutcome& outcome) {
  constexpr int kMaxExitStatus = 255;
  const int exit_status = outcome.is_complete() ? EXIT_SUCCESS : std::clamp(outcome.exit_status, 1, kMaxExitStatus);
  if (outcome.kind == protocol::OutcomeKind::kFailed) record_termination({outcome.message, exit_status});
  const std::uint64_t printed_hash = printed_failure_hash_;
  const bool has_printed_other_failure = printed_hash != 0 && printed_hash != std::hash<std::string>()(outcome.message);
  const int previous_status = agreed_status_.exchange(exit_status);
  if (previous_status == kNoOutcome && outcome.kind == protocol::OutcomeKind::kFailed &&
      (failure_status_ != exit_status || has_printed_other_failure)) {
    print_diagnostic("error: the first failure was another: " + outcome.message);
  }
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

void JobStatus::record_departure(bool is_drained) {
  is_drained_ = is_drained;
  record_termination_signal(SIGTERM);
}

protocol::LauncherResult JobStatus::get_result() const {
  return {.agreed_status = has_agreed_outcome() ? std::optional(agreed_status_.load()) : std::nullopt,
          .failure_status = failure_status_,
          .termination_signal = termination_signal_,
          .has_local_failure = has_local_failure_,
          .is_drained = is_drained_,
          .is_drain_refused = is_drain_refused_,
          .has_joined_job = has_joined_job_};
}

}  // namespace rankscan::agent
