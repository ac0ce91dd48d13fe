#include "replay/snapshot.hpp"

#include <fmt/core.h>

#include <cstring>

#include "replay/input/input_error.hpp"
#include "replay/kernel/step_kernel.hpp"

namespace rankscan::replay {

Snapshot make_snapshot(std::uint64_t step, std::uint64_t digest, std::span<const std::byte> carry) {
  if (carry.empty() || carry.size() % sizeof(AffineMap) != 0) {
    throw InputError(fmt::format("a carry of {} bytes is not a replay's, which has {} for each book", carry.size(),
                                 sizeof(AffineMap)));
  }
  std::vector<AffineMap> maps(carry.size() / sizeof(AffineMap));
  std::memcpy(maps.data(), carry.data(), carry.size());
  Snapshot snapshot{.step = step, .digest = digest, .books = std::vector<AffineState>(maps.size())};
  store_total(maps, snapshot);
  return snapshot;
}

}  // namespace rankscan::replay
