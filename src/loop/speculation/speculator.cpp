#include "loop/speculation/speculator.hpp"

#include <algorithm>
#include <bit>
#include <optional>
#include <tuple>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"
#include "loop/lane/lane_shape.hpp"

namespace rankscan::loop {

Speculator::Speculator(RankState& state, StepApplier& applier, TrueCarry& carry, LaneScan& lane,
                       SpeculationStatistics& statistics, std::uint64_t end_step)
    : parameters_(state.parameters),
      verifier_(state.verifier),
      operation_(state.operation),
      applier_(applier),
      carry_(carry),
      lane_(lane),
      budget_(state.budget),
      statistics_(statistics),
      checks_chained_parameters_(state.rank == 0 && !state.operation.is_sparse()),
      end_step_(end_step),
      next_new_step_(carry.get_next_step()),
      entries_(std::bit_ceil(state.memory.get_shape().max_window)) {}

[[gnu::hot, gnu::flatten]] void Speculator::select_steps(std::uint64_t window, std::uint64_t max_count,
                                                         std::vector<std::uint64_t>& steps) {
  RANKSCAN_ASSERT(window <= entries_.size());
  const std::uint64_t first_step = carry_.get_next_step();
  const std::uint64_t new_count = std::max(std::min(first_step + window, end_step_), next_new_step_) - next_new_step_;
  const std::uint64_t available_count = discarded_count_ + new_count;
  const bool is_last = new_count > 0 && next_new_step_ + new_count == end_step_ && available_count <= max_count;
  const std::uint64_t count = is_last ? available_count : round_batch_length(std::min(available_count, max_count));
  steps.clear();
  selected_parameters_.clear();
  std::optional<std::uint64_t> predicted_step;  // All predictions of this batch use one carry.
  const auto select_step = [&](std::uint64_t step, bool needs_prediction) {
    Entry& entry = get_entry(step);
    entry.state = StepState::kScanning;
    steps.push_back(step);
    selected_parameters_.push_back(&entry.parameters);
    if (!needs_prediction) return;
    predict_step(step, entry);
    if (predicted_step) {
      lane_.share_parameter_carry(step, *predicted_step);
    } else {
      lane_.set_parameter_carry(step, {get_estimated_carry(), operation_.get_vector_bytes()});
      predicted_step = step;
    }
  };
  for (std::uint64_t step = first_step; discarded_count_ > 0 && steps.size() < count; ++step) {
    if (get_entry(step).state == StepState::kDiscarded) {
      select_step(step, get_entry(step).parameters == nullptr);
      --discarded_count_;
    }
  }
  while (steps.size() < count) {
    select_step(next_new_step_++, true);
  }
  statistics_.batch_count += count > 0 ? 1 : 0;
  statistics_.scanned_step_count += count;
  statistics_.window_sum += count * (next_new_step_ - first_step);
}

[[gnu::hot]] void Speculator::validate_steps(std::span<const std::uint64_t> steps, const BatchResult& result,
                                             std::optional<std::size_t> chained_count) {
  const std::uint64_t previous_discard_count = statistics_.discarded_step_count;
  statistics_.chained_step_count += chained_count.value_or(0);
  lane_.set_result(steps, result);
  for (const std::uint64_t step : steps) {
    Entry& entry = get_entry(step);
    RANKSCAN_ASSERT(entry.state == StepState::kScanning);
    entry.state = StepState::kScanned;
    const BlockHeader& total = get_header(lane_.get_total(step));
    if (total.has_step_mismatch) {
      // Every leader gets this flag, and the step decision passes it to the followers.
      applier_.record_failure(make_divergence_failure(carry_.get_next_step(), total.step));
      has_step_mismatch_ = true;
    }
    entry.has_true_parameters = entry.has_true_parameters || chained_count.has_value();
    if (total.is_fold_skipped || (chained_count && step >= steps.front() + *chained_count)) [[unlikely]] {
      statistics_.discarded_step_count += total.is_fold_skipped ? 0 : 1;
      // A blocked leader has made no prediction, so all make a new one.
      entry = {};
      discard_scan(step);
      lane_.forget_result(step);
    }
  }
  // The estimate stands unless this batch has replaced one of its totals.
  if (steps.front() < estimated_step_) {
    estimated_step_ = 0;
  }
  accept_scanned_steps(previous_discard_count);
  for (const std::uint64_t step : steps) {
    if (step >= carry_.get_next_step()) lane_.retain_result(step);
  }
}

bool Speculator::is_prediction_true(std::uint64_t step, const std::byte* carry) {
  const Entry& entry = get_entry(step);
  RANKSCAN_ASSERT(entry.state == StepState::kScanning);
  return entry.parameters != nullptr &&
         parameters_.are_equal(entry.parameters, predict_parameters(step, carry, entry.parameters));
}

[[gnu::hot]] void Speculator::accept_scanned_steps(std::uint64_t previous_discard_count) {
  while (carry_.get_next_step() < next_new_step_ && !is_blocked() && validate_next_step()) {
  }
  if (estimated_step_ <= carry_.get_next_step()) {
    estimated_carry_ = nullptr;
    estimated_step_ = carry_.get_next_step();
  }
  if (!is_blocked()) {
    update_predictions();
    if (statistics_.discarded_step_count > previous_discard_count && predictor_.needs_disagreement())
      compare_predictors();
  }
  statistics_.rollback_count += statistics_.discarded_step_count > previous_discard_count ? 1 : 0;
}

[[gnu::hot]] void Speculator::predict_step(std::uint64_t step, Entry& entry) {
  const bool is_next_step = step == carry_.get_next_step();
  const StepProgram::Parameters& candidate = is_next_step ? latest_parameters_ : get_entry(step - 1).parameters;
  entry.parameters = is_blocked() ? nullptr : predict_parameters(step, get_estimated_carry(), candidate);
  entry.has_true_parameters = is_next_step && entry.parameters != nullptr;
  RANKSCAN_ASSERT(!entry.has_true_parameters || estimated_carry_ == nullptr);
}

// Returns null if get_parameters throws.
[[gnu::hot]] StepProgram::Parameters Speculator::predict_parameters(std::uint64_t step, const std::byte* carry,
                                                                    const StepProgram::Parameters& candidate) {
  budget_.count_operations();
  try {
    return parameters_.get_parameters(step, {carry, operation_.get_vector_bytes()}, candidate);
  } catch (...) {
    std::ignore = convert_repeatable_exception();
    return nullptr;
  }
}

// `parameters` follow from `carry`.
void Speculator::set_parameters(std::uint64_t step, const std::byte* carry, StepProgram::Parameters parameters) {
  Entry& entry = get_entry(step);
  if (!parameters_.are_equal(entry.parameters, parameters)) {
    lane_.set_parameter_carry(step, {carry, operation_.get_vector_bytes()});
    if (entry.state == StepState::kScanned) {
      discard_scan(step);
      ++statistics_.discarded_step_count;
    }
  }
  entry.parameters = std::move(parameters);
}

void Speculator::discard_scan(std::uint64_t step) {
  get_entry(step).state = StepState::kDiscarded;
  lane_.discard_inputs(step);
  ++discarded_count_;
}

[[gnu::always_inline]] inline bool Speculator::validate_next_step() {
  const std::uint64_t step = carry_.get_next_step();
  Entry& entry = get_entry(step);
  if (entry.state != StepState::kScanning && !entry.has_true_parameters) {
    budget_.count_operations();
    StepProgram::Parameters parameters;
    try {
      parameters = parameters_.get_parameters(step, carry_.get_vector(), entry.parameters);
    } catch (...) {
      applier_.record_failure(step, StepPhase::kGetParameters, convert_repeatable_exception());
      has_failed_ = true;
      return false;
    }
    if (parameters != entry.parameters) {
      set_parameters(step, carry_.get_vector().data(), std::move(parameters));
    }
    entry.has_true_parameters = true;
  }
  if (entry.state != StepState::kScanned) {
    return false;
  }
  accept_next_step(entry.parameters);
  return true;
}

[[gnu::always_inline]] inline void Speculator::accept_next_step(const StepProgram::Parameters& parameters) {
  const std::uint64_t step = carry_.get_next_step();
  predictor_.score_predictions(
      step, [&](const StepProgram::Parameters& predicted) { return parameters_.are_equal(predicted, parameters); });
  if (latest_parameters_ != parameters) {
    if (latest_parameters_ != nullptr && !parameters_.are_equal(latest_parameters_, parameters)) {
      ++statistics_.parameter_change_count;
    }
    latest_parameters_ = parameters;
  }
  if (parameters_.is_uniform()) verifier_.record_parameters(step, parameters_.hash_parameters(parameters));
  const std::byte* const total = lane_.get_total(step);
  const bool is_chained = get_header(total).is_validated;
  if (is_chained && checks_chained_parameters_ &&
      !parameters_.are_equal(parameters, predict_parameters(step, lane_.get_chained_carry(step), parameters))) {
    applier_.record_failure(make_divergence_failure(step, step));
  }
  carry_.add_total(total, lane_.accept_step(step, carry_.get_vector().data()));
  if (verifier_.verifies_states() && !is_chained && carry_.is_known()) {
    verifier_.record_own_carry(step, verifier_.describe_next_carry(total, carry_.get_vector().data()));
  }
}

// Chains the latest totals from the true carry. An exception only ends the estimate.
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
      set_parameters(step, carry, std::move(parameters));
    }
    if (entry.state != StepState::kScanned && lane_.get_total(step) != nullptr && !predictor_.uses_discarded_totals()) {
      continue;
    }
    if (!try_advance_estimate(step, carry, estimate_buffer_)) {
      return;
    }
    estimated_carry_ = estimate_buffer_.get();
  }
}

