// Runs a range of steps within one epoch, as the leader or as a follower of this rank's lane.
#pragma once

#include <cstdint>
#include <variant>

#include "loop/lane/lane_follower.hpp"
#include "loop/lane/lane_leader.hpp"
#include "loop/lane/rank_worker.hpp"
#include "loop/loop_context.hpp"
#include "loop/recovery/snapshot.hpp"

namespace rankscan::loop {

// After an exception it must live until the communicator has failed: destroying its requests earlier runs a barrier
// that the other ranks do not expect.
class BatchPipeline {
 public:
  BatchPipeline(LoopContext& context, const Snapshot& start, std::uint64_t end_step);
  BatchPipeline(const BatchPipeline&) = delete;
  BatchPipeline& operator=(const BatchPipeline&) = delete;
  // A chained batch in flight calls the leader.
  ~BatchPipeline() { worker_.complete_requests(); }

  // Collective. Returns the committed state at the end step, or at an earlier step after a stop request.
  // Throws Error if a call or a validated step fails.
  Snapshot run_steps();

 private:
  using Role = std::variant<LaneFollower, LaneLeader>;

  [[noreturn]] void throw_failure(const Status& failure);

  LoopContext& context_;
  RankWorker worker_;
  Role role_;
};

}  // namespace rankscan::loop
