// Executes the turns that a lane's leader orders. A follower applies no operator. It wakes once for each batch,
// or with a rounding operator once for every LaneShape::max_turn_step_count steps.
#pragma once

#include <cstdint>

#include "loop/lane/rank_worker.hpp"

namespace rankscan::loop {

class LaneFollower {
 public:
  LaneFollower(LoopContext& context, RankWorker& worker, const Snapshot& start);

  // See BatchPipeline::run_steps.
  Snapshot run_steps();
  // The end of the steps in flight.
  [[nodiscard]] std::uint64_t get_next_new_step() const noexcept { return next_new_step_; }

 private:
  void wait_for_turn();
  void start_batch();
  Snapshot settle_steps();
  [[nodiscard]] Snapshot read_snapshot(bool needs_carry) const;

  LoopContext& context_;
  RankWorker& worker_;
  const Turn& turn_;
  detail::Lane& lane_;
  detail::TurnOrder turn_order_ = kFirstTurnOrder;
  std::uint64_t start_digest_;
  std::uint64_t next_new_step_;
  std::uint64_t result_count_ = 0;  // Of the latest turn.
};

}  // namespace rankscan::loop
