#include "replay/input/csv/row_time.hpp"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cmath>
#include <limits>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

using Scale = RowTime::Scale;

constexpr std::array<std::string_view, 12> kMonthNames{"JAN", "FEB", "MAR", "APR", "MAY", "JUN",
                                                       "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"};

struct Number {
  std::uint64_t value = 0;
  std::size_t digit_count = 0;
};

double convert_date_to_seconds(std::uint64_t year, std::uint64_t month, std::uint64_t day) {
  year += year < 69 ? 2000 : year < 100 ? 1900 : 0;  // The rule of POSIX strptime.
  if (year <= 9999 && month <= 12 && day <= 31) {
    const std::chrono::year_month_day date(std::chrono::year(static_cast<int>(year)),
                                           std::chrono::month(static_cast<unsigned>(month)),
                                           std::chrono::day(static_cast<unsigned>(day)));
    if (date.ok()) {
      return static_cast<double>(std::chrono::sys_days(date).time_since_epoch().count()) * kSecondsPerDay;
    }
  }
  return std::numeric_limits<double>::quiet_NaN();
}

// Splits a field into the numbers of a date, a month name, a time of day and a zone offset. Other words are ignored.
class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text) : text_(text) {}

  std::optional<RowTime> scan_field() {
    while (!text_.empty()) {
      if (is_letter(text_.front())) {
        scan_word();
      } else if (has_clock_ && (text_.front() == '+' || text_.front() == '-')) {
        scan_zone_offset();
      } else if (!is_digit(text_.front())) {
        has_dots_ = has_dots_ || text_.front() == '.';
        text_.remove_prefix(1);
      } else if (!scan_number()) {
        return std::nullopt;
      }
    }
    return combine_parts();
  }

 private:
  Number take_number() {
    Number number;
    for (; number.digit_count < text_.size() && is_digit(text_[number.digit_count]); ++number.digit_count) {
      number.value = number.value * 10 + (text_[number.digit_count] - '0');
    }
    text_.remove_prefix(number.digit_count);
    return number;
  }

  // Takes `separator` if a digit follows it.
  bool take_separator(char separator) {
    const bool is_present = text_.size() > 1 && text_[0] == separator && is_digit(text_[1]);
    text_.remove_prefix(is_present ? 1 : 0);
    return is_present;
  }

  void scan_word() {
    const std::string_view word(text_.begin(), std::ranges::find_if_not(text_, is_letter));
    text_.remove_prefix(word.size());
    if (equals_ignoring_case(word, "AM") || equals_ignoring_case(word, "PM")) {
      hour_ = hour_ % 12 + (to_upper(word.front()) == 'P' ? 12 : 0);
    }
    for (std::size_t index = 0; word.size() >= 3 && index < kMonthNames.size(); ++index) {
      month_ = equals_ignoring_case(word.substr(0, 3), kMonthNames[index]) ? index + 1 : month_;
    }
  }

  void scan_zone_offset() {
    const double sign = text_.front() == '-' ? -1 : 1;
    text_.remove_prefix(1);
    const Number number = take_number();
    const std::uint64_t minutes = number.digit_count > 2
                                      ? number.value / 100 * 60 + number.value % 100
                                      : number.value * 60 + (take_separator(':') ? take_number().value : 0);
    seconds_ -= sign * static_cast<double>(minutes) * 60;
  }

  void scan_minutes_and_seconds(char separator) {
    seconds_ = static_cast<double>(take_number().value) * 60;
    seconds_ += take_separator(separator) ? static_cast<double>(take_number().value) : 0;
    if (take_separator('.') || take_separator(',') || take_separator(':')) {
      for (double unit = 0.1; !text_.empty() && is_digit(text_.front()); text_.remove_prefix(1)) {
        seconds_ += unit * (text_.front() - '0');
        unit *= 0.1;
      }
    }
  }

  bool scan_number() {
    const auto [value, digit_count] = take_number();
    const bool follows_date = part_count_ == parts_.size() && !has_clock_;
    if (const char separator = follows_date && text_.starts_with('.') ? '.' : ':'; take_separator(separator)) {
      has_clock_ = true;
      hour_ = value;
      scan_minutes_and_seconds(separator);
    } else if (follows_date && digit_count == 6) {  // HHMMSS
      has_clock_ = true;
      hour_ = value / 10'000;
      const std::uint64_t seconds = value / 100 % 100 * 60 + value % 100;
      seconds_ = static_cast<double>(seconds);
    } else if (part_count_ == 0 && digit_count == 8) {  // YYYYMMDD
      parts_ = {value / 10'000, value / 100 % 100, value % 100};
      part_count_ = parts_.size();
    } else if (part_count_ < parts_.size()) {
      parts_[part_count_++] = value;
      take_separator('-');  // It is no zone offset, even after a time of day.
    } else {
      return false;
    }
    return true;
  }

  [[nodiscard]] double get_date_seconds(DateOrder order) const {
    const auto [first, second, third] = parts_;
    const bool is_year_first = first > 31;
    if (month_ != 0) {
      return is_year_first ? convert_date_to_seconds(first, month_, second)
                           : convert_date_to_seconds(second, month_, first);
    }
    if (is_year_first) {
      return convert_date_to_seconds(first, second, third);
    }
    return order == kDayFirst || has_dots_ ? convert_date_to_seconds(third, second, first)
                                           : convert_date_to_seconds(third, first, second);
  }

  [[nodiscard]] std::optional<RowTime> combine_parts() const {
    const double clock_seconds = static_cast<double>(hour_) * 3600 + seconds_;
    if (part_count_ == 0 && has_clock_) {
      return RowTime{{clock_seconds, clock_seconds}, Scale::kTimeOfDay};
    }
    const RowTime time{{get_date_seconds(kDayFirst) + clock_seconds, get_date_seconds(kMonthFirst) + clock_seconds},
                       Scale::kCalendar,
                       !has_clock_};
    const bool is_date = part_count_ + (month_ != 0 ? 1 : 0) == parts_.size() &&
                         !(std::isnan(time.values[kDayFirst]) && std::isnan(time.values[kMonthFirst]));
    return is_date ? std::optional(time) : std::nullopt;
  }

  std::string_view text_;
  std::array<std::uint64_t, 3> parts_{};  // The numbers of the date, as written.
  std::size_t part_count_ = 0;
  std::uint64_t month_ = 0;  // From 1, if it is written as a name.
  bool has_dots_ = false;    // As in 01.02.2024, which has the day first.
  bool has_clock_ = false;
  std::uint64_t hour_ = 0;
  double seconds_ = 0;  // After the hour, less the zone offset.
};

