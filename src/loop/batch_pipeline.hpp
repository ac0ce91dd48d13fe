// Runs a range of steps within one epoch: it keeps batches in flight, commits them, and acts on their signals.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "loop/batch_scanner.hpp"
#include "loop/loop_context.hpp"
#include "loop/snapshot.hpp"
#include "loop/speculator.hpp"
#include "loop/step_applier.hpp"
#include "loop/step_verdict.hpp"
#include "loop/timeout_history.hpp"
#include "loop/window_policy.hpp"

namespace rankscan::loop {

// After an exception it must live until the communicator has failed: destroying its requests earlier runs a barrier
// that the other ranks do not expect.
class BatchPipeline {
 public:
  BatchPipeline(LoopContext& context, const Snapshot& start, std::uint64_t end_step);

  // Collective. Returns the committed state at the end step, or at an earlier step after a stop request.
  // Throws Error if a call or a validated step fails.
  Snapshot run_steps();

 private:
  struct PendingBatch {
    Request request;
    std::vector<std::uint64_t> steps;
    int concurrency = 1;
    bool is_lockstep = false;  // Its one step is the only step in flight.
    WindowSample sample;
    std::optional<Snapshot> snapshot;  // Of the start of the batch, whose signals complete the digest.
  };

  PendingBatch& get_batch(std::uint64_t index) noexcept { return batches_[index % batches_.size()]; }
  Snapshot run_until_halt();
  void run_batches();
  bool start_batch();
  [[nodiscard]] BatchSignals collect_signals() const;
  void finish_batch();
  void prefetch_working_set(const PendingBatch& batch, const BatchResult& result);
  void commit_batches(std::uint64_t end_index);
  void handle_storage_signals(std::uint64_t signals);
  void report_progress();
  [[nodiscard]] Snapshot take_snapshot() const;
  Snapshot settle_steps();
  [[noreturn]] void throw_failure(const Status& failure);

  LoopContext& context_;
  // Batches are numbered from 0. committed_count_ <= finished_count_ <= started_count_.
  std::uint64_t started_count_ = 0;
  std::uint64_t finished_count_ = 0;
  std::uint64_t committed_count_ = 0;
  // All five are equal on all ranks.
  bool must_halt_ = false;
  bool needs_verdict_ = false;
  bool must_pause_ = false;
  bool must_checkpoint_ = false;
  bool must_snapshot_ = false;
  std::chrono::nanoseconds snapshot_time_{};
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::uint64_t start_digest_;
  SpeculationStatistics statistics_;
  WorkBudget budget_;
  BatchScanner scanner_;
  WindowLimits limits_;
  StepApplier applier_;
  Speculator speculator_;
  std::array<PendingBatch, 4> batches_;  // Two in flight, and two whose commit they carry.
  WindowPolicy policy_;
};

}  // namespace rankscan::loop
