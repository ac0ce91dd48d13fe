#include "replay/reconciliation/time_index.hpp"

#include <iterator>
#include <vector>

#include "replay/reconciliation/time_span.hpp"

namespace rankscan::replay {

void TimeIndex::add_time(const EventTime& time, std::size_t value) {
  const Form form{time.precision_ns, time.base,      time.date_layouts,
                  time.zone_minutes, time.zone_hash, time.is_ambiguous() ? get_local_day(time) : 0};
  entries_[form].try_emplace(time.nanoseconds, Entry{time, value});
}

// For each reading of the two dates, the matching times of one form are an interval. It contains the instant or the
// local time of that reading, or is next to it, or else it extends to an end of the form's times.
std::optional<std::size_t> TimeIndex::find_same_time(const EventTime& time, std::uint64_t& comparison_count) const {
  for (const auto& [form, entries] : entries_) {
    const EventTime& first = entries.begin()->second.time;
    std::vector<std::int64_t> days{get_local_day(first.is_ambiguous() ? first : time)};
    for (const DateLayout layout : kDateLayouts) {
      if (time.is_ambiguous()) days.push_back(count_days(get_written_numbers(time), layout).value_or(days.front()));
    }
    const std::int64_t offset_ns = get_local_ns(first) - first.nanoseconds;
    std::vector<const Entry*> candidates{&entries.begin()->second, &entries.rbegin()->second};
    for (const std::int64_t day : days) {
      const std::int64_t shift_ns = (day - get_local_day(time)) * kDayNs;
      for (const std::int64_t nanoseconds : {time.nanoseconds, get_local_ns(time) - offset_ns}) {
        const auto next = entries.lower_bound(nanoseconds + shift_ns);
        if (next != entries.end()) candidates.push_back(&next->second);
        if (next != entries.begin()) candidates.push_back(&std::prev(next)->second);
      }
    }
    for (const Entry* const candidate : candidates) {
      ++comparison_count;
      if (may_be_same_time(candidate->time, time)) return candidate->value;
    }
  }
  return std::nullopt;
}

}  // namespace rankscan::replay
