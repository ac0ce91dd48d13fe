#include "loop/step/step_decision.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/assert.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

struct RankReport {
  std::uint64_t digest = 0;
  std::uint64_t applying_rank_count = 0;  // Ranks that can apply more steps, and so find an earlier failure.
  std::uint64_t min_next_step = UINT64_MAX;
  std::uint64_t max_next_step = 0;
  std::uint64_t successful_step_count = UINT64_MAX;  // Applied on all ranks, without a failure.
  std::uint64_t first_unverified_step = UINT64_MAX;
  Hash128 verification_sum{};  // Of each lane's unverified steps before its next one.
  StepFailure failure{};
};

RankReport combine_reports(const RankReport& lower, const RankReport& upper) noexcept {
  return {.digest = lower.digest + upper.digest,
          .applying_rank_count = lower.applying_rank_count + upper.applying_rank_count,
          .min_next_step = std::min(lower.min_next_step, upper.min_next_step),
          .max_next_step = std::max(lower.max_next_step, upper.max_next_step),
          .successful_step_count = std::min(lower.successful_step_count, upper.successful_step_count),
          .first_unverified_step = std::min(lower.first_unverified_step, upper.first_unverified_step),
          .verification_sum = lower.verification_sum + upper.verification_sum,
          .failure = select_earlier_failure(lower.failure, upper.failure)};
}

RankReport reduce_reports(Communicator& communicator, RankReport report) {
  const auto operation = make_operator("step-decision", RankReport{}, &combine_reports, {.is_exact = true});
  communicator.all_reduce({&report, 1}, {&report, 1}, operation).throw_if_failed();
  return report;
}

RankReport make_report(const StepApplier& applier, const TrueCarry* carry, const RankState& state) {
  StepFailure failure = applier.find_first_failure();
  if (carry != nullptr && !carry->is_known() && carry->get_next_step() <= failure.step) {
    failure = make_provisional_failure(carry->get_next_step() - 1, StepPhase::kCarry, state.rank);
  }
  return {.digest = applier.get_digest(),
          .applying_rank_count = applier.can_apply_backlog() ? 1U : 0U,
          .min_next_step = applier.get_applied_step_count(),
          .max_next_step = applier.get_applied_step_count(),
          .successful_step_count = std::min(applier.get_applied_step_count(), failure.step),
          .first_unverified_step = state.verifier.get_first_step(),
          .verification_sum = state.verifier.sum_steps(applier.get_applied_step_count()),
          .failure = failure};
}

[[noreturn]] void throw_step_failure(const StepEnvironment& environment, const StepFailure& failure) {
  const Status status = convert_to_status(failure, environment.state.partitions.get_naming());
  // The failure of a rounding operator's `step` names its counterexample already.
  if (environment.state.verifier.verifies_states() &&
      (failure.phase == StepPhase::kVerification || failure.phase == StepPhase::kRankVerification)) {
    throw VerificationError(status, failure.step);
  }
  throw Error(status);
}

// Throws Error for the first successful step whose sums are not zero, since a wrong state explains any later failure.
void verify_successful_steps(const StepEnvironment& environment, const RankReport& total) {
  const std::uint64_t first_step = total.first_unverified_step;
  if (total.successful_step_count <= first_step) return;
  if (total.successful_step_count == total.max_next_step && total.verification_sum.is_zero()) return;
  std::vector<StepSums> sums(total.successful_step_count - first_step);
  for (std::size_t index = 0; index < sums.size(); ++index) {
    sums[index] = environment.state.verifier.get_sums(first_step + index);
  }
  const std::span words(&sums.front().states.low, sums.size() * sizeof(StepSums) / sizeof(std::uint64_t));
  environment.communicator.all_reduce(words, words, make_sum_operator<std::uint64_t>()).throw_if_failed();
  for (std::size_t index = 0; index < sums.size(); ++index) {
    const StepFailure failure = describe_sums(environment.state, first_step + index, sums[index]);
    if (failure.has_failed()) throw_step_failure(environment, failure);
  }
}

