#include "loop/lane/lane_scan.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::loop {
namespace {

// Below either, the unused part of a huge page would be much of the ranks' memory.
constexpr int kMinHugePageRankCount = 8;
constexpr std::ptrdiff_t kMinHugePageBlockBytes = 512 << 10U;
constexpr int kScratchBlockCount = 3;

}  // namespace

LaneScan::LaneScan(RankState& state, StepApplier& applier, std::uint64_t first_step,
                   std::function<void()> run_apply_turn)
    : state_(state),
      operation_(state.operation),
      memory_(state.memory),
      applier_(applier),
      rank_count_(state.get_lane_rank_count()),
      retired_step_count_(first_step),
      steps_(std::bit_ceil(memory_.get_shape().max_window)),
      blocks_(memory_.get_shape().get_block_count()),
      frames_(memory_.get_shape().frame_count),
      carries_(memory_.get_shape().get_carry_count()),
      run_apply_turn_(std::move(run_apply_turn)) {
  RANKSCAN_ASSERT(state.rank_index == 0);
  memory_.get_turn() = {};
  std::ranges::fill(memory_.get_reports(), TurnReport{.applied_step_count = first_step});
}

[[gnu::hot]] void LaneScan::set_parameter_carry(std::uint64_t step, std::span<const std::byte> carry) {
  if (!memory_.get_shape().has_carries) return;
  Slot& slot = get_step(step).carry_slot;
  carries_.release_slot(slot);
  slot = carries_.allocate_slot();
  std::ranges::copy(carry, memory_.get_carry(slot).begin());
}

[[gnu::hot]] void LaneScan::order_folds(std::span<const std::uint64_t> steps, BatchParameters parameters,
                                        StepLayout layout) {
  RANKSCAN_ASSERT(steps.size() <= memory_.get_shape().max_window);
  memory_.get_turn().layout = layout;
  memory_.get_turn().fold_count = static_cast<std::uint32_t>(steps.size());
  const std::span<FoldOrder> orders = memory_.get_fold_orders();
  for (std::size_t index = 0; index < steps.size(); ++index) {
    StepInFlight& step = get_step(steps[index]);
    step.layout = layout;
    if (layout != StepLayout::kDirect) {
      RANKSCAN_ASSERT(step.input_slot == kNoSlot);
      step.input_slot = blocks_.allocate_slot();
      if (layout == StepLayout::kSeparate) step.frame_slot = frames_.allocate_slot();
    }
    const StepProgram::Parameters& step_parameters = *parameters[index];
    const bool is_uniform = state_.parameters.is_uniform() && rank_count_ > 1 && step_parameters != nullptr;
    orders[index] = {.step = steps[index],
                     .slot = layout == StepLayout::kSeparate ? step.frame_slot : step.input_slot,
                     .carry_slot = step.carry_slot,
                     .has_parameters = step_parameters != nullptr,
                     .repeats_parameters = is_uniform && index > 0 && step_parameters == *parameters[index - 1],
                     .parameter_hash = is_uniform ? state_.parameters.hash_parameters(step_parameters) : Hash128()};
  }
}

[[gnu::hot]] void LaneScan::combine_inputs() {
  const std::span<const FoldOrder> orders = memory_.get_fold_orders();
  const std::uint32_t fold_count =
      std::ranges::min_element(memory_.get_reports(), {}, &TurnReport::fold_count)->fold_count;
  for (std::size_t index = 0; index < orders.size(); ++index) {
    const StepInFlight& step = get_step(orders[index].step);
    std::byte* const input = memory_.get_block(step.input_slot);
    if (index >= fold_count) [[unlikely]] {
      operation_.initialize_input(orders[index].step, input);
      get_header(input).is_fold_skipped = true;
    } else if (step.layout == StepLayout::kSeparate) {
      combine_frame(step.frame_slot, input);
    } else {
      operation_.finish_block(input);
    }
    if (operation_.is_sparse()) std::ranges::fill(operation_.get_writers(input), state_.verifier.get_writer());
  }
  if (memory_.get_turn().layout == StepLayout::kInPlace) extend_huge_pages(memory_.get_block(orders.front().slot));
}

// Each in-place rank passes over all blocks in its turn, with its own page tables, and would miss the TLB in each.
// Blocks that are as empty as `input` would waste most of a huge page.
[[gnu::hot]] void LaneScan::extend_huge_pages(const std::byte* input) {
  std::byte* const end = memory_.get_block(blocks_.get_end_slot());
  if (end > huge_page_end_ && rank_count_ >= kMinHugePageRankCount &&
      end - memory_.get_block(0) >= kMinHugePageBlockBytes &&
      3 * operation_.get_used_bytes(input) >= operation_.get_block_bytes()) {
    huge_page_end_ = request_huge_pages({huge_page_end_, end});
  }
}

