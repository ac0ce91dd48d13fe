#include "rankscan/recovery.hpp"

#include <fmt/core.h>

#include <array>
#include <optional>
#include <set>
#include <stdexcept>
#include <utility>

#include "context/loop_state.hpp"
#include "loop/exception_status.hpp"
#include "loop/recovery/attempt_counter.hpp"
#include "loop/recovery/attempts.hpp"
#include "loop/recovery/block_end.hpp"
#include "loop/recovery/recovery_policy.hpp"
#include "loop/recovery/result_log.hpp"

namespace rankscan {
namespace {

// Returns the number, from 1, of a loop or stage that has ended with `failure`, or 0.
std::uint64_t find_failed_loop(Communicator& communicator, const Status& failure) {
  const loop::ResultLog& log = loop::get_result_log(communicator);
  for (std::uint64_t index = log.get_first_index(); index < log.get_end_index(); ++index) {
    const loop::LoopOutcome& outcome = log.get_outcome(index);
    if (outcome.code == failure.code() && outcome.message == failure.message()) return index + 1;
  }
  return 0;
}

// An exception causes one if it destroys a deferred request, or one of an open call group, on some ranks only. That of
// a subgroup keeps its cause when a rank passes it to this communicator.
bool is_commit_mismatch(const Status& status) { return status.cause() == FailureCause::kDeferredWait; }

Status recover_repeatedly(Communicator& communicator) {
  loop::AttemptCounter counter;
  Status status;
  do {
    status = communicator.recover();
  } while (status.is_transient() && counter.record_failure());
  return status;
}

// Returns the agreed `local_error` of any rank, or `mismatch` if no rank has one.
Status find_cause_of_mismatch(Communicator& communicator, const Status& mismatch, const Status& local_error) {
  if (!recover_repeatedly(communicator).ok()) return mismatch;
  const detail::ExchangeScope scope(detail::get_loop_state(communicator).position);
  const bool is_cause = !local_error.ok() && !is_commit_mismatch(local_error);
  const Status status = is_cause ? communicator.refuse_call(local_error) : communicator.barrier();
  return status.ok() ? mismatch : status;
}

// One call of run_with_recovery.
class Block {
 public:
  Block(Communicator& communicator, const std::function<void()>& attempt)
      : communicator_(communicator), state_(detail::get_loop_state(communicator)), attempt_(attempt) {}

  // An attempt that has returned is repeated only if another rank repeats its own.
  [[nodiscard]] Status run_attempt() {
    while (true) {
      if (!return_epoch_) call_attempt();
      const bool may_repeat = has_made_call_ && return_epoch_ && *return_epoch_ != communicator_.get_recovery_count();
      if (auto status = loop::agree_on_block_end(communicator_, may_repeat, failed_loop_number_)) return *status;
      return_epoch_.reset();
    }
  }

  // The latest attempt has returned without ignoring a failed call.
  [[nodiscard]] bool has_succeeded() const { return has_succeeded_; }

  // Throws std::runtime_error after too many failures without progress.
  void prepare_retry(const Status& failure) {
    // A rank that begins the attempt again would wait in a subgroup, where no exchange of positions reaches it.
    has_repeating_rank_ |= failure.cause() == FailureCause::kRecoveryRequested || loop::is_process_lost(failure);
    if (has_used_subgroup_ && has_repeating_rank_) return_epoch_.reset();
    const std::uint64_t restart_count = state_.position.get_restart_count();
    const bool has_restart = std::exchange(restart_count_, restart_count) != restart_count;
    if (failure_points_.insert(get_failure_point()).second || has_restart) counter_.record_progress();
    counter_.record_hosts(state_.host_set_id);
    if (counter_.record_failure()) return;
    throw std::runtime_error(fmt::format(
        "{} consecutive attempts failed at the same position; set marks more often, or raise --timeout; the "
        "last failure: {}",
        counter_.get_count(), failure.message()));
  }

 private:
  using FailurePoint = std::array<std::uint64_t, 3>;

