#include "loop/speculator.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {
namespace {

// Each batch length needs its own plan, so lengths have at most two significant bits: 1, 2, 3, 4, 6, 8, 12 and so on.
std::uint64_t round_batch_length(std::uint64_t step_count) {
  const std::uint64_t highest_bit = std::bit_floor(step_count);
  return step_count & (highest_bit | highest_bit >> 1U);
}

}  // namespace

Speculator::Speculator(StepProgram& program, BlockOperator& operation, StepApplier& applier, WorkBudget& budget,
                       SpeculationStatistics& statistics, std::uint64_t end_step, std::uint64_t max_window,
                       bool is_in_place)
    : program_(program),
      operation_(operation),
      applier_(applier),
      budget_(budget),
      statistics_(statistics),
      end_step_(end_step),
      next_new_step_(applier.get_next_step()),
      is_in_place_(is_in_place),
      entries_(std::bit_ceil(max_window)) {}

[[gnu::hot, gnu::flatten]] void Speculator::select_steps(std::uint64_t window, std::uint64_t max_count,
                                                         std::vector<std::uint64_t>& steps) {
  RANKSCAN_ASSERT(window <= entries_.size());
  const std::uint64_t first_step = applier_.get_next_step();
  const std::uint64_t new_count = std::max(std::min(first_step + window, end_step_), next_new_step_) - next_new_step_;
  const std::uint64_t available_count = discarded_count_ + new_count;
  const bool is_last = new_count > 0 && next_new_step_ + new_count == end_step_ && available_count <= max_count;
  const std::uint64_t count = is_last ? available_count : round_batch_length(std::min(available_count, max_count));
  steps.clear();
  for (std::uint64_t step = first_step; discarded_count_ > 0 && steps.size() < count; ++step) {
    if (Entry& entry = get_entry(step); entry.state == StepState::kDiscarded) {
      entry.state = StepState::kScanning;
      if (entry.parameters == nullptr) {
        predict_step(step, entry);
      }
      --discarded_count_;
      steps.push_back(step);
    }
  }
  while (steps.size() < count) {
    const std::uint64_t step = next_new_step_++;
    Entry& entry = get_entry(step);
    predict_step(step, entry);
    entry.state = StepState::kScanning;
    entry.total = nullptr;
    steps.push_back(step);
  }
  statistics_.batch_count += count > 0 ? 1 : 0;
  statistics_.scanned_step_count += count;
  statistics_.window_sum += count * (next_new_step_ - first_step);
}

[[gnu::hot]] void Speculator::fold_steps(std::span<const std::uint64_t> steps, std::byte* blocks) {
  for (const std::uint64_t step : steps) {
    Entry& entry = get_entry(step);
    operation_.initialize_block(step, blocks);
    operation_.clear_error(step);
    entry.fold_error = {};
    if (is_blocked() || !budget_.try_reserve_fold()) [[unlikely]] {
      get_header(blocks).is_fold_skipped = true;
    } else if (entry.parameters == nullptr) [[unlikely]] {
      get_header(blocks).has_fold_failed = true;
    } else {
      try {
        program_.fold(step, entry.parameters.get(), {operation_.get_vector(blocks), operation_.get_vector_bytes()});
      } catch (...) {
        entry.fold_error = convert_current_exception(StatusCode::kOperatorFailed);
        get_header(blocks).has_fold_failed = true;
      }
    }
    blocks += operation_.get_block_bytes();
  }
}

[[gnu::hot]] void Speculator::validate_steps(std::span<const std::uint64_t> steps, const std::byte* prefixes,
                                             const std::byte* totals) {
  for (std::size_t index = 0; index < steps.size(); ++index) {
    Entry& entry = get_entry(steps[index]);
    RANKSCAN_ASSERT(entry.state == StepState::kScanning);
    entry.state = StepState::kScanned;
    entry.prefix = prefixes + index * operation_.get_block_bytes();
    entry.total = totals + index * operation_.get_block_bytes();
    if (get_header(entry.total).has_step_mismatch) {
      throw Error(StatusCode::kMismatch,
                  fmt::format("get_parameters returned different values on different ranks, at or before step {}",
                              get_header(entry.total).step));
    }
    if (get_header(entry.total).is_fold_skipped) [[unlikely]] {
      // A blocked rank has made no prediction, so all ranks make a new one.
      entry = {.state = StepState::kDiscarded, .retained_blocks = std::move(entry.retained_blocks)};
      ++discarded_count_;
    }
  }
  // The estimate stands unless this batch has replaced one of its totals.
  if (steps.front() < estimated_step_) {
    estimated_step_ = 0;
  }
  validate_scanned_steps();
  for (const std::uint64_t step : steps) {
    if (step >= applier_.get_next_step() && get_entry(step).total != nullptr) {
      retain_blocks(get_entry(step));
    }
  }
}

[[gnu::hot]] void Speculator::validate_scanned_steps() {
  const std::uint64_t previous_discard_count = statistics_.discarded_step_count;
  while (applier_.get_next_step() < next_new_step_ && !is_blocked() && validate_next_step()) {
  }
  if (estimated_step_ <= applier_.get_next_step()) {
    estimated_carry_ = nullptr;
    estimated_step_ = applier_.get_next_step();
  }
  if (!is_blocked()) {
    update_predictions();
  }
  statistics_.rollback_count += statistics_.discarded_step_count > previous_discard_count ? 1 : 0;
}

