#include "loop/step_verdict.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

struct RankReport {
  std::uint64_t digest = 0;
  std::uint64_t applying_rank_count = 0;  // Ranks that can apply more steps, and so find an earlier failure.
  std::uint64_t min_next_step = UINT64_MAX;
  std::uint64_t max_next_step = 0;
  std::uint64_t verified_step_count = UINT64_MAX;
  StepFailure failure{};
};

RankReport combine_reports(const RankReport& lower, const RankReport& upper) noexcept {
  return {.digest = lower.digest + upper.digest,
          .applying_rank_count = lower.applying_rank_count + upper.applying_rank_count,
          .min_next_step = std::min(lower.min_next_step, upper.min_next_step),
          .max_next_step = std::max(lower.max_next_step, upper.max_next_step),
          .verified_step_count = std::min(lower.verified_step_count, upper.verified_step_count),
          .failure = select_earlier_failure(lower.failure, upper.failure)};
}

RankReport reduce_reports(Communicator& communicator, RankReport report) {
  const auto operation = make_operator("step-verdict", RankReport{}, &combine_reports, {.is_exact = true});
  communicator.all_reduce({&report, 1}, {&report, 1}, operation).throw_if_failed();
  return report;
}

RankReport make_report(const StepApplier& applier, const TrueCarry* carry, int rank) {
  StepFailure failure = applier.find_first_failure();
  if (carry != nullptr && !carry->is_known() && carry->get_next_step() <= failure.step) {
    failure = make_provisional_failure(carry->get_next_step() - 1, StepPhase::kCarry, rank);
  }
  return {.digest = applier.get_digest(),
          .applying_rank_count = applier.can_apply_backlog() ? 1U : 0U,
          .min_next_step = applier.get_applied_step_count(),
          .max_next_step = applier.get_applied_step_count(),
          .verified_step_count = std::min(applier.get_applied_step_count(), failure.step),
          .failure = failure};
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
  if (const Status error = environment.operation.find_error(step); !error.ok()) {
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
  std::vector<std::byte> vector(environment.operation.get_vector_bytes());
  if (own_vector != nullptr) std::copy_n(own_vector, vector.size(), vector.begin());
  communicator.broadcast(vector, static_cast<int>(root)).throw_if_failed();
  return vector;
}

void complete_sequentially(const StepEnvironment& environment, const StepFailure& cause, StepApplier& applier,
                           TrueCarry* carry) {
  SequentialResult result = run_sequential_step(environment, cause, broadcast_carry(environment, carry, cause.step));
  // The lower ranks still apply the step, because their exceptions can precede this failure.
  applier.complete_step(cause.step, std::move(result.state), std::move(result.successor));
  if (carry != nullptr && result.next_carry != nullptr) {
    carry->complete_step(cause.step, result.next_carry.get(), environment.is_in_place, environment.communicator.size());
  }
  if (result.failure.has_failed()) {
    applier.record_failure(result.failure);
  }
}

}  // namespace

StepVerdict agree_on_verdict(const StepEnvironment& environment, StepApplier& applier, TrueCarry* carry,
                             const std::function<void(std::uint64_t verified_step_count)>& run_turn) {
  for (std::uint64_t sequential_step_count = 0, verified_step_count = 0;;) {
    run_turn(verified_step_count);
    const RankReport total =
        reduce_reports(environment.communicator, make_report(applier, carry, environment.communicator.rank()));
    verified_step_count = total.verified_step_count;
    if (total.applying_rank_count > 0) {
      continue;
    }
    const StepFailure& failure = total.failure;
    if (!failure.has_failed()) {
      if (total.min_next_step != total.max_next_step) throw_divergence(total.min_next_step);
      return {total.digest, sequential_step_count};
    }
    if (!failure.is_provisional) {
      throw Error(convert_to_status(failure));
    }
    if (!environment.operation.get_vector_operator().is_exact) {
      throw Error(convert_to_status(find_scan_failure(environment, failure.step)));
    }
    complete_sequentially(environment, failure, applier, carry);
    ++sequential_step_count;
  }
}

}  // namespace rankscan::loop
