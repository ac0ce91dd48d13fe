#include "loop/step_applier.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {

StepApplier::StepApplier(StepProgram& program, const BlockOperator& operation, WorkBudget& budget,
                         storage::OutputStore* store, int rank, const Snapshot& start)
    : program_(program),
      operation_(operation),
      budget_(budget),
      store_(store),
      rank_(rank),
      next_step_(start.step),
      carry_(operation.allocate_vector()),
      latest_{.carry = operation.allocate_vector(), .state = operation.allocate_vector()} {
  RANKSCAN_ASSERT(start.carry.size() == operation.get_vector_bytes());
  std::ranges::copy(start.carry, carry_.get());
}

[[gnu::hot, gnu::flatten]] void StepApplier::accept_step(const StepProgram::Parameters& parameters,
                                                         const std::byte* prefix, const std::byte* total) {
  RANKSCAN_ASSERT(has_carry_ && parameters != nullptr && get_header(total).step == next_step_);
  apply_pending_steps();
  latest_.step = next_step_;
  latest_.has_new_parameters = latest_.parameters != parameters;
  if (latest_.has_new_parameters) {
    latest_.parameters = parameters;
  }
  const bool has_total = get_header(total).has_vector();
  if (!has_total || (rank_ != 0 && !get_header(prefix).has_vector())) [[unlikely]] {
    latest_.has_state = false;
    latest_.failed_phase = StepPhase::kScan;
  } else if (rank_ == 0) {
    std::copy_n(carry_.get(), operation_.get_vector_bytes(), latest_.state.get());
    latest_.has_state = true;
  } else {
    latest_.has_state = combine_with_carry(StepPhase::kPrefix, prefix, latest_.state.get());
    latest_.failed_phase = StepPhase::kPrefix;
  }
  has_carry_ = has_total && combine_with_carry(StepPhase::kCarry, total, latest_.carry.get());
  if (!has_carry_) [[unlikely]] {
    std::copy_n(carry_.get(), operation_.get_vector_bytes(), latest_.carry.get());
  }
  std::swap(carry_, latest_.carry);
  ++next_step_;
  is_pending_ = true;
}

// Returns false if the operator throws. That is final only for a rounding operator, which has one parenthesisation.
[[gnu::hot]] bool StepApplier::combine_with_carry(StepPhase phase, const std::byte* block, std::byte* result) {
  try {
    operation_.combine_vectors(carry_.get(), operation_.get_vector(block), result);
    return true;
  } catch (...) {
    const Status error = convert_repeatable_exception();
    if (!operation_.get_vector_operator().is_exact) {
      record_failure(next_step_, phase, error);
    }
    return false;
  }
}

[[gnu::hot]] void StepApplier::apply_pending_steps() {
  if (has_backlog()) [[unlikely]] {
    apply_backlog();
  }
  if (is_pending_ && (has_backlog() || !try_apply(latest_))) {
    move_to_backlog();
  }
  is_pending_ = false;
}

[[gnu::noinline]] void StepApplier::apply_backlog() {
  while (has_backlog() && try_apply(backlog_.front())) {
    backlog_.pop_front();
  }
}

[[gnu::cold, gnu::noinline]] void StepApplier::move_to_backlog() {
  backlog_.push_back(std::exchange(latest_, {.parameters = latest_.parameters,
                                             .carry = operation_.allocate_vector(),
                                             .state = operation_.allocate_vector()}));
}

[[gnu::hot]] bool StepApplier::can_apply(const AcceptedStep& accepted) const noexcept {
  return accepted.has_state && (failure_ == nullptr || follows_apply(*failure_, accepted.step, rank_));
}

[[gnu::hot]] bool StepApplier::try_apply(AcceptedStep& accepted) {
  if (!can_apply(accepted) || !budget_.try_reserve_apply(output_bytes_)) {
    return false;
  }
  const std::span state(accepted.state.get(), operation_.get_vector_bytes());
  if (store_ != nullptr && store_->has_state_log()) {
    store_->log_state(state, {accepted.carry.get(), state.size()}, accepted.has_new_parameters);
  }
  is_stored_ = store_ != nullptr && store_->needs_output(accepted.step);
  try {
    program_.apply(accepted.step, accepted.parameters.get(), state, *this);
  } catch (...) {
    record_failure(accepted.step, StepPhase::kApply, convert_current_exception(StatusCode::kOperatorFailed));
    return false;
  }
  if (store_ != nullptr) {
    store_->end_step();
  }
  return true;
}

[[gnu::hot]] void StepApplier::append_bytes(std::span<const std::byte> bytes) {
  if (is_stored_ && !bytes.empty()) {
    std::ranges::copy(bytes, store_->append(bytes.size()).begin());
    output_bytes_ += bytes.size();
  }
}

std::vector<std::byte> StepApplier::copy_applied_carry() const {
  const std::byte* carry = is_pending_ ? latest_.carry.get() : carry_.get();
  if (has_backlog()) {
    carry = backlog_.front().carry.get();
  }
  return {carry, carry + operation_.get_vector_bytes()};
}

void StepApplier::record_failure(const StepFailure& failure) {
  RANKSCAN_ASSERT(failure.has_failed() && !failure.is_provisional);
  failure_ = std::make_unique<StepFailure>(failure_ == nullptr ? failure : select_earlier_failure(*failure_, failure));
}

[[gnu::cold, gnu::noinline]] void StepApplier::record_failure(std::uint64_t step, StepPhase phase,
                                                              const Status& cause) {
  record_failure(make_step_failure(step, phase, rank_, cause));
}

StepFailure StepApplier::find_first_failure() const {
  RANKSCAN_ASSERT(!is_pending_ && !can_apply_backlog());
  const StepFailure recorded = failure_ == nullptr ? StepFailure() : *failure_;
  if (!has_backlog() && has_carry_) {
    return recorded;
  }
  const StepFailure provisional{.step = has_backlog() ? backlog_.front().step : next_step_ - 1,
                                .rank = rank_,
                                .code = StatusCode::kOperatorFailed,
                                .phase = has_backlog() ? backlog_.front().failed_phase : StepPhase::kCarry,
                                .is_provisional = true};
  return provisional.step < recorded.step ? provisional : recorded;
}

void StepApplier::complete_step(std::uint64_t step, const std::byte* state, const std::byte* next_carry) {
  RANKSCAN_ASSERT(!is_pending_ && get_applied_step_count() >= step);
  if (state != nullptr && has_backlog() && backlog_.front().step == step) {
    std::copy_n(state, operation_.get_vector_bytes(), backlog_.front().state.get());
    backlog_.front().has_state = true;
  }
  if (next_carry != nullptr && !has_carry_ && step + 1 == next_step_) {
    std::copy_n(next_carry, operation_.get_vector_bytes(), carry_.get());
    has_carry_ = true;
  }
}

}  // namespace rankscan::loop
