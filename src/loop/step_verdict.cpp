#include "loop/step_verdict.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace rankscan::loop {
namespace {

struct RankReport {
  std::uint64_t digest = 0;
  std::uint64_t applying_rank_count = 0;  // Ranks that can apply more steps, and so find an earlier failure.
  std::uint64_t min_next_step = UINT64_MAX;
  std::uint64_t max_next_step = 0;
  StepFailure failure{};
};

RankReport combine_reports(const RankReport& lower, const RankReport& upper) noexcept {
  return {.digest = lower.digest + upper.digest,
          .applying_rank_count = lower.applying_rank_count + upper.applying_rank_count,
          .min_next_step = std::min(lower.min_next_step, upper.min_next_step),
          .max_next_step = std::max(lower.max_next_step, upper.max_next_step),
          .failure = select_earlier_failure(lower.failure, upper.failure)};
}

RankReport reduce_reports(Communicator& communicator, RankReport report) {
  const auto operation = make_operator("step-verdict", RankReport{}, &combine_reports, {.is_exact = true});
  communicator.all_reduce({&report, 1}, {&report, 1}, operation).throw_if_failed();
  return report;
}

RankReport make_report(const StepApplier& applier) {
  const bool is_applying = applier.can_apply_backlog();
  return {.digest = applier.get_digest(),
          .applying_rank_count = is_applying ? 1U : 0U,
          .min_next_step = applier.get_next_step(),
          .max_next_step = applier.get_next_step(),
          .failure = is_applying ? StepFailure() : applier.find_first_failure()};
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

void complete_sequentially(const StepEnvironment& environment, const StepFailure& cause, StepApplier& applier) {
  std::vector<std::byte> carry = applier.copy_applied_carry();
  environment.communicator.broadcast(carry, cause.rank).throw_if_failed();
  const SequentialResult result = run_sequential_step(environment, cause, carry);
  // The lower ranks still apply the step, because their exceptions can precede this failure.
  applier.complete_step(cause.step, result.state.get(), result.next_carry.get());
  if (result.failure.has_failed()) {
    applier.record_failure(result.failure);
  }
}

}  // namespace

StepVerdict agree_on_verdict(const StepEnvironment& environment, StepApplier& applier,
                             const std::function<void()>& apply_steps) {
  for (std::uint64_t sequential_step_count = 0;;) {
    apply_steps();
    const RankReport total = reduce_reports(environment.communicator, make_report(applier));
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
    complete_sequentially(environment, failure, applier);
    ++sequential_step_count;
  }
}

}  // namespace rankscan::loop
