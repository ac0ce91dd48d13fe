#include "replay/input/csv/time_order.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "base/assert.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::array<std::string_view, kDateOrderCount> kConditions{
    " if dates have the day first", " if dates have the month first", " if dates have the year first"};

// Whole days, so that readings with equal intervals tie exactly.
double count_days(const RowTime& left, const RowTime& right, std::size_t order) {
  const double day_count =
      std::abs(std::floor(left.values[order] / kSecondsPerDay) - std::floor(right.values[order] / kSecondsPerDay));
  return std::isnan(day_count) ? 0 : day_count;
}

bool is_earlier(const RowTime& left, const RowTime& right, std::size_t order) {
  if (!left.is_whole_day && left.values[order] == right.values[order]) {
    return get_rounded_interval(left, right) > 0;
  }
  return left.is_whole_day ? left.values[order] + kSecondsPerDay <= right.values[order]
                           : left.values[order] < right.values[order];
}

// A time without a zone may be in UTC, or in the named zone of the other.
bool depends_on_absent_zone(const RowTime& first, const RowTime& second) {
  using Zone = RowTime::Zone;
  return std::min(first.zone, second.zone) == Zone::kAbsent && std::max(first.zone, second.zone) == Zone::kName &&
         std::ranges::any_of(std::array{kDayFirst, kMonthFirst, kYearFirst}, [&](DateOrder order) {
           return is_earlier(second, first, order) !=
                  is_earlier(convert_to_local_time(second), convert_to_local_time(first), order);
         });
}

}  // namespace

void TimeOrderChecker::begin_file(std::string file_name, std::string column_names) {
  file_names_.push_back(std::move(file_name));
  column_names_ = std::move(column_names);
  readings_ = {};
  previous_time_ = {};
  ordered_row_line_ = 0;
}

void TimeOrderChecker::check_event(const Event& event, const RowTime& time, std::uint64_t line) {
  if (time.scale == RowTime::Scale::kNone || row_order_ == RowOrder::kFile) {
    return;
  }
  // A dividend with a quantity commutes with trades.
  const EventKind kind = event.kind == EventKind::kDividend && event.quantity != 0 ? EventKind::kTrade : event.kind;
  if (ordered_row_line_ == 0 && event.book < latest_rows_.size()) {
    const LatestRow& latest = latest_rows_[event.book];
    const bool is_same_file = latest.location.line != 0 && latest.location.file_index + 1 == file_names_.size();
    ordered_row_line_ = is_same_file && latest.kind != kind ? line : 0;
  }
  check_row(event.book, time, line);
  latest_rows_[event.book].kind = kind;
  for (std::size_t order = 0; order < kDateOrderCount && previous_time_.scale == time.scale; ++order) {
    Reading& reading = readings_[order];
    reading.has_increase = reading.has_increase || is_earlier(previous_time_, time, order);
    reading.has_decrease = reading.has_decrease || is_earlier(time, previous_time_, order);
  }
  previous_time_ = time;
}

// If each book has one time, only the rows of different books show that the newest row is first.
void TimeOrderChecker::check_file_direction(const std::vector<std::size_t>& orders) const {
  const auto is_descending = [&](std::size_t order) {
    const Reading& reading = readings_[order];
    return reading.has_decrease && !reading.has_increase && (order != kYearFirst || orders.size() == 1);
  };
  if (ordered_row_line_ != 0 && !is_reversed() && std::ranges::any_of(orders, is_descending)) {
    throw InputError(
        fmt::format("{} is the same in an earlier row of the book, and the times of the file only decrease; pass "
                    "--row-order reverse "
                    "if the newest row is first, or --row-order file if the events of each book are in order",
                    describe_subject(ordered_row_line_)));
  }
}

