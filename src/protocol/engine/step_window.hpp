// The steps that one rank has in flight: entering them and, on the lane's first rank, its leader, executing them.
#pragma once

#include <array>
#include <optional>

#include "base/backoff_timer.hpp"
#include "protocol/engine/lane_executor.hpp"
#include "protocol/engine/step_run.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "protocol/shared_region/working_set.hpp"

namespace rankscan::protocol {

// What the runtime sleeps on when the engine cannot advance.
struct Blocker {
  WakeWord* word = nullptr;  // Null for the endpoint's socket.
  bool is_leader = false;    // The lane's other ranks are waiting for this one, so its core is otherwise idle.
  // If not 0, the leader wakes only one sleeper with this mask, and each that wakes must wake the next.
  std::uint32_t chain_mask = 0;

  bool operator==(const Blocker&) const = default;
};

class StepWindow {
 public:
  StepWindow(const SharedRegion& region, const LaneView& lane, int rank, Platform& platform, Network& network,
             Statistics& statistics);

  [[nodiscard]] int get_size() const { return size_; }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_; }
  [[nodiscard]] StepRun& get_oldest() { return runs_[oldest_]; }
  [[nodiscard]] const StepRun& get_oldest() const { return runs_[oldest_]; }

  // Enters a step whose input is in its slot. Returns a cause if the lane's ranks entered different calls.
  std::optional<Cause> enter(const StepRun& run);
  void remove_oldest();
  void remove_steps_from(Step step);

  // On the leader, advances every step. Returns how the oldest step has finished. After a decision, a step up to
  // `commit_index` that the lane has prepared has finished too. An exception of the operator removes its step and all
  // later ones, and propagates.
  Completion advance(Step commit_index);

  // The caller cannot continue until the steps up to this one have finished.
  void set_awaited_step(Step step) { awaited_step_ = step; }

  // The next request for missing messages has no backoff.
  void reset_backoff() { stall_time_ = 0; }

  [[nodiscard]] Blocker get_blocker() const;

  // Requires a step in flight.
  void list_working_set(WorkingSet& working_set) const;

  struct TimerResult {
    Nanoseconds next_time = kNever;
    std::optional<Cause> cause;
  };
  // Requests lost messages and looks for mismatches, with backoff, while the steps make no progress.
  TimerResult run_timers(Nanoseconds now);

 private:
  [[nodiscard]] bool is_leader() const { return rank_index_ == 0; }
  [[nodiscard]] StepRun& get_run(int index) { return runs_[(oldest_ + index) % plan::kMaxWindow]; }
  [[nodiscard]] std::optional<Cause> count_arrival(StepRun& run);
  [[nodiscard]] Cause describe_lane_mismatch(const StepRun& run) const;
  [[nodiscard]] bool should_postpone(const StepRun& run, Step commit_index);
  bool advance_led_steps(Step commit_index);
  Completion read_completion(StepRun& run, Step commit_index) const;

  // The members that a rank reads in every step come first, to touch few cache lines.
  const LaneView& lane_;
  int rank_index_;
  int oldest_ = 0;
  int size_ = 0;
  std::uint64_t progress_count_ = 0;
  std::array<std::uint64_t, kMaxBatchConcurrency> published_hashes_{};  // Of RankRecord::signatures.
  std::uint64_t max_short_step_bytes_;
  Step awaited_step_ = 0;
  Step overdue_step_ = 0;  // The steps up to this one have been postponed for too long.
  Nanoseconds max_postponement_ns_;
  Nanoseconds stall_time_ = 0;  // When run_timers first saw the current stall, or 0.
  BackoffTimer mismatch_timer_{20'000'000, 50'000'000};
  Platform& platform_;
  std::array<StepRun, plan::kMaxWindow> runs_;
  LaneExecutor executor_;
};

}  // namespace rankscan::protocol
