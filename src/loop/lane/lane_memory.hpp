// What the ranks of a lane exchange: the leader's orders for a turn, each rank's report, and the blocks of the steps.
//
// The leader writes between two turns, and a follower reads and writes only during its own turn. Each process maps the
// memory at its own address, so it holds indices and no pointers.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/time.hpp"
#include "context/lane_types.hpp"
#include "loop/block/block_operator.hpp"
#include "loop/step/step_failure.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// The index of a block, a frame or a carry in lane memory. A frame has one block for each rank of the lane.
using Slot = std::uint32_t;
inline constexpr Slot kNoSlot = UINT32_MAX;
inline constexpr std::size_t kMaxBatchesInFlight = kMaxBatchConcurrency;
inline constexpr detail::TurnOrder kFirstTurnOrder = detail::TurnOrder::kConcurrent;

// Where the ranks of a lane fold a step and find its states. Each leader chooses it for its own lane.
enum class StepLayout : std::uint8_t {
  kDirect,    // Each rank folds into its dense input of the batch. The states are in a frame.
  kSeparate,  // Each rank folds into its block of a frame, and the leader later replaces that with the rank's state.
  kInPlace,   // The ranks fold onto one block, and apply on another, in rank order.
};

// What a rank does in a turn, after it has applied the accepted steps.
enum class TurnKind : std::uint8_t { kStartBatch, kApplyOnly, kCommit, kWaitForDisks, kStepDecision, kChangeOrder };

struct Turn {
  TurnKind kind = TurnKind::kStartBatch;
  StepLayout layout = StepLayout::kDirect;  // Of the batch.
  bool is_lockstep = false;                 // The batch's one step is the only step in flight.
  bool is_blocked = false;                  // The leader has no carry, so the ranks skip all folds.
  bool has_snapshot = false;
  bool needs_step_decision = false;  // kStepDecision: a rank has asked for it.
  bool is_last = false;              // kStepDecision: no batch follows it.
  // With a deadline, the ranks share one work budget. The first that calls `fold` or `apply` sets has_progress.
  bool has_progress = false;
  detail::BatchPlanning planning{};
  Nanoseconds deadline = kNever;
  Nanoseconds period_start_time = 0;  // Of the leader. Reading the clock would cost a follower several TLB misses.
  int concurrency = 1;
  std::uint32_t fold_count = 0;
  std::uint64_t accepted_step_count = 0;
  std::uint64_t checked_step_count = 0;  // kStartBatch: the end of the steps that the batch verifies.
  std::uint64_t next_new_step = 0;       // The end of the steps in flight.
  std::uint64_t result_count = 0;        // The finished batches, and the one that the leader is validating.
  std::uint64_t finished_batch_count = 0;
  std::array<BatchSignals, kMaxBatchesInFlight> signals{};  // Of the latest finished batches, by index modulo the size.
  SpeculationStatistics snapshot_statistics{};
  Hash128 sequential_end_hash{};  // Of a step that runs rank after rank. The lane's last rank writes it.
};

// A step of the next batch.
struct FoldOrder {
  std::uint64_t step = 0;
  Slot slot = kNoSlot;
  // Parameters are objects of one process, so a follower computes them again from the carry that the leader used.
  Slot carry_slot = kNoSlot;
  bool has_parameters = false;      // False if get_parameters has thrown.
  bool repeats_parameters = false;  // They are those of the previous order, which is in the same batch.
  Hash128 parameter_hash{};         // If they are uniform.
};

// A step whose parameters are the true ones.
struct AcceptedStep {
  Slot slot = kNoSlot;
  Slot carry_slot = kNoSlot;  // With uniform parameters as in its FoldOrder, and otherwise the true carry.
  int state_count = 0;        // The lane's later ranks lack their states, because of an exception in failed_phase.
  StepLayout layout = StepLayout::kDirect;
  StepPhase failed_phase = StepPhase::kScan;
  bool has_predicted_fold = false;  // The carry of its FoldOrder differs from the one in carry_slot.
};

struct alignas(64) TurnReport {
  BatchSignals signals{};
  std::uint64_t applied_step_count = 0;
  std::uint32_t fold_count = 0;  // The rank has skipped the batch's later steps.
};

struct LaneShape {
  int rank_count = 1;
  std::uint64_t max_window = 1;
  Slot frame_count = 0;
  std::uint64_t max_turn_step_count = UINT64_MAX;  // The most steps that the leader accepts between two turns.
  bool has_blocks = false;                         // False if every step has StepLayout::kDirect.
  bool has_carries = false;                        // False if only the leader needs them.

  // A rank with a backlog folds nothing, so at most max_window + 1 accepted steps await `apply`. Each has two blocks
  // and a carry. A step in flight has one of each.
  [[nodiscard]] Slot get_block_count() const noexcept { return has_blocks ? static_cast<Slot>(3 * max_window + 3) : 0; }
  [[nodiscard]] Slot get_carry_count() const noexcept {
    return has_carries ? static_cast<Slot>(2 * max_window + 3) : 0;
  }
};

class LaneMemory {
 public:
  // A lane of one rank ignores `shared_memory`, and allocates its own.
  LaneMemory(const BlockOperator& operation, const LaneShape& shape, std::span<std::byte> shared_memory);

  [[nodiscard]] const LaneShape& get_shape() const noexcept { return shape_; }
  // The size of a ring that holds the steps from a rank's next `apply` to its latest `fold`. It is a power of two.
  [[nodiscard]] std::uint64_t get_ring_size() const noexcept { return ring_mask_ + 1; }

  [[nodiscard]] Turn& get_turn() const noexcept { return *turn_; }
  [[nodiscard]] std::span<FoldOrder> get_fold_orders() const noexcept { return {fold_orders_, turn_->fold_count}; }
  [[nodiscard]] AcceptedStep& get_accepted_step(std::uint64_t step) const noexcept {
    return accepted_steps_[step & ring_mask_];
  }
  [[nodiscard]] std::span<TurnReport> get_reports() const noexcept {
    return {reports_, static_cast<std::size_t>(shape_.rank_count)};
  }
  [[nodiscard]] std::byte* get_block(Slot slot) const noexcept { return blocks_ + slot * block_bytes_; }
  // A rank's blocks of all frames are adjacent, so a follower touches only its own pages.
  [[nodiscard]] std::byte* get_frame_block(Slot slot, int rank_index) const noexcept {
    return frames_ + (static_cast<std::size_t>(rank_index) * shape_.frame_count + slot) * block_bytes_;
  }
  // The block of a FoldOrder or an AcceptedStep on which the rank works.
  [[nodiscard]] std::byte* get_rank_block(StepLayout layout, Slot slot, int rank_index) const noexcept {
    return layout == StepLayout::kInPlace ? get_block(slot) : get_frame_block(slot, rank_index);
  }
  [[nodiscard]] std::span<std::byte> get_carry(Slot slot) const noexcept {
    return {carries_ + slot * block_bytes_, vector_bytes_};
  }
  // Only in a lane of several ranks.
  [[nodiscard]] std::span<std::byte> get_snapshot_carry() const noexcept { return get_carry(shape_.get_carry_count()); }

 private:
  Turn* turn_;
  TurnReport* reports_;
  FoldOrder* fold_orders_;
  AcceptedStep* accepted_steps_;
  std::byte* blocks_;
  std::byte* frames_;
  std::byte* carries_;
  std::size_t block_bytes_;
  std::size_t vector_bytes_;
  std::uint64_t ring_mask_;
  LaneShape shape_;
  AlignedBuffer private_memory_;
};

}  // namespace rankscan::loop
