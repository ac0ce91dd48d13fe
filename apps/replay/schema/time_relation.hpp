// The comparison of two times that may differ in their base, zone, precision or date order.
#pragma once

#include <cstdint>

#include "replay/input/event_time.hpp"

namespace rankscan::replay {

enum class TimeRelation : std::uint8_t {
  kEarlier,
  kEqual,  // Or one is a date, and the other a time on that day.
  kLater,
  kUnknown,  // The bases differ, or the relation depends on a date order or a zone that is not known.
};

// Whether `time` is on the day of `date`, in any reading of `date`.
[[nodiscard]] bool may_be_on_date(const EventTime& time, const EventTime& date) noexcept;

[[nodiscard]] TimeRelation compare_unlike_times(const EventTime& left, const EventTime& right) noexcept;

// The relation of `left` to `right`. Both have a value.
[[nodiscard]] inline TimeRelation compare_times(const EventTime& left, const EventTime& right) noexcept {
  if (left.base != right.base || left.zone_hash != right.zone_hash || left.is_ambiguous() || right.is_ambiguous() ||
      left.is_date() != right.is_date()) {
    return compare_unlike_times(left, right);
  }
  return left.nanoseconds < right.nanoseconds    ? TimeRelation::kEarlier
         : left.nanoseconds == right.nanoseconds ? TimeRelation::kEqual
                                                 : TimeRelation::kLater;
}

}  // namespace rankscan::replay
