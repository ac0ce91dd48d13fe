// The part of each step's scan that lies inside a lane, on its leader. It combines the ranks' inputs into the lane's,
// turns the carry and the lane's prefix into the ranks' states, and passes the lane's first and last to the verifier.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "loop/lane/rank_state.hpp"
#include "loop/lane/slot_pool.hpp"
#include "loop/step/step_applier.hpp"

namespace rankscan::loop {

// The blocks of a batch.
struct BatchResult {
  // The lane's prefixes or, with StepLayout::kDirect, those of each of its ranks. Rank 0 has none unless the batch is
  // chained.
  std::span<const std::byte* const> prefixes{};
  const std::byte* totals = nullptr;
};

class LaneScan {
 public:
  // `run_apply_turn` lets the ranks apply the accepted steps, once there are LaneShape::max_turn_step_count.
  LaneScan(RankState& state, StepApplier& applier, std::uint64_t first_step, std::function<void()> run_apply_turn = {});

  // The step's parameters follow from `carry`, or from the same carry as those of other_step.
  void set_parameter_carry(std::uint64_t step, std::span<const std::byte> carry);
  void share_parameter_carry(std::uint64_t step, std::uint64_t other_step) {
    if (!memory_.get_shape().has_carries) return;
    carries_.release_slot(get_step(step).carry_slot);
    get_step(step).carry_slot = carries_.share_slot(get_step(other_step).carry_slot);
  }

  // Writes the turn's fold orders. StepLayout::kSeparate needs a free frame for each step.
  void order_folds(std::span<const std::uint64_t> steps, BatchParameters parameters, StepLayout layout);
  [[nodiscard]] std::size_t get_free_frame_count() const noexcept { return frames_.get_free_count(); }
  // After that turn, and unless its layout is kDirect, these two produce the lane's input of the batch.
  void combine_inputs();
  void copy_inputs(std::byte* inputs);
  // With kDirect, it takes this rank's inputs of the batch before the scan overwrites them.
  void retain_direct_inputs(const std::byte* inputs);

  // `result` must stay valid until each of `steps` has been accepted, retained or forgotten.
  void set_result(std::span<const std::uint64_t> steps, const BatchResult& result);
  // That of the step's latest scan, or null. It remains as an estimate while the step is scanned again.
  [[nodiscard]] const std::byte* get_total(std::uint64_t step) noexcept { return get_step(step).total; }
  // The carry before a chained step, on rank 0 of a dense loop.
  [[nodiscard]] const std::byte* get_chained_carry(std::uint64_t step) noexcept {
    return operation_.get_vector(get_prefix(get_step(step), 0));
  }
  void retain_result(std::uint64_t step);
  void forget_result(std::uint64_t step) noexcept { get_step(step).total = nullptr; }
  // Call it before the step is folded again.
  void discard_inputs(std::uint64_t step);

  // Publishes the states of the next step, whose parameters are the true ones. Returns false if a rank lacks its state.
  // The memory of the step's total stays valid until the next retain_result().
  bool accept_step(std::uint64_t step, const std::byte* carry);
  // Records and frees the steps that all ranks of the lane have applied. Call it after each turn.
  void retire_steps();
  // True if an accepted step needs the ranks in order.
  [[nodiscard]] bool has_in_place_states() const noexcept { return retired_step_count_ < in_place_end_step_; }

 private:
  struct StepInFlight {
    StepLayout layout = StepLayout::kDirect;
    Slot input_slot = kNoSlot;  // The block of the lane's input.
    Slot frame_slot = kNoSlot;
    Slot carry_slot = kNoSlot;
    const std::byte* total = nullptr;
    AlignedBuffer retained_blocks;  // The total and then the prefixes, if the step was not accepted as they arrived.
    AlignedBuffer direct_input;     // See retain_direct_inputs.
  };

  StepInFlight& get_step(std::uint64_t step) noexcept { return steps_[step & (steps_.size() - 1)]; }
  [[nodiscard]] const std::byte* get_prefix(const StepInFlight& scanned, int rank_index) const noexcept;
  [[nodiscard]] std::byte* get_scratch_block(int index);
  void extend_huge_pages(const std::byte* input);
  void count_operation();
  void combine_blocks(const std::byte* lower, const std::byte* upper, std::byte* result);
  void combine_frame(Slot frame_slot, std::byte* result);
  bool seed_state(const StepInFlight& scanned, const std::byte* carry, std::byte* state, AcceptedStep& accepted);
  void seed_direct_states(const StepInFlight& scanned, const std::byte* carry, AcceptedStep& accepted);
  void record_direct_step(const StepInFlight& scanned, AcceptedStep& accepted);
  bool try_advance_state(const std::byte* state, const std::byte* input, std::byte* result,
                         const std::byte* previous_state = nullptr, const std::byte* previous_input = nullptr);
  void seed_separate_states(const StepInFlight& scanned, const std::byte* carry, AcceptedStep& accepted);
  void seed_in_place_state(const StepInFlight& scanned, const std::byte* carry, AcceptedStep& accepted);
  void retire_steps_before(std::uint64_t end_step);

  RankState& state_;
  const BlockOperator& operation_;
  const LaneMemory& memory_;
  StepApplier& applier_;
  int rank_count_;
  std::uint64_t retired_step_count_;
  std::uint64_t in_place_end_step_ = 0;
  std::byte* huge_page_end_ = memory_.get_block(0);
  std::vector<StepInFlight> steps_;  // A ring whose size is a power of two.
  BatchResult result_;
  SlotPool blocks_;
  SlotPool frames_;
  SlotPool carries_;
  AlignedBuffer scratch_blocks_;
  std::vector<AlignedBuffer> free_retained_blocks_;
  std::function<void()> run_apply_turn_;
};

}  // namespace rankscan::loop
