#include "loop/step/step_applier.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {

[[gnu::hot]] void StepApplier::apply_steps(std::uint64_t end_step) {
  // A failure is final, and `apply` may have changed that step's state already.
  if (backlog_cause_ != BacklogCause::kFailure) backlog_cause_ = BacklogCause::kNone;
  while (next_step_ < end_step && !has_backlog()) {
    if (next_step_ + 1 < end_step) {
      const AcceptedStep& next = state_.memory.get_accepted_step(next_step_ + 1);
      if (next.slot != kNoSlot)
        state_.operation.prefetch_block(state_.memory.get_rank_block(next.layout, next.slot, state_.rank_index));
    }
    backlog_cause_ = apply_next_step();
    state_.poll_between_steps();
  }
  state_.memory.get_reports()[state_.rank_index].applied_step_count = next_step_;
}

[[gnu::always_inline]] inline StepApplier::BacklogCause StepApplier::apply_next_step() {
  const LaneMemory& memory = state_.memory;
  const AcceptedStep& accepted = memory.get_accepted_step(next_step_);
  const int rank_index = state_.rank_index;
  std::byte* state = sequential_state_.get();
  if (state == nullptr) [[likely]] {
    if (rank_index >= accepted.state_count) {
      failed_phase_ = accepted.failed_phase;
      return BacklogCause::kNoState;
    }
    if (accepted.layout == StepLayout::kInPlace && rank_index > 0 &&
        memory.get_reports()[rank_index - 1].applied_step_count <= next_step_) {
      return BacklogCause::kLowerRank;
    }
    state = memory.get_rank_block(accepted.layout, accepted.slot, rank_index);
    if (accepted.layout == StepLayout::kSeparate && state_.is_in_place && state_.verifier.verifies_states()) {
      successor_hash_ = get_header(state).signals.verification_sum;
    }
  }
  if (failure_ != nullptr && !follows_apply(*failure_, next_step_, state_.rank)) return BacklogCause::kFailure;
  if (!state_.budget.try_reserve_apply(get_output_bytes())) return BacklogCause::kBudget;
  if (!state_.parameters.is_uniform() && !restore_true_parameters(accepted)) return BacklogCause::kFailure;
  try {
    state_.partitions.apply_step(next_step_, get_parameters(), state, *this);
  } catch (...) {
    record_failure(state_.partitions.describe_current_exception(next_step_));
    return BacklogCause::kFailure;
  }
  // The leader verifies what the operator predicts for a rank with its own vector, so `apply` must agree with that.
  if (successor_hash_ && *std::exchange(successor_hash_, std::nullopt) != state_.verifier.hash_state(state)) {
    record_failure(make_in_place_failure(next_step_, state_.rank, state_.partitions.get_naming()));
    return BacklogCause::kFailure;
  }
  if (store_ != nullptr) store_->end_step();
  sequential_state_.reset();
  true_parameters_.reset();
  ++next_step_;
  return BacklogCause::kNone;
}

// Returns false after recording a failure.
bool StepApplier::restore_true_parameters(const AcceptedStep& accepted) {
  try {
    true_parameters_ = state_.program.get_parameters(next_step_, state_.memory.get_carry(accepted.carry_slot), nullptr);
    if (!accepted.has_predicted_fold ||
        state_.program.are_equal(folder_.get_parameters(next_step_), true_parameters_.get())) {
      return true;
    }
    record_failure(make_divergence_failure(next_step_, next_step_));
  } catch (...) {
    record_failure(next_step_, StepPhase::kGetParameters, convert_current_exception(StatusCode::kOperatorFailed));
  }
  return false;
}

const void* StepApplier::get_parameters() const noexcept {
  return true_parameters_ != nullptr ? true_parameters_.get() : folder_.get_parameters(next_step_);
}

[[gnu::hot]] void StepApplier::select_partition(std::size_t index) {
  partition_index_ = index;
  is_stored_ = store_ != nullptr && store_->needs_output(next_step_, index);
}

[[gnu::hot]] void StepApplier::append_output(std::span<const std::byte> bytes, bool is_input) {
  if (is_stored_ && !bytes.empty()) {
    std::ranges::copy(bytes, store_->append(bytes.size(), partition_index_, is_input).begin());
    output_bytes_ += bytes.size();
  }
}

void StepApplier::record_failure(const StepFailure& failure) {
  RANKSCAN_ASSERT(failure.has_failed() && !failure.is_provisional);
  failure_ = std::make_unique<StepFailure>(failure_ == nullptr ? failure : select_earlier_failure(*failure_, failure));
}

[[gnu::cold, gnu::noinline]] void StepApplier::record_failure(std::uint64_t step, StepPhase phase,
                                                              const Status& cause) {
  record_failure(make_step_failure(step, phase, state_.rank, cause));
}

StepFailure StepApplier::find_first_failure() const {
  StepFailure recorded = failure_ == nullptr ? StepFailure() : *failure_;
  if (backlog_cause_ != BacklogCause::kNoState) return recorded;
  recorded = select_earlier_failure(recorded, folder_.find_failure(next_step_ + 1));
  return next_step_ < recorded.step ? make_provisional_failure(next_step_, failed_phase_, state_.rank) : recorded;
}

void StepApplier::complete_step(std::uint64_t step, AlignedBuffer state, std::optional<Hash128> successor_hash) {
  RANKSCAN_ASSERT(next_step_ >= step);
  if (next_step_ == step) {
    sequential_state_ = std::move(state);
    successor_hash_ = successor_hash;
  }
}

}  // namespace rankscan::loop
