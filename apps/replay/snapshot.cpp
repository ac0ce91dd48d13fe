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
  Snapshot snapshot{
      .step = step, .digest = digest, .books = std::vector<AffineState>(carry.size() / sizeof(AffineMap))};
  for (std::size_t book = 0; book < snapshot.books.size(); ++book) {
    AffineMap map;
    std::memcpy(&map, &carry[book * sizeof map], sizeof map);
    snapshot.books[book] = map.translation;
    if (book == kRecordCounter) snapshot.record_count = map.counter;
  }
  return snapshot;
}

}  // namespace rankscan::replay
