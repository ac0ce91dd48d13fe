#include "replay/input/csv/time_order.hpp"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "base/assert.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

bool is_earlier(const RowTime& left, const RowTime& right, std::size_t order) {
  return left.is_whole_day ? left.values[order] + kSecondsPerDay <= right.values[order]
                           : left.values[order] < right.values[order];
}

}  // namespace

void TimeOrderChecker::begin_file(std::string file_name, std::string column_names) {
  file_names_.push_back(std::move(file_name));
  column_names_ = std::move(column_names);
  readings_ = {};
}

void TimeOrderChecker::check_row(std::uint32_t book, const RowTime& time, std::uint64_t line) {
  if (time.scale == RowTime::Scale::kNone) {
    return;
  }
  if (book >= latest_rows_.size()) {
    latest_rows_.resize(book + 1);
    first_times_.resize(book + 1);
  }
  LatestRow& previous = latest_rows_[book];
  if (previous.time.scale == RowTime::Scale::kNone) {
    first_times_[book] = time;
  }
  const RowTime& applied_first = is_reversed_ ? time : previous.time;
  const RowTime& applied_second = is_reversed_ ? previous.time : time;
  const Violation* violation = nullptr;
  bool has_ordered_reading = false;
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    Reading& reading = readings_[order];
    reading.is_possible = reading.is_possible && !std::isnan(time.values[order]);
    if (previous.time.scale == time.scale) {
      reading.has_advanced = reading.has_advanced || is_earlier(applied_first, applied_second, order);
      if (!reading.first_violation && is_earlier(applied_second, applied_first, order)) {
        reading.first_violation = {line, previous.location, time.scale == RowTime::Scale::kTimeOfDay};
      }
    }
    if (!reading.first_violation) {
      has_ordered_reading = has_ordered_reading || reading.is_possible;
    } else if (violation == nullptr || reading.is_possible) {
      violation = &*reading.first_violation;
    }
  }
  if (violation != nullptr && !has_ordered_reading) {
    throw_violation(*violation, "");
  }
  previous.time = time;
  previous.location = {file_names_.size() - 1, line};
}

void TimeOrderChecker::check_range(std::uint32_t book, const TimeRange& range) {
  RANKSCAN_ASSERT(!is_reversed_);
  if (range.first.scale == RowTime::Scale::kNone) {
    return;
  }
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    Reading& reading = readings_[order];
    reading.is_possible = reading.is_possible && !std::isnan(range.last.values[order]);
    if (range.first.scale == range.last.scale) {
      reading.is_possible = reading.is_possible && !is_earlier(range.last, range.first, order);
      reading.has_advanced = reading.has_advanced || is_earlier(range.first, range.last, order);
    }
  }
  check_row(book, range.first, 0);
  latest_rows_[book].time = range.last;
}

std::vector<TimeRange> TimeOrderChecker::get_time_ranges() const {
  std::vector<TimeRange> ranges;
  for (std::size_t book = 0; book < first_times_.size(); ++book) {
    const RowTime& latest_time = latest_rows_[book].time;
    ranges.push_back(is_reversed_ ? TimeRange{latest_time, first_times_[book]}
                                  : TimeRange{first_times_[book], latest_time});
  }
  return ranges;
}

void TimeOrderChecker::finish_file() const {
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    const Reading& reading = readings_[order];
    if (reading.is_possible && reading.first_violation && !reading.has_advanced) {
      throw_violation(*reading.first_violation,
                      order == kDayFirst ? " if dates have the day first" : " if dates have the month first");
    }
  }
}

void TimeOrderChecker::throw_violation(const Violation& violation, std::string_view condition) const {
  const bool is_same_file = violation.previous.file_index + 1 == file_names_.size();
  const std::string& previous_file = file_names_[violation.previous.file_index];
  const char* advice = "give the files from the oldest to the newest, without an overlap";
  if (violation.lacks_date) {
    advice =
        "the times have no date, so if the input spans several days, name the column of the date \"date\"; if the "
        "newest row is first, pass --row-order reverse";
  } else if (is_same_file) {
    advice = is_reversed_ ? "--row-order reverse needs the newest row first, so sort the rows"
                          : "pass --row-order reverse if the newest row is first, or sort the rows";
  }
  const std::string subject =
      violation.line == 0 ? "the first time of a book" : fmt::format("line {}: {}", violation.line, column_names_);
  const std::string previous =
      violation.previous.line == 0 ? "the last time" : fmt::format("in line {}", violation.previous.line);
  // For files that overlap, --row-order file would apply their common trades twice.
  const bool may_be_in_order = is_same_file || violation.lacks_date || !condition.empty();
  throw InputError(fmt::format(
      "{} is {} than {}{} of the same book{}; {}{}", subject, is_reversed_ ? "later" : "earlier", previous,
      is_same_file ? "" : fmt::format(" ({})", previous_file), condition, advice,
      may_be_in_order ? ", or pass --row-order file if the events really happened in the given order" : ""));
}

}  // namespace rankscan::replay