[[gnu::hot]] void Speculator::predict_step(std::uint64_t step, Entry& entry) {
  const bool is_next_step = step == applier_.get_next_step();
  const StepProgram::Parameters& candidate =
      is_next_step ? applier_.get_latest_parameters() : get_entry(step - 1).parameters;
  entry.parameters = is_blocked() ? nullptr : predict_parameters(step, get_estimated_carry(), candidate);
  entry.has_true_parameters = is_next_step && entry.parameters != nullptr;
  RANKSCAN_ASSERT(!entry.has_true_parameters || estimated_carry_ == nullptr);
}

// Returns null if get_parameters throws.
[[gnu::hot]] StepProgram::Parameters Speculator::predict_parameters(std::uint64_t step, const std::byte* carry,
                                                                    const StepProgram::Parameters& candidate) {
  budget_.count_operations();
  try {
    return program_.get_parameters(step, {carry, operation_.get_vector_bytes()}, candidate);
  } catch (...) {
    std::ignore = convert_repeatable_exception();
    return nullptr;
  }
}

[[gnu::hot]] bool Speculator::are_equal(const StepProgram::Parameters& first, const StepProgram::Parameters& second) {
  return first == second || (first != nullptr && second != nullptr && program_.are_equal(first.get(), second.get()));
}

void Speculator::set_parameters(Entry& entry, StepProgram::Parameters parameters) {
  if (entry.state == StepState::kScanned && !are_equal(entry.parameters, parameters)) {
    discard_scan(entry);
  }
  entry.parameters = std::move(parameters);
}

void Speculator::discard_scan(Entry& entry) {
  entry.state = StepState::kDiscarded;
  ++discarded_count_;
  ++statistics_.discarded_step_count;
}

[[gnu::always_inline]] inline bool Speculator::validate_next_step() {
  const std::uint64_t step = applier_.get_next_step();
  Entry& entry = get_entry(step);
  if (entry.state != StepState::kScanning && !entry.has_true_parameters) {
    budget_.count_operations();
    StepProgram::Parameters parameters;
    try {
      parameters =
          program_.get_parameters(step, {applier_.get_carry(), operation_.get_vector_bytes()}, entry.parameters);
    } catch (...) {
      applier_.record_failure(step, StepPhase::kGetParameters, convert_repeatable_exception());
      has_failed_ = true;
      return false;
    }
    if (parameters != entry.parameters) {
      set_parameters(entry, std::move(parameters));
    }
    entry.has_true_parameters = true;
  }
  if (entry.state != StepState::kScanned) {
    return false;
  }
  // An in-place `fold` may yet succeed on the rank's state.
  if (get_header(entry.total).has_fold_failed && !entry.fold_error.ok() && !is_in_place_) {
    applier_.record_failure(step, StepPhase::kFold, entry.fold_error);
  }
  if (const Entry& next = get_entry(step + 1); step + 1 < next_new_step_ && next.state == StepState::kScanned) {
    operation_.prefetch_block(next.prefix);  // With many ranks on a core, it has left the caches since the scan.
  }
  const StepProgram::Parameters& previous_parameters = applier_.get_latest_parameters();
  if (previous_parameters != nullptr && !are_equal(previous_parameters, entry.parameters)) {
    ++statistics_.parameter_change_count;
  }
  applier_.accept_step(entry.parameters, entry.prefix, entry.total);
  if (entry.retained_blocks != nullptr) {
    free_blocks_.push_back(std::move(entry.retained_blocks));
  }
  return true;
}

void Speculator::retain_blocks(Entry& entry) {
  if (entry.retained_blocks == nullptr && free_blocks_.empty()) {
    entry.retained_blocks = operation_.allocate_blocks(2);
  } else if (entry.retained_blocks == nullptr) {
    entry.retained_blocks = std::move(free_blocks_.back());
    free_blocks_.pop_back();
  }
  std::byte* const prefix = entry.retained_blocks.get();
  std::byte* const total = std::copy_n(entry.prefix, operation_.get_block_bytes(), prefix);
  std::copy_n(entry.total, operation_.get_block_bytes(), total);
  entry.prefix = prefix;
  entry.total = total;
}

// Chains the latest totals from the true carry, stale ones included. An exception only ends the estimate.
[[gnu::hot]] void Speculator::update_predictions() {
  for (; estimated_step_ < next_new_step_; ++estimated_step_) {
    const std::uint64_t step = estimated_step_;
    const std::byte* const carry = get_estimated_carry();
    Entry& entry = get_entry(step);
    if (entry.state != StepState::kScanning && !entry.has_true_parameters) {
      StepProgram::Parameters parameters = predict_parameters(step, carry, entry.parameters);
      if (parameters == nullptr) {
        return;
      }
      set_parameters(entry, std::move(parameters));
    }
    if (entry.total == nullptr || !get_header(entry.total).has_vector()) {
      return;
    }
    AlignedBuffer& buffer = estimate_buffers_[step % 2];
    if (buffer == nullptr) {
      buffer = operation_.allocate_vector();
    }
    try {
      operation_.combine_vectors(carry, operation_.get_vector(entry.total), buffer.get());
    } catch (...) {
      std::ignore = convert_repeatable_exception();
      return;
    }
    estimated_carry_ = buffer.get();
  }
}

}  // namespace rankscan::loop