[[gnu::hot]] void LaneScan::combine_frame(Slot frame_slot, std::byte* result) {
  std::byte* sum = memory_.get_frame_block(frame_slot, 0);
  operation_.finish_block(sum);
  for (int index = 1; index < rank_count_; ++index) {
    std::byte* const input = memory_.get_frame_block(frame_slot, index);
    std::byte* const next_sum = index + 1 == rank_count_ ? result : get_scratch_block(index);
    if (next_sum != result) operation_.prefetch_block(memory_.get_frame_block(frame_slot, index + 1));
    operation_.finish_block(input);
    operation_.mark_neutral_identities(memory_.get_frame_block(frame_slot, index - 1), input);
    combine_blocks(std::exchange(sum, next_sum), input, next_sum);
  }
}

[[gnu::hot]] void LaneScan::copy_inputs(std::byte* inputs) {
  for (const FoldOrder& order : memory_.get_fold_orders()) {
    operation_.copy_block(memory_.get_block(get_step(order.step).input_slot), inputs);
    inputs += operation_.get_block_bytes();
  }
}

[[gnu::hot]] void LaneScan::retain_direct_inputs(const std::byte* inputs) {
  if (!state_.verifier.verifies_states() || state_.is_in_place) return;
  for (const FoldOrder& order : memory_.get_fold_orders()) {
    AlignedBuffer& input = get_step(order.step).direct_input;
    if (input == nullptr) input = operation_.allocate_blocks(1);
    operation_.copy_block(inputs, input.get());
    inputs += operation_.get_block_bytes();
  }
}

[[gnu::hot]] void LaneScan::set_result(std::span<const std::uint64_t> steps, const BatchResult& result) {
  result_ = result;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    get_step(steps[index]).total = result.totals + index * operation_.get_block_bytes();
  }
}

void LaneScan::retain_result(std::uint64_t step) {
  StepInFlight& scanned = get_step(step);
  if (scanned.total == nullptr) return;
  if (scanned.retained_blocks == nullptr && free_retained_blocks_.empty()) {
    scanned.retained_blocks = operation_.allocate_blocks(1 + result_.prefixes.size());
  } else if (scanned.retained_blocks == nullptr) {
    scanned.retained_blocks = std::move(free_retained_blocks_.back());
    free_retained_blocks_.pop_back();
  }
  std::byte* const total = scanned.retained_blocks.get();
  for (int index = 0; index < std::ssize(result_.prefixes); ++index) {
    if (const std::byte* const prefix = get_prefix(scanned, index)) {
      operation_.copy_block(prefix, total + (index + 1) * operation_.get_block_bytes());
    }
  }
  operation_.copy_block(std::exchange(scanned.total, total), total);
}

[[gnu::hot]] void LaneScan::discard_inputs(std::uint64_t step) {
  blocks_.release_slot(get_step(step).input_slot);
  frames_.release_slot(get_step(step).frame_slot);
}

// Null for rank 0 of the communicator, unless the batch has chained the carry.
[[gnu::hot]] const std::byte* LaneScan::get_prefix(const StepInFlight& scanned, int rank_index) const noexcept {
  if (state_.rank + rank_index == 0 && !get_header(scanned.total).is_validated) return nullptr;
  return scanned.total == scanned.retained_blocks.get()
             ? scanned.total + (rank_index + 1) * operation_.get_block_bytes()
             : result_.prefixes[rank_index] + (scanned.total - result_.totals);
}

// Any kScratchBlockCount consecutive indices give different blocks.
[[gnu::hot]] std::byte* LaneScan::get_scratch_block(int index) {
  if (scratch_blocks_ == nullptr) scratch_blocks_ = operation_.allocate_blocks(kScratchBlockCount);
  return scratch_blocks_.get() + index % kScratchBlockCount * operation_.get_block_bytes();
}

[[gnu::hot, gnu::noinline]] void LaneScan::count_operation() {
  state_.budget.count_operations();
  state_.poller.poll();
}

[[gnu::hot]] void LaneScan::combine_blocks(const std::byte* lower, const std::byte* upper, std::byte* result) {
  count_operation();
  try {
    operation_.combine_block(lower, upper, result);
  } catch (const Error& error) {
    // Only this rank lacks resources, but the loop would take an Error for a failure that all ranks have.
    throw std::system_error(std::make_error_code(std::errc::not_enough_memory), error.status().message());
  }
}

