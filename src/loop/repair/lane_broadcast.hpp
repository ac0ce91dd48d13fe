// A broadcast whose bytes reach each lane once. Communicator::broadcast would copy them to each of its ranks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Equal on all ranks.
struct LaneBroadcast {
  int root = 0;
  int root_lane_index = 0;
  std::uint64_t byte_count = 0;
};

// It is valid until the communicator's next recover().
class LaneBroadcaster {
 public:
  explicit LaneBroadcaster(Communicator& communicator) : communicator_(communicator) {}

  [[nodiscard]] Communicator& get_communicator() const noexcept { return communicator_; }

  // Collective: copies the root's buffer to the others. A buffer has byte_count bytes, or is empty if its rank does not
  // need them. Throws Error, after which the other ranks' buffers are unspecified.
  void broadcast_bytes(const LaneBroadcast& broadcast, std::span<std::byte> buffer);

 private:
  Communicator& communicator_;
  std::uint64_t max_chunk_count_ = 0;  // Of a batch. It takes a search of plans, so the first broadcast sets it.
};

}  // namespace rankscan::loop
