#include "loop/step/step_folder.hpp"

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

#include "loop/exception_status.hpp"

namespace rankscan::loop {

[[gnu::hot]] void StepFolder::fold_steps(BatchParameters leader_parameters, bool has_backlog, std::byte* inputs) {
  const LaneMemory& memory = state_.memory;
  const StepLayout layout = memory.get_turn().layout;
  const std::span<const FoldOrder> orders = memory.get_fold_orders();
  const std::size_t block_bytes = state_.operation.get_block_bytes();
  std::size_t end_index = orders.size();
  if (has_backlog || memory.get_turn().is_blocked) [[unlikely]] {
    end_index = 0;
  } else if (layout == StepLayout::kInPlace && state_.rank_index > 0) {
    end_index = memory.get_reports()[state_.rank_index - 1].fold_count;
  }
  std::uint32_t index = 0;
  for (; index < end_index && state_.budget.try_reserve_fold(); ++index) {
    const FoldOrder& order = orders[index];
    if (layout == StepLayout::kInPlace && index + 1 < end_index) {
      state_.operation.prefetch_block(memory.get_block(orders[index + 1].slot));
    }
    if (leader_parameters.empty()) {
      restore_parameters(orders, index);
    } else {
      get_entry(order.step) = *leader_parameters[index];
    }
    std::byte* const block = layout == StepLayout::kDirect
                                 ? inputs + index * block_bytes
                                 : memory.get_rank_block(layout, order.slot, state_.rank_index);
    if (layout == StepLayout::kDirect) {
      state_.operation.initialize_block(order.step, block);
    } else if (layout == StepLayout::kSeparate || state_.rank_index == 0) {
      state_.operation.initialize_input(order.step, block);
    }
    if (!fold_step(order.step, block)) break;
    if (layout != StepLayout::kDirect) state_.poll_between_steps();
    if (layout == StepLayout::kDirect && !memory.get_turn().is_lockstep) state_.operation.mark_absorbed_identity(block);
  }
  memory.get_reports()[state_.rank_index].fold_count = index;
  for (; layout == StepLayout::kDirect && index < orders.size(); ++index) {
    state_.operation.initialize_input(orders[index].step, inputs + index * block_bytes);
    get_header(inputs + index * block_bytes).is_fold_skipped = true;
  }
}

[[gnu::hot]] void StepFolder::restore_parameters(std::span<const FoldOrder> orders, std::size_t index) {
  const FoldOrder& order = orders[index];
  StepProgram::Parameters& parameters = get_entry(order.step);
  if (order.repeats_parameters) {
    parameters = get_entry(orders[index - 1].step);
  } else if (!order.has_parameters) {
    parameters = nullptr;
  } else {
    try {
      parameters = state_.parameters.get_parameters(order.step, state_.memory.get_carry(order.carry_slot),
                                                    get_entry(order.step - 1));
    } catch (...) {
      throw std::invalid_argument(fmt::format(
          "get_parameters must be a pure function, but in step {} it returned on rank {} and threw on rank "
          "{}: {}",
          order.step, state_.rank - state_.rank_index, state_.rank, convert_repeatable_exception().message()));
    }
    if (state_.parameters.is_uniform() && state_.parameters.hash_parameters(parameters) != order.parameter_hash) {
      divergent_step_ = divergent_step_.value_or(order.step);
    }
  }
}

[[gnu::always_inline]] inline bool StepFolder::fold_step(std::uint64_t step, std::byte* block) {
  state_.operation.clear_error(step);
  if (!errors_.empty()) errors_.erase(step);
  const void* const parameters = get_parameters(step);
  if (parameters == nullptr || get_header(block).has_fold_failed) [[unlikely]] {
    get_header(block).has_fold_failed = true;
    return true;
  }
  try {
    state_.partitions.fold_step(step, parameters, block, &state_.budget);
  } catch (const InputPending&) {
    return false;
  } catch (...) {
    const StepFailure failure = state_.partitions.describe_current_exception(step);
    // An in-place `fold` may yet succeed on the rank's state.
    if (!state_.partitions.is_program_in_place() || failure.phase == StepPhase::kInput) errors_.emplace(step, failure);
    get_header(block).has_fold_failed = true;
  }
  return true;
}

StepFailure StepFolder::find_failure(std::uint64_t accepted_step_count) const {
  if (errors_.empty() || errors_.begin()->first >= accepted_step_count) return {};
  return errors_.begin()->second;
}

}  // namespace rankscan::loop
