// An exception in a validated step. Ranks find such failures at different times, so they agree on the one that the
// sequential loop would raise first.
#pragma once

#include <array>
#include <cstdint>

#include "rankscan/status.hpp"

namespace rankscan::loop {

// In the order of the sequential loop.
enum class StepPhase : std::uint32_t { kGetParameters, kFold, kScan, kPrefix, kApply, kCarry };

// Trivially copyable and without padding, for an all-reduce. The default value means no failure.
struct StepFailure {
  std::uint64_t step = UINT64_MAX;
  StepPhase phase = StepPhase::kGetParameters;
  std::int32_t rank = 0;
  StatusCode code = StatusCode::kOk;
  std::array<char, 492> message{};  // Null-terminated.

  [[nodiscard]] bool has_failed() const noexcept { return code != StatusCode::kOk; }
};

[[nodiscard]] StepFailure make_step_failure(std::uint64_t step, StepPhase phase, int rank, const Status& cause);
// Orders by step, then by phase, then by rank. kPrefix and kApply count as one phase, so a rank whose `apply` overflows
// precedes the higher ranks, which inherit that overflow.
[[nodiscard]] const StepFailure& select_earlier_failure(const StepFailure& first, const StepFailure& second) noexcept;
Status convert_to_status(const StepFailure& failure);

}  // namespace rankscan::loop
