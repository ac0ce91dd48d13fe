// A call for each rank would take minutes on thousands of ranks, so scans skip ahead. In each round one rank, the base,
// computes the successor of its state. A scan that starts from this successor gives the later ranks their states,
// unless the operator throws. The rank before the first one that still lacks its state is the next base.
#include "loop/sequential_step.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {
namespace {

struct RoundResult {
  StepFailure failure;
  std::int64_t next_base = INT64_MAX;
};

RoundResult combine_round_results(const RoundResult& lower, const RoundResult& upper) noexcept {
  return {select_earlier_failure(lower.failure, upper.failure), std::min(lower.next_base, upper.next_base)};
}

// The operator of a segmented scan of one block: an upper operand that is a state already includes the lower one.
void combine_from_state(const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
  RANKSCAN_ASSERT(count == 1);
  const OperatorView view = static_cast<const BlockOperator*>(context)->get_view();
  const auto* const upper_block = static_cast<const std::byte*>(upper);
  auto* const result_block = static_cast<std::byte*>(result);
  if (get_header(upper_block).is_state) {
    std::copy_n(upper_block, view.element_bytes, result_block);
  } else {
    view.apply(view.context, lower, upper, result, count);
    get_header(result_block).is_state = get_header(static_cast<const std::byte*>(lower)).is_state;
  }
}

class SequentialStep {
 public:
  SequentialStep(const StepEnvironment& environment, const StepFailure& cause, std::span<const std::byte> carry)
      : environment_(environment),
        communicator_(environment.communicator),
        operation_(environment.operation),
        cause_(cause),
        rank_(communicator_.rank()),
        last_rank_(communicator_.size() - 1),
        block_(operation_.allocate_blocks(1)) {
    const AlignedBuffer aligned_carry = operation_.copy_vector(carry.data());
    parameters_ = environment.program.get_parameters(cause.step, get_span(aligned_carry.get()), nullptr);
    if (rank_ == 0) {
      state_ = make_state(aligned_carry.get());
    }
    operation_.initialize_block(cause.step, block_.get());
    fold_error_ = fold_onto(operation_.get_vector(block_.get()));
    get_header(block_.get()).has_fold_failed = !fold_error_.ok();
  }

  SequentialResult run_rounds() {
    for (int base = 0;;) {
      RoundResult round{.failure = rank_ == base ? compute_successor() : StepFailure()};
      if (base < last_rank_ && environment_.can_scan_blocks) {
        AlignedBuffer state = scan_states();
        if (state_ == nullptr) state_ = std::move(state);
      } else if (base < last_rank_) {
        AlignedBuffer successor = broadcast_successor(base);
        if (rank_ == base + 1) state_ = std::move(successor);
      }
      round.next_base = state_ == nullptr ? rank_ - 1 : last_rank_;
      round = reduce_round_results(round);
      if (round.failure.has_failed()) {
        return {.state = rank_ <= base ? std::move(state_) : nullptr, .failure = round.failure};
      }
      if (base == last_rank_) {
        if (const StepFailure failure = check_exactness(); failure.has_failed()) return {.failure = failure};
        SequentialResult result{.next_carry = broadcast_successor(base)};
        if (environment_.is_in_place) check_promise(result);
        result.state = std::move(state_);
        return result;
      }
      RANKSCAN_ASSERT(round.next_base > base);
      base = static_cast<int>(round.next_base);
    }
  }

 private:
  [[nodiscard]] std::span<std::byte> get_span(std::byte* vector) const {
    return {vector, operation_.get_vector_bytes()};
  }

  [[nodiscard]] AlignedBuffer make_state(const std::byte* vector) const {
    AlignedBuffer state = operation_.allocate_blocks(1);
    operation_.seed_state(cause_.step, vector, nullptr, nullptr, state.get());
    return state;
  }

  RoundResult reduce_round_results(RoundResult round) {
    const auto operation = make_operator("sequential-round", RoundResult{}, &combine_round_results, {.is_exact = true});
    communicator_.all_reduce({&round, 1}, {&round, 1}, operation).throw_if_failed();
    return round;
  }

  // Compares each rank's state with the successor of the previous rank's. Without scans, they are equal by
  // construction.
  StepFailure check_exactness() {
    if (!operation_.get_rounding_guard().is_enabled() || !environment_.can_scan_blocks) return {};
    if (!get_header(block_.get()).is_state) compute_successor();
    RoundResult round;
    if (const AlignedBuffer expected = scan_states()) {
      if (const auto index = operation_.find_difference(state_.get(), expected.get())) {
        round.failure = make_exactness_failure(cause_.step, operation_.get_vector_operator().name, *index);
      }
    }
    return reduce_round_results(round).failure;
  }

