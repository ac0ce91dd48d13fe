#include "loop/step_applier.hpp"

#include <algorithm>
#include <utility>

#include "loop/exception_status.hpp"

namespace rankscan::loop {

StepApplier::StepApplier(StepProgram& program, const BlockOperator& operation, storage::OutputStore* store, int rank,
                         const Snapshot& start)
    : program_(program),
      operation_(operation),
      store_(store),
      rank_(rank),
      next_step_(start.step),
      carry_(operation.allocate_vector()),
      previous_carry_(operation.allocate_vector()),
      state_(operation.allocate_vector()) {
  std::ranges::copy(start.carry, carry_.get());
}

template <typename Function>
bool StepApplier::run_phase(std::uint64_t step, StepPhase phase, Function&& function) {
  try {
    function();
    return true;
  } catch (...) {
    record_failure(step, phase, convert_current_exception(StatusCode::kOperatorFailed));
    return false;
  }
}

[[gnu::hot]] bool StepApplier::accept_step(const StepProgram::Parameters& parameters, const std::byte* prefix,
                                           const std::byte* total) {
  apply_pending_step();
  const bool has_new_parameters = parameters_ != parameters;
  parameters_ = parameters;
  if (rank_ == 0) {
    std::copy_n(carry_.get(), operation_.get_vector_bytes(), state_.get());
  } else {
    run_phase(next_step_, StepPhase::kPrefix, [&] { operation_.combine_vectors(carry_.get(), prefix, state_.get()); });
  }
  if (store_ != nullptr && store_->has_state_log() && !failure_.has_failed()) {
    store_->log_state({state_.get(), operation_.get_vector_bytes()}, {carry_.get(), operation_.get_vector_bytes()},
                      has_new_parameters);
  }
  if (!run_phase(next_step_, StepPhase::kCarry,
                 [&] { operation_.combine_vectors(carry_.get(), total, previous_carry_.get()); })) {
    apply_step(next_step_);  // An exception of `apply` precedes that of the carry.
    return false;
  }
  std::swap(carry_, previous_carry_);
  ++next_step_;
  is_pending_ = true;
  return true;
}

[[gnu::hot]] void StepApplier::apply_pending_step() {
  if (std::exchange(is_pending_, false)) {
    apply_step(next_step_ - 1);
    if (store_ != nullptr && failure_.step >= next_step_) {
      store_->end_step();
    }
  }
}

[[gnu::hot]] void StepApplier::apply_step(std::uint64_t step) {
  if (std::pair(failure_.step, failure_.phase) < std::pair(step, StepPhase::kApply)) {
    return;
  }
  is_stored_ = store_ != nullptr && store_->needs_output(step);
  run_phase(step, StepPhase::kApply, [&] {
    program_.apply(step, parameters_.get(), {state_.get(), operation_.get_vector_bytes()}, *this);
  });
}

[[gnu::hot]] void StepApplier::append_bytes(std::span<const std::byte> bytes) {
  if (is_stored_ && !bytes.empty()) {
    std::ranges::copy(bytes, store_->append(bytes.size()).begin());
    output_bytes_ += bytes.size();
  }
}

std::vector<std::byte> StepApplier::copy_applied_carry() const {
  const std::byte* carry = is_pending_ ? previous_carry_.get() : carry_.get();
  return {carry, carry + operation_.get_vector_bytes()};
}

void StepApplier::record_failure(std::uint64_t step, StepPhase phase, const Status& cause) {
  failure_ = select_earlier_failure(failure_, make_step_failure(step, phase, rank_, cause));
}

}  // namespace rankscan::loop
