// Ranges and sets of step indices.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace rankscan::storage {

struct StepRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] bool is_empty() const noexcept { return begin >= end; }
  [[nodiscard]] std::uint64_t get_length() const noexcept { return is_empty() ? 0 : end - begin; }
  [[nodiscard]] StepRange intersect(StepRange other) const noexcept {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  friend bool operator==(const StepRange&, const StepRange&) = default;
};

class StepSet {
 public:
  void insert(StepRange range);
  void insert(const StepSet& other);

  // Ascending, and neither empty nor adjacent.
  [[nodiscard]] std::span<const StepRange> get_ranges() const noexcept { return ranges_; }
  // The smallest range that contains the set.
  [[nodiscard]] StepRange get_hull() const noexcept {
    return ranges_.empty() ? StepRange() : StepRange{ranges_.front().begin, ranges_.back().end};
  }
  [[nodiscard]] bool contains(StepRange range) const noexcept;
  // The number of the set's steps that lie in `range`.
  [[nodiscard]] std::uint64_t count_steps(StepRange range = {0, UINT64_MAX}) const noexcept;
  // The steps below step_count that are not in the set.
  [[nodiscard]] StepSet get_complement(std::uint64_t step_count) const;

 private:
  std::vector<StepRange> ranges_;
};

}  // namespace rankscan::storage
