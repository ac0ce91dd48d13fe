// The replay's state between two steps.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "rankscan/affine.hpp"

namespace rankscan::replay {

// The result of all steps before `step`. It depends on the input and the step count alone.
struct Snapshot {
  std::uint64_t step = 0;
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;
  std::vector<AffineState> books;

  friend bool operator==(const Snapshot&, const Snapshot&) = default;
};

// `carry` is the step loop's: one constant map for each book, not necessarily aligned. Throws InputError otherwise.
[[nodiscard]] Snapshot make_snapshot(std::uint64_t step, std::uint64_t digest, std::span<const std::byte> carry);

}  // namespace rankscan::replay
