#include "base/index_ranges.hpp"

#include <fmt/format.h>

namespace rankscan {

std::string format_index_list(std::string_view noun, const std::vector<int>& indices) {
  constexpr std::size_t kMaxPrintedRangeCount = 8;
  std::vector<std::string> parts;
  int total_count = 0;
  int omitted_count = 0;
  for (const IndexRange range : find_ranges(indices)) {
    total_count += range.count;
    if (parts.size() == kMaxPrintedRangeCount) {
      omitted_count += range.count;
    } else {
      parts.push_back(range.count == 1 ? fmt::to_string(range.first)
                                       : fmt::format("{}-{}", range.first, range.first + (range.count - 1)));
    }
  }
  return fmt::format("{}{} {}{}", noun, total_count == 1 ? "" : "s", fmt::join(parts, ", "),
                     omitted_count == 0 ? "" : fmt::format(" and {} more", omitted_count));
}

}  // namespace rankscan
