// What the runtime sleeps on when the engine cannot advance.
#pragma once

#include <cstdint>

#include "protocol/shared_region/shared_state.hpp"

namespace rankscan::protocol {

struct Blocker {
  WakeWord* word = nullptr;  // Null for the endpoint's socket.
  bool is_leader = false;    // The lane's other ranks are waiting for this one, so its core is otherwise idle.
  std::uint8_t max_yield_count = UINT8_MAX;  // The wait is unlikely to end within more yields of the core.
  // A lane that the leader awaits would not wake it. A signal can end a subscription before `word` is armed.
  bool lacks_subscription = false;
  // If not 0, the leader wakes only one sleeper with this mask, and each that wakes must wake the next.
  std::uint32_t chain_mask = 0;

  bool operator==(const Blocker&) const = default;
};

}  // namespace rankscan::protocol