  // Other lanes may have used this lane's in-place input, which no check has covered. The caller checks `apply`.
  void check_promise(SequentialResult& result) {
    if (!get_header(block_.get()).is_state) compute_successor();
    if (!get_header(block_.get()).has_vector()) return;
    result.successor = make_state(operation_.get_vector(block_.get()));
    const AlignedBuffer folded = make_state(operation_.get_vector(state_.get()));
    if (!fold_onto(operation_.get_vector(folded.get())).ok()) return;
    if (const auto index = operation_.find_difference(folded.get(), result.successor.get())) {
      result.failure = make_promise_failure(cause_.step, rank_, rank_, *index);
    }
  }

  Status fold_onto(std::byte* vector) {
    return catch_exception([&] { environment_.program.fold(cause_.step, parameters_.get(), get_span(vector)); });
  }

  // Replaces this rank's input with the state of the next rank.
  StepFailure compute_successor() {
    RANKSCAN_ASSERT(state_ != nullptr);
    std::byte* const vector = operation_.get_vector(block_.get());
    const std::byte* const state = operation_.get_vector(state_.get());
    Status error = fold_error_;
    if (error.ok()) {
      const AlignedBuffer input = operation_.copy_vector(vector);
      error = catch_exception([&] { operation_.combine_vectors(state, input.get(), vector); });
    }
    // Only `apply` can confirm such a result, so the step relies on the promise only where it would otherwise fail.
    if (!error.ok() && environment_.is_in_place) {
      std::copy_n(state, operation_.get_vector_bytes(), vector);
      error = fold_onto(vector);
    }
    get_header(block_.get()) = {.step = cause_.step, .has_operator_failed = !error.ok(), .is_state = true};
    return error.ok() ? StepFailure() : describe_failure(error);
  }

  // Names the phase of the documented loop that lacks a value because of `error`.
  [[nodiscard]] StepFailure describe_failure(const Status& error) const {
    if (environment_.is_in_place) return make_step_failure(cause_.step, StepPhase::kInPlaceFold, rank_, error);
    if (!fold_error_.ok()) return make_step_failure(cause_.step, StepPhase::kFold, rank_, error);
    if (cause_.phase == StepPhase::kScan) return make_step_failure(cause_.step, StepPhase::kScan, rank_, error);
    if (rank_ == last_rank_) return make_step_failure(cause_.step, StepPhase::kCarry, rank_, error);
    return make_step_failure(cause_.step, StepPhase::kPrefix, rank_ + 1, error);
  }

  // Returns the state that the lower ranks' blocks give, or null on rank 0 and after an exception.
  AlignedBuffer scan_states() {
    OperatorView view = operation_.get_view();
    view.name = "sequential-step";
    view.apply = &combine_from_state;
    const AlignedBuffer prefix = operation_.allocate_blocks(1);
    communicator_
        .run({.collective = Collective::kExclusiveScan,
              .count = 1,
              .input = block_.get(),
              .prefix = prefix.get(),
              .operation = view})
        .throw_if_failed();
    if (rank_ == 0 || !get_header(prefix.get()).has_vector()) return nullptr;
    RANKSCAN_ASSERT(get_header(prefix.get()).is_state);
    return make_state(operation_.get_vector(prefix.get()));
  }

  AlignedBuffer broadcast_successor(int base) {
    AlignedBuffer successor = make_state(operation_.get_vector(block_.get()));
    communicator_.broadcast(get_span(operation_.get_vector(successor.get())), base).throw_if_failed();
    return successor;
  }

  const StepEnvironment& environment_;
  Communicator& communicator_;
  const BlockOperator& operation_;
  const StepFailure& cause_;
  int rank_;
  int last_rank_;
  StepProgram::Parameters parameters_;
  AlignedBuffer block_;  // This rank's input, or its successor state once it has been the base.
  AlignedBuffer state_;  // Null while it is unknown.
  Status fold_error_;
};

}  // namespace

SequentialResult run_sequential_step(const StepEnvironment& environment, const StepFailure& cause,
                                     std::span<const std::byte> carry) {
  RANKSCAN_ASSERT(cause.is_provisional && environment.operation.get_vector_operator().is_exact);
  const RoundingGuard::Suspension suspension(environment.operation.get_rounding_guard());
  return SequentialStep(environment, cause, carry).run_rounds();
}

}  // namespace rankscan::loop
