// One rank's side of the call protocol in one epoch, without I/O: it turns calls into executions, and executions and
// decisions into outcomes.
//
// The driver calls poll(). While that returns false, it calls run_timers() and sleeps on get_blocker() no later than
// the time that run_timers() returned.
#pragma once

#include <atomic>
#include <memory>

#include "protocol/engine/call_queue.hpp"
#include "protocol/engine/execution_queue.hpp"
#include "protocol/engine/execution_sequencer.hpp"
#include "protocol/engine/failure_tracker.hpp"
#include "protocol/engine/lane_turns.hpp"
#include "protocol/engine/pending_call.hpp"
#include "protocol/engine/plan_cache.hpp"
#include "protocol/engine/value_transfer.hpp"
#include "protocol/exchange/exchange.hpp"
#include "rankscan/request.hpp"
#include "rankscan/statistics.hpp"

namespace rankscan::protocol {

enum class Goal : std::uint8_t { kInputWritten, kValue, kOutcome, kTurn };

class RankEngine {
 public:
  RankEngine(const SharedRegion& region, int rank, Platform& platform, Network& network, Statistics& statistics);

  // Resets `pending`, queues the call, and advances as far as possible. Calls begin and finish in order, and only
  // batches overlap each other.
  void start(PendingCall& pending, const Call& call, BatchInput batch = {});

  // Advances all queued calls. Returns true once `pending` has reached `goal` or has failed.
  bool poll(PendingCall& pending, Goal goal);

  // Enforces the timeout of `pending`, which runs from the first such call for a goal, and requests lost messages.
  // Returns when to call poll() again at the latest.
  Nanoseconds run_timers(PendingCall& pending, Nanoseconds now);
  // The same for a driver that blocks until the goal is reached. Time in which it is stopped does not count.
  Nanoseconds run_timers(PendingCall& pending, WaitClock& clock, Nanoseconds now) {
    const Nanoseconds tick_time = failure_.exclude_stopped_time(pending, clock, now);
    return std::min(run_timers(pending, now), tick_time);
  }

  // Advances all queued calls and requests lost messages, without starting a timeout.
  void advance_calls(Nanoseconds now);

  // The turns of context/lane.hpp. A wait begins, polls the result for Goal::kTurn like a call, and ends.
  void pass_turn(detail::TurnOrder order) noexcept;
  PendingCall& begin_turn_wait(TurnWait wait);
  Status end_turn_wait();

  [[nodiscard]] Blocker get_blocker() const;
  // Adds what finishing the current call touches, and starting a similar one.
  void list_working_set(WorkingSet& working_set) const;

  // Fails the uncommitted calls on all ranks with kInterrupted, and bounds the wait for the decision.
  void interrupt(PendingCall& pending, Nanoseconds now) { failure_.interrupt_wait(pending, now); }
  void set_timeout(Nanoseconds timeout_ns) { failure_.set_timeout(timeout_ns); }

  // Require that poll() has returned true for the goal. complete() writes the outputs on success and releases
  // `pending`.
  Provisional read_value(PendingCall& pending);
  Status complete(PendingCall& pending);

  // Changes whenever an execution has advanced.
  [[nodiscard]] std::uint64_t get_progress_count() const { return executions_.get_progress_count(); }
  [[nodiscard]] LaneControl& get_lane_control() const { return *lane_.control; }
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }
  [[nodiscard]] bool has_last_call_succeeded() const { return succeeded_sequence_ == call_count_; }
  // Identifies the set of epochs in which a call of this process has failed, and which no recovery has replaced.
  [[nodiscard]] static std::uint64_t get_failed_epoch_hash() { return failed_epoch_hash_; }
  // Call it once a recovery has replaced this epoch.
  void record_recovery() noexcept;
  [[nodiscard]] plan::Algorithm get_latest_algorithm() const { return latest_algorithm_; }

 private:
  [[nodiscard]] Status report_failure(const PendingCall& pending);
  Nanoseconds run_execution_timers(Nanoseconds now);
  void request_commit(PendingCall& pending);
  [[nodiscard]] bool is_committed(const PendingCall& pending) const;

  void advance(ExecutionIndex awaited_execution);
  bool read_decision();
  void halt_at(ExecutionIndex execution, const Cause& cause);

  bool enter_next_execution();
  [[nodiscard]] bool can_enter_execution(int max_depth) const {
    return sequencer_.get_predecessor(max_depth) <= finished_execution_;
  }
  PlanCache& get_plans(detail::BatchScope scope) { return scope == detail::BatchScope::kLane ? lane_plans_ : plans_; }
  void begin_call(PendingCall& pending);
  void enter_segment(PendingCall& pending, int max_depth);
  CachedPlan& find_exchange_plan(const Call& call);
  bool enter_exchange_execution(PendingCall& pending);
  void finish_exchange_segment(const ExecutionState& run);
  void enter_barrier(PendingCall* pending);
  void enter_execution(const ExecutionState& run);

  bool finish_oldest_execution();
  void finish_execution(const ExecutionState& run, Completion completion);
  Completion recompute_committed_execution();
  [[nodiscard]] bool deviates_at_commit_index() const;
  [[nodiscard]] ExecutionIndex get_next_outcome_execution() const;
  void end_catching_up();

  // After a failure, both queues may point to completed calls, and nothing follows those pointers.
  CallQueue calls_;
  // The plan of the first unentered call if that call has begun, and its segments so far.
  CachedPlan* entering_plan_ = nullptr;
  std::uint64_t entered_segment_count_ = 0;
  std::uint64_t call_count_ = 0;
  std::uint64_t succeeded_sequence_ = 0;  // Of the latest call for which complete() has returned success.
  // The sequences of the latest started and the latest committed call with Commit::kBlocking.
  std::uint64_t started_blocking_sequence_ = 0;
  std::uint64_t committed_blocking_sequence_ = 0;
  ExecutionIndex finished_execution_ = 0;   // executions_ has the executions that follow it.
  ExecutionIndex committed_execution_ = 0;  // By the commit rule, or by a decision.
  int rank_;
  int rank_count_;
  plan::Algorithm latest_algorithm_ = plan::Algorithm::kAuto;
  // An execution has failed on this rank. It enters no further execution, and its queue has only the earlier ones.
  bool is_halted_ = false;
  Statistics& statistics_;
  LaneView lane_;
  ExecutionSequencer sequencer_;
  ValueTransfer values_;
  FailureTracker failure_;
  LaneTurns turns_;
  PlanCache plans_;
  SharedRegion region_;
  ExecutionQueue executions_;
  PlanCache lane_plans_;
  std::unique_ptr<Exchange> exchange_;  // Null until the first exchange.
  PendingCall turn_wait_;               // It has only a deadline and a sequence number.

  static inline std::atomic<std::uint64_t> failed_epoch_hash_ = 0;  // The sum of their random ids.
  bool has_reported_failure_ = false;
};

}  // namespace rankscan::protocol