std::optional<RowTime> parse_time_field(std::string_view text) {
  if (std::ranges::none_of(text, is_digit)) {
    return RowTime{};
  }
  if (const std::optional<RowTime> time = TimeScanner(text).scan_field()) {
    return time;
  }
  // A count of seconds or smaller units, or a spreadsheet's day number.
  std::string digits(text);
  std::ranges::replace(digits, ',', '.');
  double number = 0;
  const char* const end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, number).ptr != end) {
    return std::nullopt;
  }
  return RowTime{{number, number}, Scale::kNumber};
}

}  // namespace

std::optional<RowTime> parse_row_time(std::string_view date_text, std::string_view time_text) {
  const std::optional<RowTime> time = parse_time_field(time_text);
  if (!time || time->scale == Scale::kCalendar) {
    return time;
  }
  std::optional<RowTime> date = parse_time_field(date_text);
  if (!date || time->scale == Scale::kNone) {
    return date;
  }
  if (date->scale == Scale::kNone) {
    return time;
  }
  // A number has unknown units, such as HHMMSS or nanoseconds. Its logarithm keeps the order, and stays within the day.
  const double day_fraction =
      time->scale == Scale::kNumber ? std::log2(1 + std::abs(time->values[0])) / 64 : time->values[0] / kSecondsPerDay;
  for (double& value : date->values) {
    value += day_fraction * (date->scale == Scale::kNumber ? 1 : kSecondsPerDay);
  }
  date->is_whole_day = false;
  return date;
}

}  // namespace rankscan::replay