void TimeOrderChecker::check_row(std::uint32_t book, const RowTime& time, std::uint64_t line) {
  if (book >= latest_rows_.size()) {
    latest_rows_.resize(book + 1);
    first_times_.resize(book + 1);
  }
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    readings_[order].is_possible = readings_[order].is_possible && !std::isnan(time.values[order]);
  }
  LatestRow& previous = latest_rows_[book];
  if (previous.time.scale == RowTime::Scale::kNone) {
    first_times_[book] = time;
  } else {
    compare_times(previous, time, line);
  }
  const Violation* violation = nullptr;
  bool has_ordered_reading = false;
  for (const Reading& reading : readings_) {
    if (!reading.first_violation) {
      has_ordered_reading = has_ordered_reading || reading.is_possible;
    } else if (violation == nullptr || reading.is_possible) {
      violation = &*reading.first_violation;
    }
  }
  if (violation != nullptr && !has_ordered_reading) {
    throw InputError(describe_violation(*violation, ""));
  }
  previous.time = time;
  previous.location = {file_names_.size() - 1, line};
}

void TimeOrderChecker::compare_times(const LatestRow& previous, RowTime time, std::uint64_t line) {
  constexpr double kMaxZoneSeconds = 26 * 3600;
  RowTime previous_time = previous.time;
  const bool has_other_words = time.word_hash != previous_time.word_hash && line != 0 && previous.location.line != 0 &&
                               !time.is_whole_day && !previous_time.is_whole_day;
  const RowTime& applied_first = is_reversed() ? time : previous_time;
  const RowTime& applied_second = is_reversed() ? previous_time : time;
  if (!convert_to_same_scale(previous_time, time) || depends_on_absent_zone(applied_first, applied_second) ||
      (has_other_words && get_least_distance(previous_time, time) < kMaxZoneSeconds)) {
    throw InputError(fmt::format(
        "{} has another form or zone than {} of the same book, so their order cannot be checked; write both as in "
        "2024-05-31T16:00:00Z, or pass --row-order file if the rows are in order and no file overlaps another",
        describe_subject(line), describe_location(previous.location)));
  }
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    Reading& reading = readings_[order];
    const bool is_same_file = previous.location.file_index + 1 == file_names_.size();
    (is_same_file ? reading.inner_day_count : reading.outer_day_count) += count_days(previous_time, time, order);
    reading.has_advanced = reading.has_advanced || is_earlier(applied_first, applied_second, order);
    if (!reading.first_violation && is_earlier(applied_second, applied_first, order)) {
      reading.first_violation = {line, previous.location, time.scale == RowTime::Scale::kTimeOfDay};
    }
  }
}

bool TimeOrderChecker::may_precede_latest_row(std::uint32_t book, RowTime time) const {
  RowTime latest_time = book < latest_rows_.size() ? latest_rows_[book].time : RowTime();
  return convert_to_same_scale(latest_time, time) &&
         std::ranges::any_of(std::array{kDayFirst, kMonthFirst, kYearFirst},
                             [&](DateOrder order) { return is_earlier(time, latest_time, order); });
}

bool TimeOrderChecker::precedes_first_row(std::uint32_t book, RowTime time) const {
  RowTime first_time = book < first_times_.size() ? first_times_[book] : RowTime();
  const auto is_before = [](const RowTime& left, const RowTime& right) {
    return std::ranges::any_of(std::array{kDayFirst, kMonthFirst, kYearFirst},
                               [&](DateOrder order) { return is_earlier(left, right, order); });
  };
  return !may_be_same_time(first_time, time) && convert_to_same_scale(first_time, time) &&
         is_before(time, first_time) && !is_before(first_time, time);
}

void TimeOrderChecker::check_range(std::uint32_t book, const TimeRange& range) {
  RANKSCAN_ASSERT(row_order_ == RowOrder::kAscending);
  if (range.first.scale == RowTime::Scale::kNone) {
    return;
  }
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    Reading& reading = readings_[order];
    reading.is_possible = reading.is_possible && !std::isnan(range.last.values[order]);
    if (range.first.scale == range.last.scale) {
      reading.is_possible = reading.is_possible && !is_earlier(range.last, range.first, order);
      reading.has_advanced = reading.has_advanced || is_earlier(range.first, range.last, order);
      reading.inner_day_count += count_days(range.first, range.last, order);
    }
  }
  check_row(book, range.first, 0);
  latest_rows_[book].time = range.last;
}

