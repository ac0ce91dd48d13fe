// One rank's side of the call protocol in one epoch, without I/O: it turns calls into steps, and steps and decisions
// into outcomes.
//
// The driver calls poll(). While that returns false, it calls run_timers() and sleeps on get_blocker() no later than
// the time that run_timers() returned.
#pragma once

#include <array>
#include <optional>

#include "protocol/entry_allocator.hpp"
#include "protocol/pending_call.hpp"
#include "protocol/plan_cache.hpp"
#include "protocol/step_window.hpp"
#include "rankscan/request.hpp"
#include "rankscan/statistics.hpp"

namespace rankscan::protocol {

enum class Goal : std::uint8_t { kValue, kOutcome };

class RankEngine {
 public:
  RankEngine(const SharedRegion& region, int rank, Platform& platform, Network& network, Statistics& statistics);

  // Resets `pending`, queues the call, and advances as far as possible. Calls execute in order, one at a time.
  void start(PendingCall& pending, const Call& call);

  // Advances all queued calls. Returns true once `pending` has reached `goal` or has failed.
  bool poll(PendingCall& pending, Goal goal);

  // Enforces the timeout of `pending`, which runs from the first such call, and requests lost messages. Returns when
  // to call poll() again at the latest.
  Nanoseconds run_timers(PendingCall& pending, Nanoseconds now);

  [[nodiscard]] Blocker get_blocker() const;
  // Adds what finishing the current call touches, and starting a similar one.
  void list_working_set(WorkingSet& working_set) const;

  // Fails the current step on all ranks with kInterrupted, and bounds the wait for the decision.
  void interrupt(PendingCall& pending, Nanoseconds now);

  // Require that poll() has returned true for the goal. complete() writes the outputs on success and releases
  // `pending`.
  Provisional read_value(PendingCall& pending);
  Status complete(PendingCall& pending);

  // Changes whenever a step has advanced.
  [[nodiscard]] std::uint64_t get_progress_count() const { return window_.get_progress_count(); }
  [[nodiscard]] const LaneControl& get_lane_control() const { return *window_.get_lane().control; }
  [[nodiscard]] std::uint64_t get_call_count() const { return started_sequence_; }
  [[nodiscard]] plan::Algorithm get_latest_algorithm() const { return latest_algorithm_; }

 private:
  // What is fixed when the head of the queue begins.
  struct ActiveCall {
    CachedPlan* cached = nullptr;  // Null if no call is active.
    Step first_step = 0;
    std::uint64_t entered_segment_count = 0;
    PendingCall::Destinations destinations{};  // Pipelined calls only.
    bool is_direct = false;                    // The destinations are the caller's outputs.
  };

  void advance();
  void run_steps();
  bool enter_next_step();
  void begin_call();
  void enter_segment();
  void enter_barrier();
  void enter_step(const StepRun& run);
  void write_input(const StepRun& run);
  void finish_step(const StepRun& run);
  void finish_barrier(const StepRun& run);
  void finish_segment(const StepRun& run);
  void finish_single_step(const StepRun& run);
  void finish_call(bool is_committed);

  Nanoseconds run_recovery_timer(Nanoseconds now);
  void raise(const Cause& cause);
  void raise_current_exception();
  void evict();
  bool read_decision();
  bool deviates_at_commit_index();
  bool recompute_committed_step();
  void fail_if_beyond_commit_index();
  void fail(Decision failure);
  [[nodiscard]] bool is_committed(const PendingCall& pending) const;
  [[nodiscard]] Status get_failure(const PendingCall& pending) const;

  PendingCall* head_ = nullptr;
  PendingCall* tail_ = nullptr;
  ActiveCall active_;
  Step last_step_ = 0;
  std::uint64_t started_sequence_ = 0;
  std::uint64_t finished_sequence_ = 0;
  std::uint64_t committed_sequence_ = 0;
  std::uint64_t awaited_sequence_ = 0;  // A barrier runs before the next call unless this sequence is committed.
  Step commit_index_ = 0;
  int rank_;
  int rank_count_;
  Agreement agreement_;
  plan::Algorithm latest_algorithm_ = plan::Algorithm::kAuto;
  bool is_halted_ = false;  // This rank has raised a cause other than a timeout, and executes nothing further.
  bool is_decided_ = false;
  bool is_failed_ = false;
  bool has_timed_out_ = false;
  Nanoseconds deadline_ns_;  // From the start of a wait to its deadline, or kNever.
  Platform& platform_;
  Statistics& statistics_;
  PlanCache plans_;
  InPlaceArea area_;  // Of the latest in-place step, which had this stride.
  std::uint64_t area_stride_ = 0;
  PendingCall* area_holder_ = nullptr;  // The call whose values are in that area.
  EntryAllocator entries_;
  std::array<PendingCall*, kEntryCount> entry_holders_{};
  StepWindow window_;
  SharedRegion region_;
  Decision failure_;
  std::uint64_t failure_return_sequence_ = UINT64_MAX;  // The calls started before a wait first returned the failure.
  Nanoseconds recovery_elapsed_ns_ = 0;
  Nanoseconds recovery_tick_time_ = 0;
  StagingBuffer initial_operands_;
};

}  // namespace rankscan::protocol