[[noreturn]] void throw_divergence(std::uint64_t step) {
  throw Error(StatusCode::kMismatch,
              fmt::format("get_parameters or the operator gave different results on different ranks, at or before "
                          "step {}; both must be pure functions",
                          step));
}

// Only the rank that executed the failed application knows its message.
StepFailure find_scan_failure(const StepEnvironment& environment, std::uint64_t step) {
  RankReport report;
  if (const Status error = environment.state.operation.find_error(step); !error.ok()) {
    report.failure = make_step_failure(step, StepPhase::kScan, environment.communicator.rank(), error);
  }
  report = reduce_reports(environment.communicator, report);
  if (!report.failure.has_failed()) throw_divergence(step);
  return report.failure;
}

// Returns the carry before `step`, which some leader has kept.
std::vector<std::byte> broadcast_carry(const StepEnvironment& environment, const TrueCarry* carry, std::uint64_t step) {
  Communicator& communicator = environment.communicator;
  const std::byte* const own_vector = carry != nullptr ? carry->find_carry(step) : nullptr;
  std::int64_t root = own_vector != nullptr ? communicator.rank() : -1;
  communicator.all_reduce({&root, 1}, {&root, 1}, make_max_operator<std::int64_t>()).throw_if_failed();
  RANKSCAN_ASSERT(root >= 0);
  std::vector<std::byte> vector(environment.state.operation.get_vector_bytes());
  if (own_vector != nullptr) std::copy_n(own_vector, vector.size(), vector.begin());
  communicator.broadcast(vector, static_cast<int>(root)).throw_if_failed();
  return vector;
}

void complete_sequentially(const StepEnvironment& environment, const StepFailure& cause, StepApplier& applier,
                           TrueCarry* carry) {
  RankState& state = environment.state;
  const BlockOperator& operation = state.operation;
  const AlignedBuffer step_carry = operation.copy_vector(broadcast_carry(environment, carry, cause.step).data());
  SequentialResult result = run_sequential_step(environment, cause, {step_carry.get(), operation.get_vector_bytes()});
  if (carry != nullptr && result.next_carry != nullptr) {
    // This lane may have applied the step, and later ones, with the states and the carry from the scan.
    const std::byte* const next_carry = operation.get_vector(result.next_carry.get());
    if (!state.verifier.accept_sequential_step(cause.step, operation.get_vector(result.state.get()),
                                               state.memory.get_turn().sequential_end_hash, step_carry.get(),
                                               next_carry)) {
      result.failure = make_verification_failure(cause.step, operation.get_vector_operator().name,
                                                 state.partitions.is_program_in_place(), state.partitions.get_naming());
    }
    carry->complete_step(cause.step, next_carry);
  }
  // The lower ranks still apply the step, because their exceptions can precede this failure.
  applier.complete_step(cause.step, std::move(result.state), result.successor_hash);
  if (result.failure.has_failed()) {
    applier.record_failure(result.failure);
  }
}

}  // namespace

StepDecision agree_on_step_decision(const StepEnvironment& environment, StepApplier& applier, TrueCarry* carry,
                                    const std::function<void(std::uint64_t verified_step_count)>& run_turn) {
  for (std::uint64_t sequential_step_count = 0, verified_step_count = 0;;) {
    run_turn(verified_step_count);
    const RankReport total = reduce_reports(environment.communicator, make_report(applier, carry, environment.state));
    verify_successful_steps(environment, total);
    verified_step_count = total.successful_step_count;
    if (total.applying_rank_count > 0) {
      continue;
    }
    const StepFailure& failure = total.failure;
    if (!failure.has_failed()) {
      if (total.min_next_step != total.max_next_step) throw_divergence(total.min_next_step);
      return {total.digest, sequential_step_count};
    }
    if (!failure.is_provisional) throw_step_failure(environment, failure);
    if (!environment.state.verifier.verifies_states()) {
      throw_step_failure(environment, find_scan_failure(environment, failure.step));
    }
    complete_sequentially(environment, failure, applier, carry);
    ++sequential_step_count;
  }
}

}  // namespace rankscan::loop
