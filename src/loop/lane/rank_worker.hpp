// What every rank does in the turns of its lane: it applies and folds steps, and starts and commits batches.
//
// The lane's leader decides each turn, and calls these methods itself. A follower calls the same ones in the same
// order, from the leader's orders, so all ranks make the same calls of the communicator.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>

#include "loop/lane/batch_scanner.hpp"
#include "loop/lane/rank_state.hpp"
#include "loop/loop_context.hpp"
#include "loop/recovery/snapshot.hpp"
#include "loop/speculation/true_carry.hpp"
#include "loop/step/step_applier.hpp"
#include "loop/step/step_folder.hpp"

namespace rankscan::loop {

class RankWorker {
 public:
  RankWorker(LoopContext& context, const Snapshot& start);

  [[nodiscard]] RankState& get_state() noexcept { return state_; }
  [[nodiscard]] BatchScanner& get_scanner() noexcept { return scanner_; }
  [[nodiscard]] StepApplier& get_applier() noexcept { return applier_; }
  // Batches are numbered from 0, and are started, finished and committed in order.
  [[nodiscard]] std::uint64_t get_started_count() const noexcept { return started_count_; }
  [[nodiscard]] std::uint64_t get_finished_count() const noexcept { return finished_count_; }
  // True if no batch may start before a turn of the kind kWaitForDisks.
  [[nodiscard]] bool must_pause() const noexcept { return must_pause_; }

  // This rank's later batches ask for a window of at most step_count.
  void set_window_limit(std::uint32_t step_count) noexcept { window_limit_ = step_count; }

  // This rank's work in the turn, before the rank starts a batch or passes the turn. It applies the steps before
  // end_step, and folds those of a batch in lane memory.
  void work_in_turn(std::uint64_t end_step, BatchParameters parameters = {});
  void apply_steps(std::uint64_t end_step);

  // Both start the turn's batch. `snapshot` lacks the digest of this pipeline's steps, which the batch's signals
  // supply.
  void start_batch(std::optional<Snapshot>& snapshot, const InputWriter& write_input);
  // For StepLayout::kDirect, with which this rank folds here. A leader passes the last two arguments.
  void start_direct_batch(std::optional<Snapshot>& snapshot, BatchParameters parameters = {}, LaneScan* scan = nullptr);

  // On a leader, for the oldest batch in flight.
  [[nodiscard]] BatchResult wait_for_result() { return scanner_.wait_for_result(get_batch(finished_count_).request); }
  // Acts on the signals of that batch. Returns true if the next one needs a snapshot for a checkpoint.
  bool finish_batch(const BatchSignals& signals);
  // Collective. It follows a turn of the kind kCommit or kWaitForDisks.
  void commit_all_batches(TurnKind kind);
  // Collective, with no batch in flight. `run_turn` runs a turn of the kind kStepDecision, and returns its snapshot.
  // Returns the state after all accepted steps, or throws the agreed failure of one. `carry` is null on a follower.
  Snapshot settle_steps(TrueCarry* carry, bool waits_for_disks, const std::function<Snapshot()>& run_turn);
  // Releases the output of the steps before step_count. Until a step is verified, its output may come from a
  // wrong state.
  void set_verified_step_count(std::uint64_t step_count);
  // Waits for all batches, and ignores their outcomes.
  void complete_requests() noexcept {
    for (PendingBatch& batch : batches_) batch.request = {};
  }

 private:
  struct PendingBatch {
    Request request;
    int concurrency = 1;
    std::uint64_t checked_step_count = 0;  // See Turn.
    std::optional<Snapshot> snapshot;
  };

  PendingBatch& get_batch(std::uint64_t index) noexcept { return batches_[index % batches_.size()]; }
  [[nodiscard]] BatchSignals collect_signals();
  [[nodiscard]] std::uint32_t take_window_limit();
  void commit_batches(std::uint64_t end_index);

  LoopContext& context_;
  std::uint64_t started_count_ = 0;
  std::uint64_t finished_count_ = 0;
  std::uint64_t committed_count_ = 0;
  std::uint64_t verified_step_count_ = 0;
  std::uint64_t reported_output_kib_ = 0;
  std::uint32_t window_limit_ = kNoWindowLimit;
  // Both are equal on all ranks.
  bool must_pause_ = false;
  bool must_checkpoint_ = false;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  WorkBudget budget_;
  BatchScanner scanner_;
  RankState state_;
  StepFolder folder_;
  StepApplier applier_;
  std::array<PendingBatch, 2 * kMaxBatchesInFlight> batches_;  // Those in flight, and those whose commit they carry.
};

}  // namespace rankscan::loop
