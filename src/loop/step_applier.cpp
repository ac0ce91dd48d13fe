#include "loop/step_applier.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {

void StepApplier::enable_checks(std::uint64_t first_step, std::uint64_t interval) noexcept {
  RANKSCAN_ASSERT(first_step >= next_step_ && interval > 0);
  check_interval_ = interval;
  next_checked_step_ = first_step + (interval - first_step % interval) % interval;
}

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
  }
  if (failure_ != nullptr && !follows_apply(*failure_, next_step_, state_.rank)) return BacklogCause::kFailure;
  if (!state_.budget.try_reserve_apply(output_bytes_, check_interval_ == 1)) return BacklogCause::kBudget;
  if (!state_.has_uniform_parameters && !restore_true_parameters(accepted)) return BacklogCause::kFailure;
  // Each check calls `fold`, so a slow step continues after it in the next period.
  if (next_step_ == next_checked_step_) {
    if (!check_input(state)) return BacklogCause::kFailure;
    if (check_interval_ == 1 && !state_.budget.try_continue_apply()) return BacklogCause::kBudget;
  }
  bool has_fold_failed = false;
  if (check_interval_ == 1 && sequential_state_ == nullptr && fold_checked_step_ != next_step_) {
    fold_checked_step_ = next_step_;
    has_fold_failed = !check_fold(state);
    if (!has_fold_failed && !state_.budget.try_continue_apply()) return BacklogCause::kBudget;
  }
  is_stored_ = store_ != nullptr && store_->needs_output(next_step_);
  try {
    state_.operation.apply_block(state_.program, next_step_, get_parameters(), state, *this);
  } catch (...) {
    record_failure(next_step_, StepPhase::kApply, convert_current_exception(StatusCode::kOperatorFailed));
    return BacklogCause::kFailure;
  }
  if (has_fold_failed || (successor_ != nullptr && !check_successor(state))) return BacklogCause::kFailure;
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

// Computes state·input from this rank's own vector. Either may overflow although the state does not, and the step is
// then left to check_fold, or to the lane's check. Returns false after recording a failure.
[[gnu::noinline]] bool StepApplier::check_input(const std::byte* state) {
  next_checked_step_ += check_interval_;
  const BlockOperator& operation = state_.operation;
  if (successor_ != nullptr && !operation.is_sparse()) return true;
  const AlignedBuffer input = operation.allocate_blocks(1);
  operation.initialize_input(next_step_, input.get());
  std::optional<std::size_t> position;
  std::ignore = catch_exception([&] {
    operation.fold_block(state_.program, next_step_, get_parameters(), input.get());
    operation.seal_block(input.get());
    position =
        operation.find_identity_change(operation.get_vector(input.get()), operation.get_stored_count(input.get()));
    if (successor_ != nullptr) return;
    AlignedBuffer successor = operation.allocate_blocks(1);
    operation.combine_block(state, input.get(), successor.get());
    if (get_header(successor.get()).has_vector()) successor_ = std::move(successor);
  });
  if (position) {
    record_failure(next_step_, StepPhase::kPromise,
                   make_identity_error(operation.get_indices(input.get())[*position], "the input"));
  }
  return !position;
}

// Compares what `fold` makes of the state with the successor. Without a successor, that result takes its role, as in a
// step that runs rank after rank. Returns false after recording a failure, which follows this rank's `apply`.
[[gnu::noinline]] bool StepApplier::check_fold(const std::byte* state) {
  const BlockOperator& operation = state_.operation;
  AlignedBuffer folded = operation.allocate_blocks(1);
  operation.copy_block(state, folded.get());
  const Status error =
      catch_exception([&] { operation.fold_block(state_.program, next_step_, get_parameters(), folded.get()); });
  if (successor_ != nullptr) {
    const auto index = error.ok() ? operation.find_difference(folded.get(), successor_.get()) : std::nullopt;
    if (index) record_failure(make_promise_failure(next_step_, state_.rank, state_.rank, *index));
    return !index;
  }
  if (error.ok()) {
    successor_ = std::move(folded);
  } else {
    record_failure(next_step_, StepPhase::kInPlaceFold, error);
  }
  return error.ok();
}

[[gnu::noinline]] bool StepApplier::check_successor(const std::byte* state) {
  const std::optional<std::size_t> index = state_.operation.find_difference(state, successor_.get());
  successor_.reset();
  if (index) record_failure(make_promise_failure(next_step_, state_.rank, state_.rank, *index));
  return !index;
}

[[gnu::hot]] void StepApplier::append_bytes(std::span<const std::byte> bytes) {
  if (is_stored_ && !bytes.empty()) {
    std::ranges::copy(bytes, store_->append(bytes.size()).begin());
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

void StepApplier::complete_step(std::uint64_t step, AlignedBuffer state, AlignedBuffer successor) {
  RANKSCAN_ASSERT(next_step_ >= step);
  if (next_step_ == step) {
    sequential_state_ = std::move(state);
    successor_ = std::move(successor);
  }
}

}  // namespace rankscan::loop
