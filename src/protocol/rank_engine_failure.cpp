// The failure path of RankEngine: timeouts, raising a cause, and applying the agent's decision.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/rank_engine.hpp"
#include "protocol/recomputation.hpp"

namespace rankscan::protocol {
namespace {

// Bounds the catching up after a decision, for calls without a timeout too.
constexpr Nanoseconds kMaxCatchUpNs = 10'000'000'000;
// The view change timeout counts only time in which the rank runs: it wakes this often, and credits at most two
// intervals.
constexpr Nanoseconds kRecoveryTickCount = 8;

}  // namespace

[[gnu::hot]] Blocker RankEngine::get_blocker() const {
  return is_halted_ ? Blocker{.word = &window_.get_lane().control->finished} : window_.get_blocker();
}

[[gnu::hot]] Nanoseconds RankEngine::run_timers(PendingCall& pending, Nanoseconds now) {
  if (pending.deadline == 0) pending.deadline = deadline_ns_ == kNever ? kNever : now + deadline_ns_;
  if (is_decided_) pending.deadline = std::min(pending.deadline, now + kMaxCatchUpNs);
  Nanoseconds next_time = kNever;
  if (!is_halted_) {
    const StepWindow::TimerResult result = window_.run_timers(now);
    if (result.cause) {
      raise(*result.cause);
      return now;
    }
    next_time = result.next_time;
  }
  return std::min(next_time, now < pending.deadline ? pending.deadline : run_recovery_timer(now));
}

Nanoseconds RankEngine::run_recovery_timer(Nanoseconds now) {
  if (!has_timed_out_) {
    has_timed_out_ = true;
    recovery_tick_time_ = now;
    raise({.code = StatusCode::kTimeout});
  }
  const Nanoseconds timeout_ns = region_.get_settings().view_change_timeout_ns;
  const Nanoseconds interval = timeout_ns / kRecoveryTickCount;
  recovery_elapsed_ns_ += std::min(now - recovery_tick_time_, 2 * interval);
  recovery_tick_time_ = now;
  if (recovery_elapsed_ns_ < timeout_ns) return now + std::min(interval, timeout_ns - recovery_elapsed_ns_);
  if (is_decided_) {
    evict();
  } else {
    fail({.code = StatusCode::kNoQuorum,
          .message = fmt::format("outcome unknown: the agent of host {} published no decision within the timeout",
                                 region_.get_settings().host)});
  }
  return now;
}

void RankEngine::interrupt(PendingCall& pending, Nanoseconds now) {
  if (is_halted_ || is_failed_) return;
  raise({StatusCode::kInterrupted, fmt::format("rank {} was interrupted", rank_), {rank_}});
  pending.deadline = now;
}

void RankEngine::raise(const Cause& cause) {
  // After a timeout the rank goes on executing: it may have to finish the steps up to the commit index.
  if (cause.code != StatusCode::kTimeout) is_halted_ = true;
  region_.write_cause(rank_, cause);
  if ((window_.get_lane().control->state.load() & LaneControl::kFrozen) == 0) platform_.notify_agent();
}

void RankEngine::raise_current_exception() {
  Cause cause{.code = StatusCode::kOperatorFailed, .ranks = {rank_}};
  std::string description = "it threw an exception that is not a std::exception";
  try {
    throw;
  } catch (const Error& error) {
    // The engine's own refusals. Any other code comes from the operator, and is not the status of this call.
    const StatusCode code = error.status().code();
    if (code == StatusCode::kInvalidArgument || code == StatusCode::kResourceExhausted) cause.code = code;
    description = error.what();
  } catch (const std::exception& error) {
    description = error.what();
  } catch (...) {  // NOLINT(bugprone-empty-catch)
  }
  const bool is_operator = cause.code == StatusCode::kOperatorFailed;
  cause.message = fmt::format("{}rank {}: {}", is_operator ? "the operator failed on " : "", rank_, description);
  raise(cause);
}

// Returns true when it sees the decision for the first time.
[[gnu::hot]] bool RankEngine::read_decision() {
  if (is_decided_ || is_failed_ || (window_.get_lane().control->state.load() & LaneControl::kDecided) == 0)
    return false;
  failure_ = region_.read_decision();
  commit_index_ = failure_.commit_index;
  window_.reset_backoff();
  is_decided_ = true;
  return true;
}

// The members could not compare their call with that of a host that did not report, so its ranks do it themselves.
bool RankEngine::deviates_at_commit_index() {
  if (failure_.commit_hash == 0 || window_.get_size() == 0) return false;
  const StepRun& run = window_.get_oldest();
  return run.step == commit_index_ && run.cached->hash != failure_.commit_hash;
}

// Finishes the oldest step without the endpoint's leaders, which may be dead or stopped, if it is a commit index that a
// lane has committed under kSurvivors. That commit proves that all ranks have written their inputs of this step.
// Returns false for any other step, and until the agent has fetched the other endpoints' inputs.
bool RankEngine::recompute_committed_step() {
  StepRun& run = window_.get_oldest();
  if (failure_.repair_host < 0 || run.step != commit_index_) return false;
  if (run.value_bytes != 0) {
    const Bytes endpoint_inputs = region_.get_endpoint_inputs();
    if (endpoint_inputs.empty() && region_.get_topology().get_endpoint_count() > 1) return false;
    const auto [prefix, total] = recompute_outputs(region_, rank_, run, endpoint_inputs, head_->reserve_staging());
    head_->prefix_value = prefix;
    head_->total_value = total;
  }
  run.is_recomputed = true;
  return true;
}

// Every step that could finish has. The epoch is over unless the next one is within the commit index.
void RankEngine::fail_if_beyond_commit_index() {
  if (is_failed_) return;
  // An exception can leave the active call's step outside the window, so the call's own step decides.
  const Step next_step = active_.cached != nullptr ? head_->outcome_step : last_step_ + 1 - window_.get_size();
  if (deviates_at_commit_index()) {
    failure_.message += fmt::format("; mismatched calls: rank {} made another call than those hosts", rank_);
    evict();
  } else if (next_step > commit_index_) {
    fail(failure_);
  } else if (is_halted_) {
    evict();
  }
}

void RankEngine::evict() {
  fail({.code = StatusCode::kEvicted,
        .message = fmt::format("outcome unknown: rank {} could not finish a call that other hosts completed after: {}",
                               rank_, failure_.message),
        .failed_ranks = failure_.failed_ranks});
}

void RankEngine::fail(Decision failure) {
  failure_ = std::move(failure);
  is_failed_ = true;
  window_.clear();
  head_ = nullptr;
  tail_ = nullptr;
  active_ = {};
}

Status RankEngine::get_failure(const PendingCall& pending) const {
  // The message must be equal on all ranks. Under kSurvivors, a silent host can see its first failure a call later.
  const bool is_repeated = pending.sequence > failure_return_sequence_ && agreement_ != Agreement::kSurvivors;
  const char* hint = is_repeated ? "; an earlier call failed, and every call fails until all ranks call recover()" : "";
  return {failure_.code, failure_.message + hint, pending.sequence, failure_.failed_ranks};
}

}  // namespace rankscan::protocol
