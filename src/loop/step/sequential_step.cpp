// A call for each rank would take minutes on thousands of ranks, so scans skip ahead. In each round one rank, the base,
// computes the successor of its state. A scan that starts from this successor gives the later ranks their states,
// unless the operator throws. The rank before the first one that still lacks its state is the next base.
// Those scans only predict, so at the end each rank computes its successor, and a telescoping sum compares them all.
#include "loop/step/sequential_step.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {
namespace {

struct RoundResult {
  StepFailure failure;
  std::int64_t next_base = INT64_MAX;
  StepSums sums{};
};

RoundResult combine_round_results(const RoundResult& lower, const RoundResult& upper) noexcept {
  return {select_earlier_failure(lower.failure, upper.failure),
          std::min(lower.next_base, upper.next_base),
          {lower.sums.states + upper.sums.states, lower.sums.parameters + upper.sums.parameters}};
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
        rank_state_(environment.state),
        operation_(rank_state_.operation),
        cause_(cause),
        rank_(communicator_.rank()),
        last_rank_(communicator_.size() - 1),
        block_(operation_.allocate_blocks(1)) {
    parameters_ = rank_state_.parameters.get_parameters(cause.step, carry, nullptr);
    if (rank_ == 0) {
      state_ = make_state(carry.data());
    }
    operation_.initialize_block(cause.step, block_.get());
    fold_error_ =
        catch_exception([&] { rank_state_.partitions.fold_step(cause.step, parameters_.get(), block_.get()); });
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
      if (base == last_rank_) return verify_states();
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

  // Every rank has its state.
  SequentialResult verify_states() {
    RoundResult round{.failure = get_header(block_.get()).is_state ? StepFailure() : compute_successor()};
    Hash128 successor_hash;
    if (!round.failure.has_failed()) {
      successor_hash = rank_state_.verifier.hash_state(block_.get());
      round.sums.states = make_terms(rank_state_.verifier.hash_state(state_.get()), successor_hash);
    }
    if (rank_state_.parameters.is_uniform()) {
      const Hash128 hash = rank_state_.parameters.hash_parameters(parameters_);
      round.sums.parameters = make_terms(hash, hash);
    }
    if (rank_state_.rank_index + 1 == rank_state_.get_lane_rank_count()) {
      rank_state_.memory.get_turn().sequential_end_hash = successor_hash;
    }
    round = reduce_round_results(round);
    if (round.failure.has_failed()) return {.state = std::move(state_), .failure = round.failure};
    if (const StepFailure failure = describe_sums(rank_state_, cause_.step, round.sums); failure.has_failed()) {
      return {.failure = failure};
    }
    return {.state = std::move(state_),
            .successor_hash = rank_state_.is_in_place ? std::optional(successor_hash) : std::nullopt,
            .next_carry = broadcast_successor(last_rank_)};
  }

  // The terms of all ranks cancel if each rank's `received` is the previous rank's `passed`.
  [[nodiscard]] Hash128 make_terms(Hash128 received, Hash128 passed) const {
    Hash128 terms;
    if (rank_ > 0) terms -= hash_with_position(received, cause_.step, rank_);
    if (rank_ < last_rank_) terms += hash_with_position(passed, cause_.step, rank_ + 1);
    return terms;
  }

  // Replaces this rank's input with the state of the next rank.
  StepFailure compute_successor() {
    RANKSCAN_ASSERT(state_ != nullptr);
    std::byte* const vector = operation_.get_vector(block_.get());
    const std::byte* const state = operation_.get_vector(state_.get());
    const bool has_input = get_header(block_.get()).has_vector();
    Status error = fold_error_;
    if (has_input) {
      const AlignedBuffer input = operation_.copy_vector(vector);
      error = catch_exception([&] { operation_.advance_state(state, input.get(), vector); });
    }
    get_header(block_.get()) = {.step = cause_.step, .is_state = true};
    StepFailure failure;
    // Only `apply` can confirm such a result, so the step relies on the promise only where it would otherwise fail.
    if (rank_state_.is_in_place && (!has_input || !error.ok())) {
      std::copy_n(state, operation_.get_vector_bytes(), vector);
      try {
        rank_state_.partitions.advance_state(cause_.step, parameters_.get(), block_.get());
      } catch (...) {
        failure = rank_state_.partitions.describe_current_exception(cause_.step);
      }
    } else if (!error.ok()) {
      failure = describe_failure(error);
    }
    get_header(block_.get()).has_operator_failed = failure.has_failed();
    return failure;
  }

  // Names the phase of the documented loop that lacks a value because of `error`.
  [[nodiscard]] StepFailure describe_failure(const Status& error) const {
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
  RankState& rank_state_;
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

StepFailure describe_sums(const RankState& state, std::uint64_t step, const StepSums& sums) {
  if (!sums.parameters.is_zero()) return make_divergence_failure(step, step);
  if (sums.states.is_zero()) return {};
  return make_verification_failure(step, state.operation.get_vector_operator().name,
                                   state.partitions.is_program_in_place(), state.partitions.get_naming());
}

SequentialResult run_sequential_step(const StepEnvironment& environment, const StepFailure& cause,
                                     std::span<const std::byte> carry) {
  RANKSCAN_ASSERT(cause.is_provisional && environment.state.verifier.verifies_states());
  return SequentialStep(environment, cause, carry).run_rounds();
}

}  // namespace rankscan::loop
