#include "loop/speculation/batch_planner.hpp"

#include <bit>
#include <cstdlib>

namespace rankscan::loop {

using detail::Chaining;

detail::BatchPlanning BatchPlanner::plan_batch(std::span<const std::uint64_t> steps, std::uint64_t window,
                                               int concurrency) {
  const std::uint64_t index = started_count_++;
  const bool is_consecutive = steps.back() + 1 == steps.front() + steps.size();
  // The ranks whose get_parameters counts need each step's carry. Only its owner has that and, if it is dense, rank 0.
  const bool can_check_parameters =
      state_.operation.is_sparse() ? state_.parameters.is_constant() : state_.parameters.is_uniform();
  if (!can_check_parameters || !is_consecutive || !policy_.may_chain(carry_.get_next_step(), window))
    return {.costs = costs_};
  const detail::BatchPlanning planning{
      state_.operation.is_sparse() ? Chaining::kRestrictedPrefixes : Chaining::kWholePrefixes, costs_};
  const auto [decision, is_new] = chain_decisions_.try_emplace({steps.size(), concurrency});
  if (is_new) decision->second = scanner_.should_chain(steps.size(), concurrency, planning);
  if (!decision->second) return {.costs = costs_};

  ChainedBatch& batch = get_chained_batch(index).emplace(state_, applier_, speculator_, carry_, steps);
  if (index == finished_count_) batch.mark_as_oldest();
  scanner_.set_next_chain(batch);
  return planning;
}

void BatchPlanner::finish_batch(std::span<const std::uint64_t> steps, std::uint64_t window, const BatchResult& result) {
  // A lockstep batch can have blocked this leader alone, which the policy must not notice.
  const bool was_blocked = speculator_.is_blocked();
  bool is_interrupted = false;
  if (std::optional<ChainedBatch>& batch = get_chained_batch(finished_count_++)) {
    const ChainedBatch::Outcome outcome = batch->read_reports(result.totals);
    batch.reset();
    speculator_.validate_steps(steps, result, outcome.accepted_count);
    if (carry_.get_next_step() >= steps.front()) policy_.record_chained_steps(outcome.accepted_count);
    if (carry_.get_next_step() == steps.front()) policy_.record_stall(steps.front());
    is_interrupted = outcome.is_interrupted;
  } else {
    const std::uint64_t previous_discard_count = speculator_.get_discarded_step_count();
    speculator_.validate_steps(steps, result);
    is_interrupted = speculator_.get_discarded_step_count() > previous_discard_count;
  }
  if (std::optional<ChainedBatch>& next_batch = get_chained_batch(finished_count_)) next_batch->mark_as_oldest();
  if (is_interrupted || (speculator_.is_blocked() && !was_blocked)) {
    policy_.record_interruption(carry_.get_next_step(), window);
  }
  update_costs(get_header(result.totals).signals);
  constexpr std::uint64_t kCarrySampleInterval = 32;
  if (state_.rank == 0 && (std::has_single_bit(finished_count_) || finished_count_ % kCarrySampleInterval == 0)) {
    scanner_.get_sampler().measure_carry(carry_.get_vector().data());
  }
}

// Every rank plans anew after a change, so a size at the boundary between two levels must not cause one, nor must
// the noise of a time.
void BatchPlanner::update_costs(const BatchSignals& signals) {
  if (std::abs(signals.costs.application_level - costs_.application_level) <=
          detail::ElementCosts::kLevelsPerDoubling &&
      std::abs(signals.costs.input_level - costs_.input_level) <= 1 &&
      std::abs(signals.costs.carry_level - costs_.carry_level) <= 1) {
    return;
  }
  costs_ = signals.costs;
  chain_decisions_.clear();
}

}  // namespace rankscan::loop
