// A copy of the finished loops' output holders that outlives all ranks. The launcher keeps this file in memory, and
// passes its path in RANKSCAN_HOLDER_FILE. Under another launcher, which restarts no rank, there is none.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "loop/result_log.hpp"

namespace rankscan::loop {

// Replaces the holders that an earlier epoch has stored for `loop_id`.
void store_holders(std::uint64_t loop_id, std::uint64_t recovery_count, std::span<const OutputHolder> holders);
// By the loop's id.
[[nodiscard]] std::map<std::uint64_t, std::vector<OutputHolder>> load_holders();

}  // namespace rankscan::loop
