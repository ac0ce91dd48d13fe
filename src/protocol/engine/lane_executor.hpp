// The one executor: it runs a lane's routine on the rank that leads the execution. It never blocks.
#pragma once

#include <optional>
#include <vector>

#include "base/rounding_detector.hpp"
#include "operators/selective_combiner.hpp"
#include "protocol/engine/exactness_check.hpp"
#include "protocol/engine/execution_state.hpp"
#include "protocol/engine/leader_waker.hpp"
#include "protocol/engine/messenger.hpp"
#include "protocol/engine/tiled_loop.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "rankscan/statistics.hpp"

namespace rankscan::protocol {

class LaneExecutor {
 public:
  LaneExecutor(const SharedRegion& region, int rank, Platform& platform, Network& network, Statistics& statistics);
  LaneExecutor(const LaneExecutor&) = delete;
  LaneExecutor& operator=(const LaneExecutor&) = delete;
  ~LaneExecutor() = default;

  // Executes until the routine ends or would block, and sets run.wait_reason. All inputs of the lane are present.
  // A frozen lane prepares only executions up to `commit_index`. Exceptions of the operator propagate, and the run is
  // then dead.
  void advance(ExecutionState& run, ExecutionIndex commit_index);

  // The lane that a run with WaitReason::kSignal waits for.
  [[nodiscard]] const LaneView& get_awaited_lane(const ExecutionState& run) const {
    return lanes_[run.get_routine().instructions[run.instruction_index].peer];
  }

  // Returns a cause if the lane that the run awaits is executing another call in the same execution.
  [[nodiscard]] std::optional<Cause> find_mismatch(const ExecutionState& run) const;

  [[nodiscard]] Messenger& get_messenger() { return messenger_; }
  [[nodiscard]] const LeaderWaker& get_waker() const { return waker_; }

 private:
  [[nodiscard]] std::byte* get_value(const ExecutionState& run, const plan::ValueRef& value) const {
    const LaneView& owner = lanes_[value.lane];
    return &owner == &lane_ || value.slot == run.shared_total_slot
               ? run.get_slot(owner, value.slot)
               : owner.get_slot(run.entry, value.slot, run.cached->stride);
  }

  void start(ExecutionState& run);
  // Executes the instruction at the run's position, or a batch of them, and moves past what it has executed.
  WaitReason execute(ExecutionState& run, const plan::Instruction& instruction, ExecutionIndex commit_index,
                     RoundingDetector& rounding);
  [[nodiscard]] bool is_excluded_by_decision(const ExecutionState& run, ExecutionIndex commit_index) const;
  void prefetch_operands(const ExecutionState& run) const;
  void prefetch_results(const ExecutionState& run) const;
  void prefetch_next_input(const ExecutionState& run) const;
  void copy(const ExecutionState& run, const plan::Instruction& instruction) const;
  void apply_operator(const ExecutionState& run, operators::Combination vectors);
  void combine(ExecutionState& run, const plan::Instruction& instruction, RoundingDetector& rounding);
  WaitReason call_chain(ExecutionState& run, const plan::Instruction& instruction) const;
  [[nodiscard]] bool can_bind(const ExecutionState& run) const;
  void bind_routine(const ExecutionState& run, std::vector<BoundInstruction>& bound_routine) const;
  // Executes the consecutive applications and copies at the run's position.
  WaitReason execute_bound(ExecutionState& run, ExecutionIndex commit_index) const;
  [[nodiscard]] bool can_tile(const ExecutionState& run, const plan::Instruction& instruction) const;
  void execute_tiled(ExecutionState& run);
  void signal(ExecutionState& run);
  WaitReason await_batch(ExecutionState& run, int max_signal_count) const;
  [[nodiscard]] WaitReason prepare(ExecutionState& run, ExecutionIndex commit_index) const;
  void finish(const ExecutionState& run);

  int rank_;
  Platform& platform_;
  Observer* observer_;
  Statistics& statistics_;
  std::vector<LaneView> lanes_;
  const LaneView& lane_;
  Messenger messenger_;
  LeaderWaker waker_;
  ExactnessCheck exactness_check_;
  TiledLoop tiled_loop_;
  operators::PairCombiner pairs_;
};

}  // namespace rankscan::protocol
