// Sets of ranks or hosts as runs of consecutive indices.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace rankscan {

struct IndexRange {
  int first = 0;
  int count = 0;
};

// The maximal runs of `indices`, ascending. `indices` may be unordered and have duplicates.
inline std::vector<IndexRange> find_ranges(std::vector<int> indices) {
  std::sort(indices.begin(), indices.end());
  std::vector<IndexRange> ranges;
  for (const int index : indices) {
    if (ranges.empty() || index > std::int64_t{ranges.back().first} + ranges.back().count) {
      ranges.push_back({index, 0});
    }
    ranges.back().count = index - ranges.back().first + 1;
  }
  return ranges;
}

inline void append_indices(std::vector<int>& indices, const std::vector<int>& others) {
  indices.insert(indices.end(), others.begin(), others.end());
}

inline void append_range(std::vector<int>& indices, IndexRange range) {
  for (int offset = 0; offset < range.count; ++offset) indices.push_back(range.first + offset);
}

// Sorts `indices`, removes duplicates, and keeps the first `max_range_count` runs.
inline std::vector<int> normalize_indices(const std::vector<int>& indices, std::size_t max_range_count = SIZE_MAX) {
  std::vector<IndexRange> ranges = find_ranges(indices);
  ranges.resize(std::min(ranges.size(), max_range_count));
  std::vector<int> result;
  for (const IndexRange range : ranges) append_range(result, range);
  return result;
}

// For example "rank 3" or "ranks 0-7, 12 and 40 more", for the noun "rank".
std::string format_index_list(std::string_view noun, const std::vector<int>& indices);

}  // namespace rankscan