[[gnu::hot, gnu::flatten]] bool LaneScan::accept_step(std::uint64_t step, const std::byte* carry) {
  // A single rank needs no turn, so it applies each state while that is in the cache. The latest step stays pending,
  // so that the next batch can start before its `apply`.
  if (rank_count_ == 1) {
    applier_.apply_steps(step);
    retire_steps_before(applier_.get_applied_step_count());
  } else if (step - memory_.get_turn().accepted_step_count >= memory_.get_shape().max_turn_step_count) {
    run_apply_turn_();
  }
  RANKSCAN_ASSERT(step - retired_step_count_ <= memory_.get_shape().max_window);
  StepInFlight& scanned = get_step(step);
  const std::span true_carry(carry, operation_.get_vector_bytes());
  const bool has_predicted_fold =
      !state_.parameters.is_uniform() &&
      std::memcmp(memory_.get_carry(scanned.carry_slot).data(), carry, true_carry.size()) != 0;
  if (has_predicted_fold) set_parameter_carry(step, true_carry);
  AcceptedStep& accepted = memory_.get_accepted_step(step);
  accepted = {.carry_slot = std::exchange(scanned.carry_slot, kNoSlot),
              .layout = scanned.layout,
              .has_predicted_fold = has_predicted_fold};
  if (!get_header(scanned.total).has_vector()) [[unlikely]] {
    accepted.failed_phase = StepPhase::kScan;
  } else if (scanned.layout == StepLayout::kDirect) {
    seed_direct_states(scanned, carry, accepted);
    if (state_.verifier.verifies_states() && accepted.state_count > 0) record_direct_step(scanned, accepted);
  } else if (scanned.layout == StepLayout::kSeparate) {
    seed_separate_states(scanned, carry, accepted);
  } else {
    seed_in_place_state(scanned, carry, accepted);
  }
  // The frame can take new inputs although it holds states, because a rank folds only once it has applied those.
  if (scanned.layout != StepLayout::kDirect) discard_inputs(step);
  if (scanned.retained_blocks != nullptr) free_retained_blocks_.push_back(std::move(scanned.retained_blocks));
  scanned.total = nullptr;
  return accepted.state_count == rank_count_;
}

// Computes carry·prefix for the first rank that lacks its state. Returns false if the scan or the operator has thrown.
// That is final only for a rounding operator, which has one parenthesisation.
[[gnu::hot]] bool LaneScan::seed_state(const StepInFlight& scanned, const std::byte* carry, std::byte* state,
                                       AcceptedStep& accepted) {
  const std::uint64_t step = get_header(scanned.total).step;
  const int index = accepted.state_count;
  const std::byte* const prefix = get_prefix(scanned, index);
  if (prefix != nullptr && !get_header(prefix).has_vector()) [[unlikely]] {
    accepted.failed_phase = StepPhase::kScan;
    return false;
  }
  try {
    if (const std::byte* const previous_prefix = index > 0 ? get_prefix(scanned, index - 1) : nullptr) {
      operation_.seed_next_state(carry, previous_prefix, memory_.get_frame_block(accepted.slot, index - 1), prefix,
                                 state);
    } else {
      const std::byte* const input = scanned.input_slot == kNoSlot ? nullptr : memory_.get_block(scanned.input_slot);
      operation_.seed_state(step, carry, prefix, input, state);
    }
    return true;
  } catch (...) {
    const Status error = convert_repeatable_exception();
    if (!operation_.get_vector_operator().is_exact) {
      applier_.record_failure(make_step_failure(step, StepPhase::kPrefix, state_.rank + index, error));
    }
    accepted.failed_phase = StepPhase::kPrefix;
    return false;
  }
}

[[gnu::hot]] void LaneScan::seed_direct_states(const StepInFlight& scanned, const std::byte* carry,
                                               AcceptedStep& accepted) {
  accepted.slot = frames_.allocate_slot();
  while (seed_state(scanned, carry, memory_.get_frame_block(accepted.slot, accepted.state_count), accepted) &&
         ++accepted.state_count < rank_count_) {
    // The ranks' blocks are more streams than the hardware prefetches.
    if (const int index = accepted.state_count + 1; index < rank_count_) {
      operation_.prefetch_block(get_prefix(scanned, index));
      operation_.prefetch_block(memory_.get_frame_block(accepted.slot, index));
    }
    count_operation();
  }
}

// An exact operator has StepLayout::kDirect only in a lane of one rank.
[[gnu::hot]] void LaneScan::record_direct_step(const StepInFlight& scanned, AcceptedStep& accepted) {
  RANKSCAN_ASSERT(rank_count_ == 1);
  const std::uint64_t step = get_header(scanned.total).step;
  const std::byte* const state = memory_.get_frame_block(accepted.slot, 0);
  if (!state_.is_in_place) {
    if (!try_advance_state(state, scanned.direct_input.get(), get_scratch_block(0))) {
      accepted.state_count = 0;
      accepted.failed_phase = StepPhase::kPrefix;
      return;
    }
    state_.verifier.record_end_state(step, get_scratch_block(0));
  }
  state_.verifier.record_start_state(step, state);
}

