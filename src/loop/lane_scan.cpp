#include "loop/lane_scan.hpp"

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

constexpr std::chrono::microseconds kAdvanceInterval{200};
constexpr std::uint32_t kMaxOperationsPerClockRead = 16;
// Below either, the unused part of a huge page would be much of the ranks' memory.
constexpr int kMinHugePageRankCount = 8;
constexpr std::ptrdiff_t kMinHugePageBlockBytes = 512 << 10U;

}  // namespace

LaneScan::LaneScan(RankState& state, StepApplier& applier, std::uint64_t first_step,
                   std::function<void()> advance_calls, std::function<void()> run_apply_turn)
    : state_(state),
      operation_(state.operation),
      memory_(state.memory),
      applier_(applier),
      rank_count_(state.get_lane_rank_count()),
      retired_step_count_(first_step),
      steps_(std::bit_ceil(memory_.get_shape().max_window)),
      expected_slots_(memory_.get_shape().has_blocks ? memory_.get_ring_size() : 0, kNoSlot),
      blocks_(memory_.get_shape().get_block_count()),
      frames_(memory_.get_shape().frame_count),
      carries_(memory_.get_shape().get_carry_count()),
      advance_calls_(std::move(advance_calls)),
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
    orders[index] = {
        .step = steps[index],
        .slot = layout == StepLayout::kSeparate ? step.frame_slot : step.input_slot,
        .carry_slot = step.carry_slot,
        .has_parameters = *parameters[index] != nullptr,
        .repeats_parameters = state_.has_uniform_parameters &&
                              *parameters[index] == (index > 0 ? *parameters[index - 1] : ordered_parameters_)};
  }
  if (!steps.empty()) ordered_parameters_ = *parameters.back();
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
      operation_.seal_block(input);
    }
  }
  if (memory_.get_turn().layout == StepLayout::kInPlace) extend_huge_pages(memory_.get_block(orders.front().slot));
}

// Each in-place rank passes over all blocks in its turn, with its own page tables, and would miss the TLB in each.
// Blocks that are as empty as `input` would waste most of a huge page. See journal/in-place-caches.md.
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
  operation_.seal_block(sum);
  for (int index = 1; index < rank_count_; ++index) {
    std::byte* const input = memory_.get_frame_block(frame_slot, index);
    std::byte* const next_sum = index + 1 == rank_count_ ? result : get_scratch_block(index);
    if (next_sum != result) operation_.prefetch_block(memory_.get_frame_block(frame_slot, index + 1));
    operation_.seal_block(input);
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

// Consecutive indices give different blocks.
[[gnu::hot]] std::byte* LaneScan::get_scratch_block(int index) {
  if (scratch_blocks_ == nullptr) scratch_blocks_ = operation_.allocate_blocks(2);
  return scratch_blocks_.get() + index % 2 * operation_.get_block_bytes();
}

[[gnu::hot, gnu::noinline]] void LaneScan::count_operation() {
  state_.budget.count_operations();
  if (++operation_count_ < operations_per_clock_read_) return;
  operation_count_ = 0;
  // One application of a costly operator can exceed the interval.
  const bool is_due = std::chrono::steady_clock::now() >= advance_time_;
  operations_per_clock_read_ = is_due ? 1 : std::min(2 * operations_per_clock_read_, kMaxOperationsPerClockRead);
  if (is_due) {
    advance_calls_();
    advance_time_ = std::chrono::steady_clock::now() + kAdvanceInterval;
  }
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

[[gnu::hot, gnu::flatten]] bool LaneScan::accept_step(std::uint64_t step, const std::byte* carry,
                                                      bool has_new_parameters) {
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
      !state_.has_uniform_parameters &&
      std::memcmp(memory_.get_carry(scanned.carry_slot).data(), carry, true_carry.size()) != 0;
  if (has_predicted_fold) set_parameter_carry(step, true_carry);
  AcceptedStep& accepted = memory_.get_accepted_step(step);
  accepted = {.carry_slot = std::exchange(scanned.carry_slot, kNoSlot),
              .layout = scanned.layout,
              .has_new_parameters = has_new_parameters || !state_.has_uniform_parameters,
              .has_predicted_fold = has_predicted_fold};
  if (!get_header(scanned.total).has_vector()) [[unlikely]] {
    accepted.failed_phase = StepPhase::kScan;
  } else if (scanned.layout == StepLayout::kDirect) {
    seed_direct_states(scanned, carry, accepted);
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

[[gnu::hot, gnu::noinline]] void LaneScan::seed_separate_states(const StepInFlight& scanned, const std::byte* carry,
                                                                AcceptedStep& accepted) {
  accepted.slot = scanned.frame_slot;
  if (!seed_state(scanned, carry, get_scratch_block(0), accepted)) return;
  accepted.failed_phase = StepPhase::kPrefix;
  for (int& index = accepted.state_count; index < rank_count_; ++index) {
    const std::byte* const state = get_scratch_block(index);
    if (!get_header(state).has_vector()) return;
    std::byte* const block = memory_.get_frame_block(accepted.slot, index);
    if (index + 1 < rank_count_) {
      operation_.prefetch_block(memory_.get_frame_block(accepted.slot, index + 1));
      combine_blocks(state, block, get_scratch_block(index + 1));
    }
    operation_.copy_block(state, block);
  }
}

[[gnu::hot, gnu::noinline]] void LaneScan::seed_in_place_state(const StepInFlight& scanned, const std::byte* carry,
                                                               AcceptedStep& accepted) {
  accepted.slot = blocks_.allocate_slot();
  std::byte* const state = memory_.get_block(accepted.slot);
  if (!seed_state(scanned, carry, state, accepted)) return;
  if (rank_count_ > 1) {  // A single rank relies on no promise.
    const std::uint64_t step = get_header(scanned.total).step;
    Slot& expected_slot = get_expected_slot(step) = blocks_.allocate_slot();
    combine_blocks(state, memory_.get_block(scanned.input_slot), memory_.get_block(expected_slot));
    if (!get_header(memory_.get_block(expected_slot)).has_vector()) {
      // A step that cannot be checked runs rank after rank.
      blocks_.release_slot(expected_slot);
      accepted.failed_phase = StepPhase::kPrefix;
      return;
    }
    in_place_end_step_ = step + 1;
  }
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
    if (accepted.layout == StepLayout::kDirect) {
      frames_.release_slot(accepted.slot);
    } else if (accepted.layout == StepLayout::kInPlace) {
      check_final_state(retired_step_count_, accepted.slot);
      blocks_.release_slot(accepted.slot);
    }
  }
}

[[gnu::hot, gnu::noinline]] void LaneScan::check_final_state(std::uint64_t step, Slot state_slot) {
  Slot& expected_slot = get_expected_slot(step);
  if (expected_slot == kNoSlot) return;
  if (const auto index = operation_.find_difference(memory_.get_block(state_slot), memory_.get_block(expected_slot))) {
    applier_.record_failure(make_promise_failure(step, state_.rank, state_.rank + rank_count_ - 1, *index));
  }
  blocks_.release_slot(expected_slot);
}

}  // namespace rankscan::loop
