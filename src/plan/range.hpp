#pragma once

#include <algorithm>

namespace rankscan::plan {

// The half-open range [first, end) of ranks, lanes, endpoints or slices.
struct Range {
  int first = 0;
  int end = 0;

  [[nodiscard]] int get_size() const { return end - first; }
  [[nodiscard]] bool is_empty() const { return end <= first; }
  [[nodiscard]] bool contains(int index) const { return first <= index && index < end; }
  [[nodiscard]] Range intersect(Range other) const { return {std::max(first, other.first), std::min(end, other.end)}; }
  bool operator==(const Range&) const = default;
};

}  // namespace rankscan::plan