// Sets `estimate`, which may hold `carry`, to carry·total with the latest total of `step`. Returns false if there is
// none, or if the operator throws.
[[gnu::hot]] bool Speculator::try_advance_estimate(std::uint64_t step, const std::byte* carry,
                                                   AlignedBuffer& estimate) {
  const std::byte* const total = lane_.get_total(step);
  if (total == nullptr || !get_header(total).has_vector()) {
    return false;
  }
  if (estimate == nullptr) {
    estimate = operation_.allocate_vector();
  }
  if (carry != estimate.get()) {
    std::copy_n(carry, operation_.get_vector_bytes(), estimate.get());
  }
  try {
    operation_.advance_carry(estimate.get(), total);
    return true;
  } catch (...) {
    std::ignore = convert_repeatable_exception();
    return false;
  }
}

// Finds the first step after the mispredicted one for which the two predictors differ.
void Speculator::compare_predictors() {
  const std::byte* const true_carry = carry_.get_vector().data();
  const std::byte* carry = true_carry;
  for (std::uint64_t step = carry_.get_next_step() + 1; step < next_new_step_; ++step) {
    if (!try_advance_estimate(step - 1, carry, comparison_buffer_)) return;
    carry = comparison_buffer_.get();
    StepProgram::Parameters with_totals = predict_parameters(step, carry, get_entry(step).parameters);
    StepProgram::Parameters without_totals = predict_parameters(step, true_carry, with_totals);
    if (!parameters_.are_equal(with_totals, without_totals)) {
      predictor_.set_disagreement({step, std::move(with_totals), std::move(without_totals)});
      return;
    }
  }
}

}  // namespace rankscan::loop
