// The reference for --verify. It applies each event to its book directly, and shares no event logic with StepKernel.
#pragma once

#include "replay/config.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::replay {

// Returns the state after all events; `step` is 0. `step_count` matters only to a surcharge. Throws
// std::overflow_error.
[[nodiscard]] Snapshot replay_sequentially(const InputConfig& config, const Surcharge& surcharge = {},
                                           std::uint64_t step_count = 1);

}  // namespace rankscan::replay
