// The state of a repair, on which all ranks agree from time to time.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// In ascending order of precedence.
enum class RepairOutcome : std::uint64_t { kComplete, kRunning, kFailed, kStopped };

struct RepairStatus {
  RepairOutcome outcome = RepairOutcome::kComplete;
  std::uint64_t extent_count = 0;  // The pairs of a rank and a step that have been recomputed.
};

// Collective: returns the outcome with the highest precedence, and the sum of the counts.
inline RepairStatus agree_on_repair_status(Communicator& communicator, RepairStatus status) {
  const auto merge = [](const RepairStatus& lower, const RepairStatus& upper) noexcept {
    return RepairStatus{std::max(lower.outcome, upper.outcome), lower.extent_count + upper.extent_count};
  };
  const auto operation = make_operator("repair-status", RepairStatus{}, merge, {.is_exact = true});
  communicator.all_reduce({&status, 1}, {&status, 1}, operation).throw_if_failed();
  return status;
}

// How long a rank may work or wait between two such calls.
inline std::chrono::nanoseconds get_repair_slice_time(const Communicator& communicator) {
  constexpr int kSlicesPerTimeout = 8;
  return std::min<std::chrono::nanoseconds>(communicator.get_timeout() / kSlicesPerTimeout,
                                            std::chrono::milliseconds(250));
}

}  // namespace rankscan::loop
