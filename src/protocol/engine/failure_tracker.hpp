// How one rank's epoch ends: its timeouts, the cause that it raises, the agent's decision and the status of later
// calls.
#pragma once

#include <cstdint>

#include "protocol/engine/pending_call.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "protocol/shared_region/working_set.hpp"

namespace rankscan::protocol {

// The state of FailureTracker::exclude_stopped_time in one blocking wait.
struct WaitClock {
  Nanoseconds due_time = kNever;
  bool has_excluded_time = false;
};

class FailureTracker {
 public:
  FailureTracker(const SharedRegion& region, const LaneControl& control, int rank, Platform& platform);

  // The rank has a decision, and is finishing the executions up to its commit index.
  [[nodiscard]] bool is_catching_up() const { return phase_ == Phase::kCatchingUp; }
  // Every call that is not committed has get_failure() as its outcome.
  [[nodiscard]] bool is_failed() const { return phase_ == Phase::kFailed; }
  // 0 before a decision.
  [[nodiscard]] ExecutionIndex get_commit_index() const { return decision_.commit_index; }
  // Requires is_catching_up().
  [[nodiscard]] const Decision& get_decision() const { return decision_; }

  // Returns true when it sees the decision for the first time.
  bool read_decision() {
    if (phase_ != Phase::kUndecided || (control_.state.load() & LaneControl::kDecided) == 0) return false;
    load_decision();
    return true;
  }

  // Asks the agent for a view change. Only the rank's first cause other than a timeout is reported.
  void raise_cause(const Cause& cause);
  // Call it in a catch block.
  void raise_current_exception();
  // Raises kInterrupted. `pending` keeps its deadline, and gets one if the epoch has no timeout.
  void interrupt_wait(PendingCall& pending, Nanoseconds now);

  // Replaces the epoch's timeout for this rank's later waits.
  void set_timeout(Nanoseconds timeout_ns);
  // Starts or enforces the timeout of `pending`, which can fail the epoch. Returns when it is next due.
  Nanoseconds run_timer(PendingCall& pending, Nanoseconds now);
  // A rank that blocks on `pending` calls this before run_timer(), and again by the returned time. A much later call
  // means that the rank was stopped, and postpones the deadline: once in a wait, as a slow operator looks the same.
  Nanoseconds exclude_stopped_time(PendingCall& pending, WaitClock& clock, Nanoseconds now) const;

  // A deadline has passed a while ago, and the agent has published nothing.
  [[nodiscard]] bool is_decision_overdue() const {
    return has_timed_out_ && phase_ == Phase::kUndecided &&
           view_change_elapsed_ns_ >= region_.get_settings().view_change_timeout_ns / 4;
  }
  // Fails the epoch with the decision of other hosts, if they have one whose commit index is below `next_execution`.
  // Without its agent, the rank cannot catch up.
  bool adopt_remote_decision(ExecutionIndex next_execution);

  // Each ends the catching up: after the execution at the commit index, or because the rank cannot reach that
  // execution.
  void fail_as_decided();
  void fail_as_evicted(std::string_view detail = {});

  // `is_repeated`: an earlier call with Commit::kBlocking has failed too.
  [[nodiscard]] Status get_failure(std::uint64_t sequence, bool is_repeated) const;

  void list_working_set(WorkingSet& working_set) const { working_set.add_members(*this, decision_.commit_index); }

 private:
  enum class Phase : std::uint8_t { kUndecided, kCatchingUp, kFailed };

  void load_decision();
  Nanoseconds run_view_change_timer(Nanoseconds now);
  void fail_as_unknown(StatusCode code, std::string_view reason);

  const LaneControl& control_;
  Phase phase_ = Phase::kUndecided;
  bool has_written_cause_ = false;
  bool has_timed_out_ = false;
  int rank_;
  Nanoseconds deadline_ns_;  // From the start of a wait to its deadline, or kNever.
  Decision decision_;
  SharedRegion region_;
  Platform& platform_;
  Nanoseconds view_change_elapsed_ns_ = 0;
  Nanoseconds view_change_tick_time_ = 0;
};

}  // namespace rankscan::protocol
