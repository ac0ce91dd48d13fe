#include "replay/input/csv/time_order.hpp"

#include <fmt/format.h>

#include <cmath>
#include <utility>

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
  }
  const LatestRow previous = std::exchange(latest_rows_[book], {time, {file_names_.size() - 1, line}});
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
        reading.first_violation = {line, previous.location};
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
  const char* advice = "give the files from the oldest to the newest";
  if (is_same_file) {
    advice = is_reversed_ ? "--row-order reverse needs the newest row first, so sort the rows"
                          : "pass --row-order reverse if the newest row is first, or sort the rows";
  }
  throw InputError(fmt::format(
      "line {}: {} is {} than in line {}{} of the same book{}; {}, or pass --row-order file if the events really "
      "happened in the given order",
      violation.line, column_names_, is_reversed_ ? "later" : "earlier", violation.previous.line,
      is_same_file ? "" : fmt::format(" ({})", file_names_[violation.previous.file_index]), condition, advice));
}

}  // namespace rankscan::replay
