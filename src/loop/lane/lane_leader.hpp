// Speculates for a whole lane: it keeps batches in flight, validates their results, and orders the turns of its ranks.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "loop/lane/lane_scan.hpp"
#include "loop/lane/layout_policy.hpp"
#include "loop/lane/rank_worker.hpp"
#include "loop/speculation/batch_planner.hpp"
#include "loop/speculation/speculator.hpp"
#include "loop/speculation/true_carry.hpp"
#include "loop/speculation/window_policy.hpp"
#include "loop/speculation/work_limit.hpp"

namespace rankscan::loop {

class LaneLeader {
 public:
  LaneLeader(LoopContext& context, RankWorker& worker, const Snapshot& start, std::uint64_t end_step);

  // See BatchPipeline::run_steps.
  Snapshot run_steps();
  // The end of the steps in flight.
  [[nodiscard]] std::uint64_t get_next_new_step() const noexcept { return speculator_.get_next_new_step(); }

 private:
  struct BatchInFlight {
    std::vector<std::uint64_t> steps;
    bool is_lockstep = false;
    WindowSample sample;
  };

  [[nodiscard]] std::uint64_t count_batches_in_flight() const noexcept {
    return worker_.get_started_count() - worker_.get_finished_count();
  }
  void run_batches();
  bool start_batch();
  std::uint64_t prepare_snapshot();
  void start_lane_batch();
  [[nodiscard]] std::uint32_t find_memory_limit(const std::byte* blocks, std::size_t block_count) const noexcept;
  BatchResult wait_for_result(const BatchInFlight& batch);
  void finish_batch();
  void prefetch_working_set(const BatchInFlight& batch, const BatchResult& result);
  void select_turn_order(TurnKind kind);
  void begin_turn(TurnKind kind, std::uint64_t end_step);
  void end_turn();
  void run_turn(TurnKind kind);
  void commit_all_batches(TurnKind kind);
  [[nodiscard]] Snapshot take_snapshot() const;
  Snapshot settle_steps();

  LoopContext& context_;
  RankWorker& worker_;
  RankState& state_;
  Turn& turn_;
  detail::Lane& lane_;
  bool has_followers_;
  bool defers_last_step_;  // Every rank leads itself, and applies its latest step only after it has started a batch.
  detail::TurnOrder turn_order_ = kFirstTurnOrder;
  // These three are equal on all leaders.
  bool must_halt_ = false;
  bool needs_step_decision_ = false;
  bool must_snapshot_ = false;
  std::chrono::nanoseconds snapshot_time_{};
  std::uint32_t totals_window_limit_ = UINT32_MAX;  // From the memory of the latest totals.
  std::uint64_t output_bytes_ = 0;                  // The sum over the batches of the most that a rank has produced.
  std::uint64_t start_digest_;
  SpeculationStatistics statistics_;
  LayoutPolicy layout_policy_;
  TrueCarry carry_;
  LaneScan scan_;
  Speculator speculator_;
  std::array<BatchInFlight, kMaxBatchesInFlight> batches_;
  std::optional<Snapshot> snapshot_;  // For the next batch.
  WindowPolicy policy_;
  BatchPlanner planner_;
  WorkLimit work_limit_;  // Only rank 0 measures its work.
  std::chrono::steady_clock::time_point result_time_ = std::chrono::steady_clock::now();
  std::uint64_t folded_step_count_ = 0;  // Since result_time_.
  std::uint64_t result_step_count_ = 0;  // Of the batch that arrived then.
};

}  // namespace rankscan::loop
