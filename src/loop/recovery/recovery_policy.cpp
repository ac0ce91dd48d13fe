#include "loop/recovery/recovery_policy.hpp"

#include <fmt/core.h>

#include <stdexcept>
#include <string>

namespace rankscan::loop {
namespace {

// A restarted rank that has not learned the step yet leaves the report to the ranks that know it, if there are any.
constexpr int kMaxTimeoutCountWithoutStep = AttemptCounter::kMaxCount + 2;

bool is_recovery_refused_by_closure(const Status& failure) {
  return failure.code() == StatusCode::kUnavailable && failure.cause() == FailureCause::kCommunicatorClosed;
}

}  // namespace

// The code also reports a live rank that has left the epoch after kNoQuorum.
bool is_process_lost(const Status& failure) {
  return failure.code() == StatusCode::kRankFailed && failure.cause() != FailureCause::kRecoverCalled;
}

Status append_to_message(const Status& failure, std::string_view text) {
  return {failure.code(),
          failure.cause(),
          failure.message() + std::string(text),
          failure.sequence(),
          {failure.failed_ranks().begin(), failure.failed_ranks().end()}};
}

void RecoveryPolicy::record_start(std::uint64_t first_step) {
  if (first_step > first_step_) timeouts_.record_progress();
  first_step_ = first_step;
}

void RecoveryPolicy::record_missing_output(std::uint64_t missing_count) {
  if (missing_count < missing_count_) timeouts_.record_progress();
  missing_count_ = missing_count;
}

bool RecoveryPolicy::should_recover(const Status& failure, std::uint64_t step) {
  if (is_subgroup_ && is_process_lost(failure)) return false;
  if (failure.code() != StatusCode::kTimeout) {
    timeouts_.record_progress();
    return true;
  }
  // A step that is longer than the timeout fails in every attempt.
  if (timeouts_.record_failure(first_step_ ? AttemptCounter::kMaxCount : kMaxTimeoutCountWithoutStep)) return true;
  const bool has_other_cause =
      failure.cause() == FailureCause::kBrokenLink || failure.cause() == FailureCause::kRecoveryRequested;
  // The cause comes last, because the message of a failed call has a limited length.
  throw std::runtime_error(
      fmt::format("{} consecutive attempts timed out {}{}; the last failure: {}", timeouts_.get_count(),
                  first_step_ ? fmt::format("at step {}", step) : "before the ranks agreed on a step",
                  has_other_cause ? "" : "; raise --timeout, or use more and shorter steps", failure.message()));
}

Status resolve_subgroup_failure(const Status& failure) {
  // A closure shows only that other members have left the subgroup, after an outcome that this rank has missed. If that
  // was a permanent failure, they raise it on the job's communicator.
  const bool is_closed = is_recovery_refused_by_closure(failure);
  // The rank was lost while the others recovered from a timeout. The job's communicator can replace it all the same.
  const bool is_lost = failure.code() == StatusCode::kUnavailable && failure.cause() == FailureCause::kMemberLost;
  return is_closed || is_lost ? Status(StatusCode::kRankFailed, failure.cause(), failure.message()) : failure;
}

Status RecoveryPolicy::explain_failure(const Status& failure) const {
  if (!is_subgroup_ || !(is_process_lost(failure) || failure.code() == StatusCode::kUnavailable)) return failure;
  if (is_recovery_refused_by_closure(failure)) return resolve_subgroup_failure(failure);
  return append_to_message(resolve_subgroup_failure(failure),
                           "; a step loop on a subgroup cannot replace a lost rank, because the new process joins only "
                           "the job's communicator: recover that one, restore a mark and create the subgroup again");
}

}  // namespace rankscan::loop
