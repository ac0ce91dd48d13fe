#include "replay/schema/time_relation.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <limits>
#include <optional>

#include "replay/schema/calendar.hpp"

namespace rankscan::replay {
namespace {

constexpr std::int64_t kMaxZoneDifferenceNs = 26 * kHourNs;
// A reading that puts two dates this much further apart than another does has taken a day for a year.
constexpr std::int64_t kMinYearDayCount = 360;

struct Reading {
  TimeRelation relation = TimeRelation::kUnknown;
  std::int64_t day_count = 0;  // Between the two dates.
};

TimeRelation compare_values(std::int64_t left, std::int64_t right) {
  return left < right ? TimeRelation::kEarlier : left == right ? TimeRelation::kEqual : TimeRelation::kLater;
}

bool has_date(const EventTime& time) { return time.base == TimeBase::kUtc || time.base == TimeBase::kLocal; }

// Neither date is ambiguous.
TimeRelation compare_across_zones(const EventTime& left, const EventTime& right) {
  if (left.is_date() || right.is_date()) {
    return compare_values(get_local_day(left), get_local_day(right));
  }
  const TimeRelation relation = compare_values(left.nanoseconds, right.nanoseconds);
  if (left.zone_hash != right.zone_hash) {
    const bool is_distant = std::abs(left.nanoseconds / 2 - right.nanoseconds / 2) > kMaxZoneDifferenceNs / 2;
    return is_distant ? relation : TimeRelation::kUnknown;
  }
  // A time without a zone may be in UTC, or in the zone of the other time.
  const bool depends_on_zone =
      left.base != right.base && relation != compare_values(get_local_ns(left), get_local_ns(right));
  return depends_on_zone ? TimeRelation::kUnknown : relation;
}

// Returns nullopt if `time` is ambiguous, and cannot have `layout`.
std::optional<EventTime> apply_layout(EventTime time, DateLayout layout) {
  if (!time.is_ambiguous()) {
    return time;
  }
  const std::optional<std::int64_t> day = count_days(get_written_numbers(time), layout);
  if (!day || (time.date_layouts & get_layout_bit(layout)) == 0) {
    return std::nullopt;
  }
  time.nanoseconds += (*day - get_local_day(time)) * kDayNs;
  return time;
}

}  // namespace

bool may_be_on_date(const EventTime& time, const EventTime& date) noexcept {
  const auto is_matching_layout = [&](DateLayout layout) {
    return (date.date_layouts & get_layout_bit(layout)) != 0 &&
           count_days(get_written_numbers(date), layout) == get_local_day(time);
  };
  return get_local_day(date) == get_local_day(time) ||
         (date.is_ambiguous() && std::ranges::any_of(kDateLayouts, is_matching_layout));
}

TimeRelation compare_unlike_times(const EventTime& left, const EventTime& right) noexcept {
  if (left.base != right.base && !(has_date(left) && has_date(right))) {
    return TimeRelation::kUnknown;
  }
  // Two dates that can have a common layout have it.
  const unsigned common_layouts = left.date_layouts & right.date_layouts;
  std::array<std::optional<Reading>, kDateLayouts.size()> readings;
  std::int64_t min_day_count = std::numeric_limits<std::int64_t>::max();
  for (const DateLayout layout : kDateLayouts) {
    const std::optional<EventTime> first = apply_layout(left, layout);
    const std::optional<EventTime> second = apply_layout(right, layout);
    if (first && second && (common_layouts == 0 || (common_layouts & get_layout_bit(layout)) != 0)) {
      const std::int64_t day_count = std::abs(get_local_day(*first) - get_local_day(*second));
      readings[static_cast<std::size_t>(layout)] = {compare_across_zones(*first, *second), day_count};
      min_day_count = std::min(min_day_count, day_count);
    }
  }
  std::optional<TimeRelation> relation;
  for (const std::optional<Reading>& reading : readings) {
    if (reading && reading->day_count - min_day_count < kMinYearDayCount) {
      relation = relation.value_or(reading->relation) == reading->relation ? reading->relation : TimeRelation::kUnknown;
    }
  }
  return relation.value_or(TimeRelation::kUnknown);
}

}  // namespace rankscan::replay
