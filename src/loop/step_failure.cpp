#include "loop/step_failure.hpp"

#include <fmt/core.h>

#include <tuple>

namespace rankscan::loop {

StepFailure make_step_failure(std::uint64_t step, StepPhase phase, int rank, const Status& cause) {
  StepFailure failure{.step = step, .phase = phase, .rank = rank, .code = cause.code()};
  const std::string& message = cause.message();
  std::size_t length = std::min(message.size(), failure.message.size() - 1);
  // A truncated message must not end inside a UTF-8 sequence.
  while (length > 0 && (static_cast<unsigned char>(message[length]) & 0xc0U) == 0x80U) {
    --length;
  }
  message.copy(failure.message.data(), length);
  return failure;
}

const StepFailure& select_earlier_failure(const StepFailure& first, const StepFailure& second) noexcept {
  const auto get_key = [](const StepFailure& failure) {
    return std::tuple(failure.step, failure.phase == StepPhase::kPrefix ? StepPhase::kApply : failure.phase,
                      failure.rank);
  };
  return get_key(second) < get_key(first) ? second : first;
}

Status convert_to_status(const StepFailure& failure) {
  constexpr std::array kPhaseNames{"get_parameters",
                                   "fold",
                                   "the operator of the scan",
                                   "the operator on carry and prefix",
                                   "apply",
                                   "the operator on carry and total"};
  // The other phases fail on all ranks, or on a rank that depends on the plan.
  const bool has_rank =
      failure.phase == StepPhase::kFold || failure.phase == StepPhase::kPrefix || failure.phase == StepPhase::kApply;
  return {failure.code,
          fmt::format("step {}: {} failed{}: {}", failure.step, kPhaseNames.at(static_cast<std::size_t>(failure.phase)),
                      has_rank ? fmt::format(" on rank {}", failure.rank) : "", failure.message.data()),
          0, has_rank ? std::vector<int>{failure.rank} : std::vector<int>{}};
}

}  // namespace rankscan::loop
