#include "rankscan/recovery.hpp"

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

#include "context/loop_state.hpp"
#include "loop/exception_status.hpp"
#include "loop/recovery/attempts.hpp"
#include "loop/recovery/result_log.hpp"

namespace rankscan {
namespace {

// A stage whose subgroups end further apart than the timeout fails in every attempt.
constexpr int kMaxRepetitionCount = 10;

bool is_outcome_of_loop(Communicator& communicator, const Status& failure) {
  const loop::ResultLog& log = loop::get_result_log(communicator);
  for (std::uint64_t index = log.get_first_index(); index < log.get_end_index(); ++index) {
    const loop::LoopOutcome& outcome = log.get_outcome(index);
    if (outcome.code == failure.code() && outcome.message == failure.message()) return true;
  }
  return false;
}

// An exception causes one if it destroys a deferred request on some ranks only.
bool is_commit_mismatch(const Status& status) {
  return status.code() == StatusCode::kMismatch && status.cause() == FailureCause::kDeferredWait;
}

Status recover_repeatedly(Communicator& communicator) {
  Status status;
  do {
    status = communicator.recover();
  } while (status.is_transient());
  return status;
}

// Returns the agreed `local_error` of any rank, or `mismatch` if no rank has one.
Status find_cause_of_mismatch(Communicator& communicator, const Status& mismatch, const Status& local_error) {
  if (!recover_repeatedly(communicator).ok()) return mismatch;
  const detail::ExchangeScope scope(detail::get_loop_state(communicator).position);
  const Status status = local_error.ok() ? communicator.barrier() : communicator.fail_call(local_error);
  return status.ok() ? mismatch : status;
}

}  // namespace

Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                         const std::function<bool(const Status&)>& on_failure) {
  detail::PositionTracker& position = detail::get_loop_state(communicator).position;
  const auto handle_failure = [&](const Status& failure) {
    if (on_failure && !on_failure(failure)) return false;
    if (position.count_repeated_failures() < kMaxRepetitionCount || failure.cause() == FailureCause::kRecoveryRequested)
      return true;
    throw std::runtime_error(
        fmt::format("{} consecutive attempts failed at the same position after their mark; set marks more often, or "
                    "raise --timeout; the last failure: {}",
                    kMaxRepetitionCount, failure.message()));
  };
  const auto get_latest_call = [&] {
    return std::pair(communicator.get_recovery_count(), position.get_started_sequence());
  };
  const auto run_attempt = [&] {
    const auto previous_call = get_latest_call();
    try {
      attempt();
    } catch (const RecoveryRequest&) {
      if (get_latest_call() != previous_call) position.record_recovery_request();
      throw;
    }
  };
  // Any other Error can come from another communicator or from a local check, so the other ranks may not have it.
  Status status = loop::run_attempts(communicator, run_attempt, handle_failure,
                                     std::bind_front(&is_outcome_of_loop, std::ref(communicator)));
  if (status.ok()) position.record_block_end();
  return status;
}

Status loop::run_attempts(Communicator& communicator, const std::function<void()>& attempt,
                          const std::function<bool(const Status&)>& on_failure,
                          const std::function<bool(const Status&)>& is_agreed) {
  Status local_error;
  const int group_depth = detail::get_loop_state(communicator).group_depth;
  const auto run_guarded = [&](const auto& function) -> Status {
    try {
      function();
    } catch (const Error& error) {
      local_error = error.status();
      if (local_error.ok()) {
        local_error = {StatusCode::kInvalidArgument, "an Error was thrown with the status code kOk"};
      } else if (loop::resolve_recovery_request(local_error).is_transient() || is_agreed(local_error)) {
        return std::exchange(local_error, {});
      }
    } catch (...) {
      local_error = loop::convert_current_exception(StatusCode::kInvalidArgument);
    }
    return {};
  };
  while (true) {
    Status status = local_error.ok() ? run_guarded(attempt) : Status();
    // If another fault is agreed first, the error is raised again after the recovery.
    if (!local_error.ok()) {
      status = communicator.fail_call(local_error);
      // The communicator had failed with that very error, and has only appended a hint.
      if (status.code() == local_error.code() && status.message().starts_with(local_error.message()))
        status = std::exchange(local_error, {});
    }
    if (is_commit_mismatch(status)) status = find_cause_of_mismatch(communicator, status, local_error);
    if (loop::resolve_recovery_request(local_error).is_transient()) local_error = {};
    status = loop::resolve_recovery_request(status);
    bool must_recover = status.is_transient();
    if (must_recover && on_failure) {
      // A call in on_failure returns the transient failure again.
      const Status callback_error = run_guarded([&] { must_recover = on_failure(status); });
      if (!callback_error.ok() && !callback_error.is_transient()) local_error = callback_error;
    }
    if (!must_recover) {
      return status;
    }
    status = recover_repeatedly(communicator);
    if (!status.ok()) {
      return status;
    }
    // A restarted rank has opened the enclosing groups again.
    detail::get_loop_state(communicator).group_depth = group_depth;
  }
}

}  // namespace rankscan
