// The executions that one rank has in flight: entering them and, on the lane's first rank, its leader, executing them.
#pragma once

#include <array>
#include <optional>

#include "base/backoff_timer.hpp"
#include "protocol/engine/blocker.hpp"
#include "protocol/engine/execution_state.hpp"
#include "protocol/engine/lane_executor.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "protocol/shared_region/working_set.hpp"

namespace rankscan::protocol {

class ExecutionQueue {
 public:
  ExecutionQueue(const SharedRegion& region, const LaneView& lane, int rank, Platform& platform, Network& network,
                 Statistics& statistics);

  [[nodiscard]] int get_size() const { return size_; }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_; }
  [[nodiscard]] ExecutionState& get_oldest() { return runs_[oldest_]; }
  [[nodiscard]] const ExecutionState& get_oldest() const { return runs_[oldest_]; }

  // Enters an execution whose input is in its slot. Returns a cause if the lane's ranks entered different calls.
  std::optional<Cause> enter(const ExecutionState& run);
  void remove_oldest();
  void remove_executions_from(ExecutionIndex execution);

  // On the leader, advances every execution. Returns how the oldest execution has finished. After a decision, an
  // execution up to `commit_index` that the lane has prepared has finished too. An exception of the operator removes
  // its execution and all later ones, and propagates.
  Completion advance(ExecutionIndex commit_index);

  // The caller cannot continue until the executions up to this one have finished.
  void set_awaited_execution(ExecutionIndex execution) { awaited_execution_ = execution; }
  // The caller waits for the value or the outcome of the call with this sequence number.
  void set_awaited_call(std::uint64_t sequence) { awaited_sequence_ = sequence; }

  // The leader also waits for its followers to pass a turn.
  void set_awaits_followers(bool awaits_followers) { awaits_followers_ = awaits_followers; }

  // The latest execution was a long batch that overlaps others, so the next turn is probably long too.
  [[nodiscard]] bool has_long_turns() const { return has_long_turns_; }

  // The next request for missing messages has no backoff.
  void reset_backoff() { stall_time_ = 0; }

  [[nodiscard]] Blocker get_blocker() const;

  // Requires an execution in flight.
  void list_working_set(WorkingSet& working_set) const;

  struct TimerResult {
    Nanoseconds next_time = kNever;
    std::optional<Cause> cause;
  };
  // Requests lost messages and looks for mismatches, with backoff, while the executions make no progress.
  TimerResult run_timers(Nanoseconds now);

 private:
  [[nodiscard]] bool is_leader() const { return rank_index_ == 0; }
  [[nodiscard]] ExecutionState& get_run(int index) { return runs_[(oldest_ + index) % plan::kMaxPipelineDepth]; }
  [[nodiscard]] const ExecutionState& get_run(int index) const {
    return runs_[(oldest_ + index) % plan::kMaxPipelineDepth];
  }
  [[nodiscard]] bool has_wait_reason(WaitReason reason) const;
  // If true, the leader sleeps as leader_waker.hpp describes.
  [[nodiscard]] bool awaits_several_events() const {
    return awaits_followers_ || (size_ > 1 && is_leader() && get_oldest().is_led());
  }
  [[nodiscard]] bool lacks_subscription() const;
  // Returns when the leader must poll again at the latest.
  [[nodiscard]] Nanoseconds subscribe_to_events(Nanoseconds now) const;
  [[nodiscard]] Nanoseconds get_poll_time(Nanoseconds now, Nanoseconds min_interval_ns) const;
  [[nodiscard]] std::optional<Cause> count_arrival(ExecutionState& run);
  [[nodiscard]] Cause describe_lane_mismatch(const ExecutionState& run) const;
  [[nodiscard]] bool should_postpone(const ExecutionState& run, ExecutionIndex commit_index);
  bool advance_led_executions(ExecutionIndex commit_index);
  Completion read_completion(ExecutionState& run, ExecutionIndex commit_index) const;

  // The members that a rank reads in every execution come first, to touch few cache lines.
  const LaneView& lane_;
  int rank_index_;
  int oldest_ = 0;
  int size_ = 0;
  bool awaits_followers_ = false;
  bool has_long_turns_ = false;
  std::uint64_t progress_count_ = 0;
  std::array<std::uint64_t, kMaxBatchConcurrency> published_hashes_{};  // Of SharedRankState::signatures.
  std::uint64_t max_short_execution_bytes_;
  ExecutionIndex awaited_execution_ = 0;
  std::uint64_t awaited_sequence_ = 0;
  ExecutionIndex overdue_execution_ = 0;  // The executions up to this one have been postponed for too long.
  Nanoseconds max_postponement_ns_;
  Nanoseconds stall_time_ = 0;  // When run_timers first saw the current stall, or 0.
  BackoffTimer mismatch_timer_{20'000'000, 50'000'000};
  Platform& platform_;
  std::array<ExecutionState, plan::kMaxPipelineDepth> runs_;
  LaneExecutor executor_;
};

}  // namespace rankscan::protocol