std::vector<TimeRange> TimeOrderChecker::get_time_ranges() const {
  std::vector<TimeRange> ranges;
  for (std::size_t book = 0; book < first_times_.size(); ++book) {
    const RowTime& latest_time = latest_rows_[book].time;
    ranges.push_back(is_reversed() ? TimeRange{latest_time, first_times_[book]}
                                   : TimeRange{first_times_[book], latest_time});
  }
  return ranges;
}

// A file follows the convention of the earlier files, unless its own dates rule that out.
std::vector<std::size_t> TimeOrderChecker::list_candidate_orders() const {
  std::vector<std::size_t> possible_orders;
  std::vector<std::size_t> continued_orders;
  const std::string* earlier_error = nullptr;
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    const Convention& convention = conventions_[order];
    if (!readings_[order].is_possible) {
      continue;
    }
    possible_orders.push_back(order);
    if (convention.is_possible && convention.error.empty()) {
      continued_orders.push_back(order);
    } else if (convention.is_possible) {
      earlier_error = &convention.error;
    }
  }
  if (continued_orders.empty() && earlier_error != nullptr) {
    throw InputError(*earlier_error);
  }
  return continued_orders.empty() ? possible_orders : continued_orders;
}

void TimeOrderChecker::finish_file() {
  const std::vector<std::size_t> orders = list_candidate_orders();
  if (orders.empty()) {
    return;
  }
  // A misreading turns days into months or years, so the likeliest reading has the shortest intervals.
  const std::size_t likeliest_order = std::ranges::min(orders, {}, [&](std::size_t order) {
    const Reading& reading = readings_[order];
    return std::tuple(reading.inner_day_count, reading.outer_day_count, reading.first_violation.has_value());
  });
  for (const std::size_t order : orders) {
    const Reading& reading = readings_[order];
    if (reading.first_violation && (order == likeliest_order || (order != kYearFirst && !reading.has_advanced))) {
      throw InputError(describe_violation(*reading.first_violation, kConditions[order]));
    }
  }
  check_file_direction(orders);
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    Convention& convention = conventions_[order];
    if (std::ranges::count(orders, order) == 0) {
      convention.is_possible = convention.is_possible && readings_[order].is_possible;
    } else if (const std::optional<Violation>& violation = readings_[order].first_violation) {
      convention = {true, fmt::format("its dates show the form of those in {}: {}", file_names_.back(),
                                      describe_violation(*violation, kConditions[order]))};
    } else {
      convention = {};
      continue;
    }
    // Later files, which may have another convention, are compared with the times that these really are.
    for (std::size_t book = 0; book < latest_rows_.size(); ++book) {
      for (RowTime* const time : {&latest_rows_[book].time, &first_times_[book]}) {
        time->values[order] = time->values[likeliest_order];
      }
    }
  }
}

std::string TimeOrderChecker::describe_subject(std::uint64_t line) const {
  return line == 0 ? "the first time of a book" : fmt::format("line {}: {}", line, column_names_);
}

std::string TimeOrderChecker::describe_location(const Location& location) const {
  return fmt::format(
      "{}{}", location.line == 0 ? "the last time" : fmt::format("in line {}", location.line),
      location.file_index + 1 == file_names_.size() ? "" : fmt::format(" ({})", file_names_[location.file_index]));
}

std::string TimeOrderChecker::describe_violation(const Violation& violation, std::string_view condition) const {
  const bool is_same_file = violation.previous.file_index + 1 == file_names_.size();
  const char* advice = "give the files from the oldest to the newest, without an overlap";
  if (violation.lacks_date) {
    advice =
        "the times have no date, so if the input spans several days, name the column of the date \"date\"; if the "
        "newest row is first, pass --row-order reverse";
  } else if (is_same_file) {
    advice = is_reversed() ? "--row-order reverse needs the newest row first, so sort the rows"
                           : "pass --row-order reverse if the newest row is first, or sort the rows";
  }
  // For files that overlap, --row-order file would apply their common trades twice.
  const bool may_be_in_order = is_same_file || violation.lacks_date || !condition.empty();
  return fmt::format(
      "{} is {} than {} of the same book{}; {}{}", describe_subject(violation.line),
      is_reversed() ? "later" : "earlier", describe_location(violation.previous), condition, advice,
      may_be_in_order ? ", or pass --row-order file if the events really happened in the given order" : "");
}

}  // namespace rankscan::replay
