#include "replay/input/csv/overlap_index.hpp"

#include <algorithm>
#include <array>

#include "replay/input/csv/row_time.hpp"

namespace rankscan::replay {
namespace {

// Whether both times have one notation, and `later` is not before `earlier` under any reading.
bool is_in_order(const RowTime& earlier, const RowTime& later) {
  return earlier.scale == later.scale && earlier.is_whole_day == later.is_whole_day && earlier.zone == later.zone &&
         std::ranges::none_of(std::array{kDayFirst, kMonthFirst, kYearFirst},
                              [&](DateOrder order) { return later.values[order] < earlier.values[order]; });
}

}  // namespace

void OverlapIndex::add_row(std::uint64_t key, std::uint64_t row, const RowTime& time) {
  Group& group = groups_[key];
  group.is_ascending = group.is_ascending && (group.entries.empty() || is_in_order(group.entries.back().time, time));
  group.entries.push_back({row, time});
}

std::optional<std::uint64_t> OverlapIndex::find_row(std::uint64_t key, const RowTime& time,
                                                    const std::function<bool(std::uint64_t)>& is_candidate) const {
  const auto group = groups_.find(key);
  if (group == groups_.end()) {
    return std::nullopt;
  }
  const std::vector<Entry>& entries = group->second.entries;
  for (std::size_t index = entries.size(); index-- > 0;) {
    const Entry& entry = entries[index];
    if (!may_be_same_time(entry.time, time)) {
      if (group->second.is_ascending && is_in_order(entry.time, time)) {
        break;
      }
    } else if (is_candidate(entry.row)) {
      return entry.row;
    }
  }
  return std::nullopt;
}

}  // namespace rankscan::replay
