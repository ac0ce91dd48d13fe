// The replay's snapshot as the step loop stores it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "replay/snapshot.hpp"

namespace rankscan::replay {

// Convert to and from the state that the step loop stores in the checkpoint of `step`.
[[nodiscard]] std::vector<std::byte> encode_checkpoint_state(const Snapshot& snapshot);
[[nodiscard]] Snapshot decode_checkpoint_state(std::uint64_t step, std::span<const std::byte> state);

}  // namespace rankscan::replay
