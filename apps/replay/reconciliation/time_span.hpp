// The earliest and the latest of some times.
#pragma once

#include <algorithm>
#include <tuple>

#include "rankscan/affine.hpp"
#include "replay/schema/calendar.hpp"
#include "replay/schema/time_relation.hpp"

namespace rankscan::replay {

// Only such a time can be compared with one of another night.
[[nodiscard]] constexpr bool has_date(const EventTime& time) noexcept {
  return time.base == TimeBase::kUtc || time.base == TimeBase::kLocal;
}

// One may have lost digits that the other has.
[[nodiscard]] inline bool may_be_same_time(const EventTime& left, const EventTime& right) {
  if (!left.has_value() || !right.has_value()) return true;
  const TimeRelation relation = compare_times(left, right);
  if (relation == TimeRelation::kEqual || relation == TimeRelation::kUnknown) return true;
  const Int128 distance = Int128{left.nanoseconds} - right.nanoseconds;
  return left.precision_ns != right.precision_ns && !left.is_date() && !right.is_date() &&
         std::max(distance, -distance) < std::max(left.precision_ns, right.precision_ns);
}

// Another delivery of a night may round its times, or add or omit their zone. Such times may be equal.
[[nodiscard]] inline TimeRelation compare_deliveries(const EventTime& first_time, const EventTime& opening_time) {
  constexpr std::int64_t kMaxZoneOffsetNs = 14 * kHourNs;
  const TimeRelation relation = compare_times(first_time, opening_time);
  if (relation != TimeRelation::kLater || first_time.is_date() || opening_time.is_date() || first_time.is_ambiguous() ||
      opening_time.is_ambiguous()) {
    return relation;
  }
  const std::int64_t tolerance_ns = std::max(first_time.precision_ns, opening_time.precision_ns) +
                                    (first_time.base != opening_time.base ? kMaxZoneOffsetNs : 0);
  return first_time.nanoseconds - tolerance_ns < opening_time.nanoseconds ? TimeRelation::kEqual : relation;
}

// A time on a day replaces that day's date, which would equal every other time of the day.
struct TimeSpan {
  EventTime first;
  EventTime last;
  bool is_comparable = true;  // Otherwise the order of two times was unknown.

  [[nodiscard]] bool empty() const noexcept { return !last.has_value(); }

  // Returns whether `time` has become the last.
  bool add_time(const EventTime& time) noexcept {
    if (!time.has_value()) return false;
    if (empty()) {
      first = last = time;
      return true;
    }
    const TimeRelation relation = compare_times(time, last);
    if (relation == TimeRelation::kEarlier || first.is_date()) [[unlikely]] {
      const TimeRelation to_first = compare_times(time, first);
      if (to_first == TimeRelation::kEarlier || (to_first == TimeRelation::kEqual && first.is_date())) first = time;
    }
    is_comparable &= relation != TimeRelation::kUnknown;
    const bool is_last =
        relation != TimeRelation::kEarlier && (relation != TimeRelation::kEqual || last.is_date() || !time.is_date());
    if (is_last) last = time;
    return is_last;
  }

  bool add_span(const TimeSpan& other) noexcept {
    is_comparable &= other.is_comparable;
    add_time(other.first);
    return add_time(other.last);
  }

  // Whether both have times, and all of `later` are provably after all of this.
  [[nodiscard]] bool precedes_span(const TimeSpan& later) const noexcept {
    return !empty() && !later.empty() && is_comparable && later.is_comparable &&
           compare_times(last, later.first) == TimeRelation::kEarlier;
  }

  static auto get_fields(auto& self) { return std::tie(self.first, self.last, self.is_comparable); }
};

}  // namespace rankscan::replay