  void call_attempt() {
    detail::PositionTracker& position = state_.position;
    const auto get_latest_call = [&] {
      return std::pair(communicator_.get_recovery_count(), position.get_started_sequence());
    };
    const auto previous_call = get_latest_call();
    first_call_count_ = position.get_call_count();
    first_loop_count_ = position.get_position().loop_count;
    const std::uint64_t other_call_count = position.get_other_call_count();
    position.record_attempt_start();
    failed_loop_number_ = 0;
    has_succeeded_ = false;
    try {
      attempt_();
    } catch (const Error& error) {
      // All ranks have got a loop's error, but some may have caught it. They wait at the block's end.
      const Status& failure = error.status();
      if (position.has_failed_call() || failure.ok() || failure.code() == StatusCode::kUnavailable ||
          loop::resolve_recovery_request(failure).is_transient()) {
        throw;
      }
      failed_loop_number_ = find_failed_loop(communicator_, failure);
      if (failed_loop_number_ == 0) throw;
    }
    has_used_subgroup_ = position.get_other_call_count() != other_call_count;
    has_made_call_ = get_latest_call() != previous_call;
    // The attempt has ignored a failure, which the next call returns again.
    if (has_made_call_ && position.has_failed_call()) return;
    return_epoch_ = communicator_.get_recovery_count();
    has_succeeded_ = failed_loop_number_ == 0;
  }

  // Without marks, an attempt may repeat the calls of earlier ones, so only its own count.
  [[nodiscard]] FailurePoint get_failure_point() const {
    const detail::PositionTracker& position = state_.position;
    const std::uint64_t loop_count = position.get_position().loop_count;
    if (position.get_state_size()) return {position.get_state_hash(), loop_count, position.get_call_count()};
    return {0, loop_count - first_loop_count_,
            position.get_call_count() - (loop_count == first_loop_count_ ? first_call_count_ : 0)};
  }

  Communicator& communicator_;
  detail::LoopState& state_;
  const std::function<void()>& attempt_;
  bool has_repeating_rank_ = false;
  bool has_succeeded_ = false;
  bool has_made_call_ = false;                 // In the latest attempt that has returned.
  bool has_used_subgroup_ = false;             // Likewise.
  std::optional<std::uint64_t> return_epoch_;  // The recovery count at that return, unless it must be repeated.
  std::uint64_t failed_loop_number_ = 0;       // The loop whose error has ended the latest attempt, or 0.
  std::uint64_t first_call_count_ = 0;         // At the start of the latest attempt, like the next count.
  std::uint64_t first_loop_count_ = 0;
  std::uint64_t restart_count_ = 0;        // At the latest failure.
  std::set<FailurePoint> failure_points_;  // An attempt that fails at a new one has made progress.
  loop::AttemptCounter counter_;
};

}  // namespace

Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                         const std::function<bool(const Status&)>& on_failure) {
  Block block(communicator, attempt);
  const auto handle_failure = [&](const Status& failure) {
    if (on_failure && !on_failure(failure)) return false;
    block.prepare_retry(failure);
    return true;
  };
  // Any other Error can come from another communicator or from a local check, so the other ranks may not have it.
  Status block_status;
  Status status = loop::run_attempts(
      communicator, [&] { block_status = block.run_attempt(); }, handle_failure,
      [&](const Status& failure) { return find_failed_loop(communicator, failure) != 0; });
  detail::get_loop_state(communicator).position.record_block_end();
  // The declaration replaces the agreement at the block's end, which no recovery can complete.
  if (status.cause() == FailureCause::kJobComplete && block.has_succeeded()) return {};
  if (status.ok()) return block_status;
  return detail::get_loop_state(communicator).is_subgroup ? loop::resolve_subgroup_failure(status) : status;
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
    // The next attempt meets a mismatch again, unless an exception has caused it.
    if (loop::resolve_recovery_request(local_error).is_transient() || is_commit_mismatch(local_error)) local_error = {};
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