// Writes the block state·input. In place it is only a prediction, and may rely on the operator's promises. Returns
// false if the operator throws. See BlockOperator::advance_state for the last two blocks.
[[gnu::hot]] bool LaneScan::try_advance_state(const std::byte* state, const std::byte* input, std::byte* result,
                                              const std::byte* previous_state, const std::byte* previous_input) {
  if (state_.is_in_place) {
    combine_blocks(state, input, result);
    return get_header(result).has_vector();
  }
  count_operation();
  new (result) BlockHeader(get_header(state));
  const auto get_vector = [this](const std::byte* block) {
    return block == nullptr ? nullptr : operation_.get_vector(block);
  };
  return try_speculatively([&] {
    operation_.advance_state(get_vector(state), get_vector(input), operation_.get_vector(result),
                             get_vector(previous_state), get_vector(previous_input));
  });
}

// Either all ranks get their states or none, because the verifier knows only the lane's first and last.
[[gnu::hot, gnu::noinline]] void LaneScan::seed_separate_states(const StepInFlight& scanned, const std::byte* carry,
                                                                AcceptedStep& accepted) {
  accepted.slot = scanned.frame_slot;
  if (!seed_state(scanned, carry, get_scratch_block(0), accepted)) return;
  accepted.failed_phase = StepPhase::kPrefix;
  const auto get_rank_block = [&](int index) { return memory_.get_frame_block(accepted.slot, index); };
  // A rank's input stays in its block until the next rank's successor has been computed.
  const auto publish_state = [&](int index) {
    operation_.copy_block(get_scratch_block(index), get_rank_block(index));
    if (!state_.is_in_place || !state_.verifier.verifies_states()) return;
    get_header(get_rank_block(index)).signals.verification_sum =
        state_.verifier.hash_state(get_scratch_block(index + 1));
  };
  for (int index = 0; index < rank_count_; ++index) {
    if (index + 1 < rank_count_) operation_.prefetch_block(get_rank_block(index + 1));
    if (!try_advance_state(get_scratch_block(index), get_rank_block(index), get_scratch_block(index + 1),
                           index > 0 ? get_scratch_block(index - 1) : nullptr,
                           index > 0 ? get_rank_block(index - 1) : nullptr)) {
      return;
    }
    if (index > 0) publish_state(index - 1);
  }
  publish_state(rank_count_ - 1);
  const std::uint64_t step = get_header(scanned.total).step;
  if (state_.verifier.verifies_states()) {
    state_.verifier.record_start_state(step, get_rank_block(0));
    state_.verifier.record_end_state(step, get_scratch_block(rank_count_));
  }
  accepted.state_count = rank_count_;
}

[[gnu::hot, gnu::noinline]] void LaneScan::seed_in_place_state(const StepInFlight& scanned, const std::byte* carry,
                                                               AcceptedStep& accepted) {
  accepted.slot = blocks_.allocate_slot();
  std::byte* const state = memory_.get_block(accepted.slot);
  if (!seed_state(scanned, carry, state, accepted)) return;
  const std::uint64_t step = get_header(scanned.total).step;
  if (state_.verifier.verifies_states()) state_.verifier.record_start_state(step, state);
  if (rank_count_ > 1) in_place_end_step_ = step + 1;
  accepted.state_count = rank_count_;
}

[[gnu::hot]] void LaneScan::retire_steps() {
  retire_steps_before(
      std::ranges::min_element(memory_.get_reports(), {}, &TurnReport::applied_step_count)->applied_step_count);
}

[[gnu::hot]] void LaneScan::retire_steps_before(std::uint64_t end_step) {
  for (; retired_step_count_ < end_step; ++retired_step_count_) {
    AcceptedStep& accepted = memory_.get_accepted_step(retired_step_count_);
    carries_.release_slot(accepted.carry_slot);
    if (state_.is_in_place && state_.verifier.verifies_states() && accepted.layout != StepLayout::kSeparate &&
        accepted.state_count == rank_count_) {
      state_.verifier.record_end_state(retired_step_count_, memory_.get_rank_block(accepted.layout, accepted.slot, 0));
    }
    if (accepted.layout == StepLayout::kDirect) {
      frames_.release_slot(accepted.slot);
    } else if (accepted.layout == StepLayout::kInPlace) {
      blocks_.release_slot(accepted.slot);
    }
  }
}

}  // namespace rankscan::loop
