#include "replay/input/csv/row_time.hpp"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cmath>
#include <limits>
#include <string>
#include <utility>

#include "replay/input/csv/column_names.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

using Scale = RowTime::Scale;
using Zone = RowTime::Zone;

constexpr std::array<std::string_view, 12> kMonthNames{"JAN", "FEB", "MAR", "APR", "MAY", "JUN",
                                                       "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"};

constexpr WordList kFillerWords{
    "T AT OF ST ND RD TH MON MONDAY TUE TUES TUESDAY WED WEDNESDAY THU THUR THURS THURSDAY FRI "
    "FRIDAY SAT SATURDAY SUN SUNDAY"};
// Hours east of Greenwich. Any other zone can be compared only with itself.
constexpr auto kZones = std::to_array<std::pair<std::string_view, int>>(
    {{"Z", 0},    {"UTC", 0},  {"GMT", 0},  {"WET", 0},   {"WEST", 1},  {"BST", 1},   {"CET", 1},
     {"CEST", 2}, {"MEZ", 1},  {"MESZ", 2}, {"EET", 2},   {"EEST", 3},  {"EST", -5},  {"EDT", -4},
     {"CST", -6}, {"CDT", -5}, {"MST", -7}, {"MDT", -6},  {"PST", -8},  {"PDT", -7},  {"HKT", 8},
     {"SGT", 8},  {"JST", 9},  {"KST", 9},  {"AEST", 10}, {"AEDT", 11}, {"NZST", 12}, {"NZDT", 13}});
constexpr std::size_t kNanosecondDigitCount = 9;
constexpr double kNoDate = std::numeric_limits<double>::quiet_NaN();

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
  return kNoDate;
}

RowTime make_time(double value, Scale scale) { return {{value, value, value}, scale}; }

// `digits` are the decimals of a second.
std::int32_t parse_nanosecond(std::string_view digits) {
  std::int32_t nanosecond = 0;
  for (std::size_t index = 0; index < kNanosecondDigitCount; ++index) {
    nanosecond = nanosecond * 10 + (index < digits.size() ? digits[index] - '0' : 0);
  }
  return nanosecond;
}

// Whether `number` has 9 decimals, or has the length of a count of nanoseconds since midnight or 1970.
bool ends_with_nanoseconds(std::string_view number) {
  const std::size_t digit_count = number.size() - (number.find_last_not_of("0123456789") + 1);
  return digit_count == number.size()
             ? digit_count == 14 || digit_count >= 18
             : digit_count == kNanosecondDigitCount && number[number.size() - digit_count - 1] == '.';
}

bool is_year(std::uint64_t value) { return value >= 1900 && value < 2100; }

bool is_word_character(char character) {
  return is_letter(character) || static_cast<unsigned char>(character) > '\x7F';
}

// Splits a field into the numbers of a date, a month name, a time of day, a zone and other words.
class TimeScanner {
 public:
  // If `is_date`, a number such as 310127 is a date.
  TimeScanner(std::string_view text, bool is_date) : text_(text), is_date_(is_date) {}

  std::optional<RowTime> scan_field() {
    while (!text_.empty()) {
      if (is_word_character(text_.front())) {
        scan_word();
      } else if (has_clock_ && (text_.front() == '+' || text_.front() == '-')) {
        scan_zone_offset();
      } else if (!is_digit(text_.front())) {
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
    std::string word(text_.begin(),
                     is_letter(text_.front()) ? std::ranges::find_if_not(text_, is_letter) : text_.begin() + 1);
    // No part of a zone such as "Indian/Mayotte", "Australia/West" or "Etc/GMT+5" is a month, a zone or an offset.
    const std::string_view rest = text_.substr(word.size());
    const bool is_zone_id = has_clock_ && rest.size() > 1 && rest[0] == '/' && is_letter(rest[1]);
    if (is_zone_id) {
      word = text_.substr(0, text_.find(' '));
    }
    text_.remove_prefix(word.size());
    std::ranges::transform(word, word.begin(), to_upper);
    if (word == "ETC/UTC" || word == "ETC/GMT") {
      word = "UTC";
    }
    if (word == "T") {
      return;
    }
    if (word == "AM" || word == "PM" || ((word == "A" || word == "P") && take_rest_of_meridiem())) {
      is_afternoon_ = word.front() == 'P';
    } else if (const auto* const zone = std::ranges::find(kZones, word, &std::pair<std::string_view, int>::first);
               zone != kZones.end()) {
      zone_hours_ = zone->second;
    } else if (const auto* const month = std::ranges::find(kMonthNames, word.substr(0, 3));
               month != kMonthNames.end() && !is_zone_id) {
      month_ = month - kMonthNames.begin() + 1;
    } else if (!kFillerWords.contains_word(word)) {
      for (const char character : word) {
        word_hash_ = static_cast<std::uint16_t>(word_hash_ * 31 + static_cast<unsigned char>(character));
      }
    }
  }

  // After the first letter of "p.m.", "p. m." or "3:30p".
  bool take_rest_of_meridiem() {
    const std::size_t index = text_.find_first_not_of(". ");
    const bool has_second_letter = index != std::string_view::npos && to_upper(text_[index]) == 'M';
    text_.remove_prefix(has_second_letter ? index + 1 : 0);
    return has_second_letter || has_clock_;
  }

  void scan_zone_offset() {
    const double sign = text_.front() == '-' ? -1 : 1;
    text_.remove_prefix(1);
    const Number number = take_number();
    const std::uint64_t minutes = number.digit_count > 2
                                      ? number.value / 100 * 60 + number.value % 100
                                      : number.value * 60 + (take_separator(':') ? take_number().value : 0);
    offset_seconds_ = sign * static_cast<double>(minutes) * 60;
  }

  void scan_minutes_and_seconds(char separator) {
    seconds_ = static_cast<double>(take_number().value) * 60;
    has_seconds_ = take_separator(separator);
    seconds_ += has_seconds_ ? static_cast<double>(take_number().value) : 0;
    if (take_separator('.') || take_separator(',') || take_separator(':')) {
      nanosecond_ = parse_nanosecond({text_.begin(), std::ranges::find_if_not(text_, is_digit)});
      for (double unit = 0.1; !text_.empty() && is_digit(text_.front()); text_.remove_prefix(1)) {
        seconds_ += unit * (text_.front() - '0');
        unit *= 0.1;
      }
    }
  }

  bool split_compact_date(std::uint64_t value, std::size_t digit_count) {
    if (digit_count == 14) {  // YYYYMMDDHHMMSS
      set_compact_clock(value % 1'000'000);
      value /= 1'000'000;
      digit_count = 8;
    }
    part_count_ = parts_.size();
    parts_ = {value / 10'000, value / 100 % 100, value % 100};
    if (digit_count == 8 && is_year(parts_[0]) && parts_[1] <= 12) {
      return true;
    }
    if (digit_count == 6) {
      return is_date_;
    }
    // A spreadsheet removes the leading zero of DDMMYYYY.
    parts_ = {value / 1'000'000, value / 10'000 % 100, value % 10'000};
    return is_date_ && digit_count <= 8 && is_year(parts_[2]);
  }

  void set_compact_clock(std::uint64_t value) {  // HHMMSS
    has_clock_ = true;
    has_seconds_ = true;
    hour_ = value / 10'000;
    const std::uint64_t seconds = value / 100 % 100 * 60 + value % 100;
    seconds_ = static_cast<double>(seconds);
  }

  bool scan_number() {
    const auto [value, digit_count] = take_number();
    const bool follows_date = part_count_ == parts_.size() && !has_clock_;
    if (const char separator = follows_date && text_.starts_with('.') ? '.' : ':'; take_separator(separator)) {
      has_clock_ = true;
      hour_ = value;
      scan_minutes_and_seconds(separator);
    } else if (follows_date && digit_count == 6) {
      set_compact_clock(value);
    } else if (part_count_ == 0 && digit_count >= 6) {
      return split_compact_date(value, digit_count);
    } else if (part_count_ < parts_.size()) {
      word_hash_ = part_count_ == 0 && !has_clock_ ? 0 : word_hash_;  // A word before the date is a weekday.
      parts_[part_count_++] = value;
      has_dots_ = has_dots_ || text_.starts_with('.');
      take_separator('-');  // It is no zone offset, even after a time of day.
    } else {
      return false;
    }
    return true;
  }

  [[nodiscard]] double get_date_seconds(DateOrder order) const {
    const auto [first, second, third] = parts_;
    if (first > 31 || order == kYearFirst) {
      return month_ != 0 ? convert_date_to_seconds(first, month_, second)
                         : convert_date_to_seconds(first, second, third);
    }
    if (month_ != 0) {
      return convert_date_to_seconds(second, month_, first);
    }
    return order == kDayFirst || has_dots_ ? convert_date_to_seconds(third, second, first)
                                           : convert_date_to_seconds(third, first, second);
  }

  // A spreadsheet exports a time of day with a date such as 1899-12-30, and a database with 1970-01-01.
  [[nodiscard]] bool is_base_date() const {
    return std::ranges::any_of(parts_, [](std::uint64_t part) { return part >= 1899 && part <= 1904; }) ||
           get_date_seconds(kDayFirst) == 0;
  }

  [[nodiscard]] std::optional<RowTime> combine_parts() const {
    const std::uint64_t hour = is_afternoon_ ? hour_ % 12 + (*is_afternoon_ ? 12 : 0) : hour_;
    const double zone_seconds = has_clock_ ? offset_seconds_.value_or(zone_hours_.value_or(0) * 3600) : 0;
    const double clock_seconds = has_clock_ ? static_cast<double>(hour) * 3600 + seconds_ - zone_seconds : 0;
    RowTime time = make_time(clock_seconds, Scale::kTimeOfDay);
    time.zone_minutes = static_cast<std::int16_t>(std::clamp(zone_seconds, -kSecondsPerDay, kSecondsPerDay) / 60);
    if (has_clock_ && (offset_seconds_ || zone_hours_)) {
      time.zone = offset_seconds_ ? Zone::kOffset : Zone::kName;
    }
    time.has_seconds = has_seconds_;
    time.nanosecond = nanosecond_;
    time.word_hash = has_clock_ && !offset_seconds_ ? word_hash_ : 0;
    if (has_clock_ && (part_count_ == 0 || (!is_date_ && is_base_date()))) {
      return time;
    }
    for (const DateOrder order : {kDayFirst, kMonthFirst, kYearFirst}) {
      time.values[order] += get_date_seconds(order);
    }
    time.scale = Scale::kCalendar;
    time.is_whole_day = !has_clock_;
    const bool is_date = part_count_ + (month_ != 0 ? 1 : 0) == parts_.size() &&
                         std::ranges::any_of(time.values, [](double value) { return !std::isnan(value); });
    return is_date ? std::optional(time) : std::nullopt;
  }

  std::string_view text_;
  bool is_date_;
  std::array<std::uint64_t, 3> parts_{};  // The numbers of the date, as written.
  std::size_t part_count_ = 0;
  std::uint64_t month_ = 0;  // From 1, if it is written as a name.
  bool has_dots_ = false;    // As in 01.02.2024, which has the day first.
  bool has_clock_ = false;
  bool has_seconds_ = false;
  std::uint64_t hour_ = 0;
  double seconds_ = 0;  // After the hour.
  std::int32_t nanosecond_ = 0;
  std::optional<bool> is_afternoon_;
  std::optional<double> offset_seconds_;  // It takes precedence over the name of a zone.
  std::optional<int> zone_hours_;
  std::uint16_t word_hash_ = 0;
};

std::optional<RowTime> parse_time_field(std::string_view text, bool is_date) {
  if (std::ranges::none_of(text, is_digit)) {
    return RowTime{};
  }
  if (const std::optional<RowTime> time = TimeScanner(text, is_date).scan_field()) {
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
  RowTime time = make_time(number, Scale::kNumber);
  if (ends_with_nanoseconds(digits)) {
    time.nanosecond = parse_nanosecond(text.substr(text.size() - kNanosecondDigitCount));
  }
  return time;
}

// The units in a second, if `time` is a Unix timestamp of 1989 to 2100, and otherwise 0.
double find_unix_unit(const RowTime& time) {
  for (const double unit : {1.0, 1e3, 1e6, 1e9}) {
    if (time.scale == Scale::kNumber && time.values[0] >= 6e8 * unit && time.values[0] < 4.1e9 * unit) {
      return unit;
    }
  }
  return 0;
}

// A spreadsheet's day number of 1954 to 2119.
bool is_day_number(const RowTime& time) {
  return time.scale == Scale::kNumber && time.values[0] >= 20'000 && time.values[0] < 80'000;
}

std::optional<RowTime> convert_to_calendar(const RowTime& time) {
  constexpr double kDayNumberOf1970 = 25'569;
  const double number = time.values[0];
  if (const double unit = find_unix_unit(time); unit != 0) {
    RowTime utc_time = make_time(number / unit, Scale::kCalendar);
    utc_time.zone = Zone::kOffset;
    return utc_time;
  }
  if (is_day_number(time)) {
    RowTime date = make_time((number - kDayNumberOf1970) * kSecondsPerDay, Scale::kCalendar);
    date.is_whole_day = number == std::floor(number) && time.zone_minutes == 0;
    date.zone = time.zone;
    date.zone_minutes = time.zone_minutes;
    return date;
  }
  return time.scale == Scale::kCalendar ? std::optional(time) : std::nullopt;
}

// Under `order` or, if that gives no date, under the first reading that does.
double get_value(const RowTime& time, std::size_t order) {
  const auto* const valid = std::ranges::find_if(time.values, [](double value) { return !std::isnan(value); });
  return std::isnan(time.values[order]) && valid != time.values.end() ? *valid : time.values[order];
}

// A date is that of the local day of `other`, and a file of version 3 has the local time of a named zone.
bool is_local_time_of(const RowTime& time, const RowTime& other) {
  return time.is_whole_day ||
         (is_day_number(time) && time.zone_minutes == 0 && time.values[0] == std::floor(time.values[0])) ||
         (time.zone == Zone::kUnrecorded && time.scale != Scale::kNumber && other.zone == Zone::kName);
}

double get_aligned_distance(const RowTime& left, const RowTime& right) {
  double distance = std::numeric_limits<double>::infinity();
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    distance = std::fmin(distance, std::abs(get_value(left, order) - get_value(right, order)));
  }
  return distance == 0 ? std::abs(get_rounded_interval(left, right)) * 1e-9 : distance;
}

}  // namespace

// A longer interval would have changed the values, so one of the times has other units.
std::int32_t get_rounded_interval(const RowTime& left, const RowTime& right) {
  constexpr double kMaxRoundedNanoseconds = 50'000;
  if (left.nanosecond == right.nanosecond || left.nanosecond < 0 || right.nanosecond < 0) {
    return 0;
  }
  const double interval = std::remainder(right.nanosecond - left.nanosecond, 1e9);
  return std::abs(interval) < kMaxRoundedNanoseconds ? static_cast<std::int32_t>(interval) : 0;
}

RowTime convert_to_local_time(RowTime time) {
  for (double& value : time.values) {
    value += time.zone_minutes * 60 / (time.scale == Scale::kNumber ? kSecondsPerDay : 1);
  }
  time.zone_minutes = 0;
  return time;
}

std::optional<RowTime> parse_row_time(std::string_view date_text, std::string_view time_text) {
  const std::optional<RowTime> time = parse_time_field(time_text, false);
  if (!time || time->scale == Scale::kCalendar) {
    return time;
  }
  std::optional<RowTime> date = parse_time_field(date_text, true);
  if (!date || time->scale == Scale::kNone) {
    return date;
  }
  // A count of units since midnight may be as large as a Unix timestamp, but is not near the date.
  if (date->scale == Scale::kNone || (has_own_date(*time) && get_least_distance(*time, *date) < 366 * kSecondsPerDay)) {
    return time;
  }
  // A number has unknown units, such as HHMMSS or nanoseconds. Its logarithm keeps the order, and stays within the day.
  const double day_fraction =
      time->scale == Scale::kNumber ? std::log2(1 + std::abs(time->values[0])) / 64 : time->values[0] / kSecondsPerDay;
  for (double& value : date->values) {
    value += day_fraction * (date->scale == Scale::kNumber ? 1 : kSecondsPerDay);
  }
  date->is_whole_day = false;
  date->word_hash = time->word_hash;
  date->zone = time->zone;
  date->zone_minutes = time->zone_minutes;
  date->has_seconds = time->has_seconds;
  date->nanosecond = time->nanosecond;
  return date;
}

bool has_own_date(const RowTime& time) { return time.scale == Scale::kCalendar || find_unix_unit(time) != 0; }

bool convert_to_same_scale(RowTime& left, RowTime& right) {
  if (right.zone_minutes != 0 && is_local_time_of(left, right)) {
    right = convert_to_local_time(right);
  } else if (left.zone_minutes != 0 && is_local_time_of(right, left)) {
    left = convert_to_local_time(left);
  }
  if (left.scale == right.scale && (left.scale != Scale::kNumber || find_unix_unit(left) == find_unix_unit(right))) {
    return true;
  }
  const std::optional<RowTime> left_date = convert_to_calendar(left);
  const std::optional<RowTime> right_date = convert_to_calendar(right);
  if (left_date && right_date) {
    left = *left_date;
    right = *right_date;
  }
  return left.scale == right.scale;
}

double get_least_distance(RowTime left, RowTime right) {
  if (!convert_to_same_scale(left, right)) {
    return std::numeric_limits<double>::infinity();
  }
  const double distance = get_aligned_distance(left, right);
  return (left.zone == Zone::kAbsent) == (right.zone == Zone::kAbsent)
             ? distance
             : std::fmin(distance, get_aligned_distance(convert_to_local_time(left), convert_to_local_time(right)));
}

bool is_same_time(const RowTime& left, const RowTime& right) {
  constexpr double kRoundingSeconds = 3e-7;  // Of a double that holds a Unix time.
  return get_least_distance(left, right) <= (left.scale == right.scale ? 0 : kRoundingSeconds);
}

bool may_be_same_time(const RowTime& left, const RowTime& right) {
  const double distance = get_least_distance(left, right);
  const auto is_truncation_of = [&](const RowTime& time, const RowTime& other) {
    if (time.is_whole_day) {
      return !other.is_whole_day && distance < kSecondsPerDay &&
             std::abs(distance - split_time(convert_to_local_time(other)).rest) < 1;
    }
    const double seconds = split_time(time).rest;
    const bool may_lack_seconds = time.scale != Scale::kNumber && std::fmod(seconds, 60) == 0;
    const double unit = may_lack_seconds ? 60 : seconds == std::floor(seconds) ? 1 : 0.001;
    return (time.scale != Scale::kNumber || has_own_date(time)) && distance < unit;
  };
  return std::isinf(distance) || is_same_time(left, right) || is_truncation_of(left, right) ||
         is_truncation_of(right, left);
}

SplitTime split_time(const RowTime& time) {
  const std::optional<RowTime> date = convert_to_calendar(time);
  if (!date) {
    return {0, time.values[0]};
  }
  const double value = get_value(*date, kMonthFirst);
  const double day = std::floor(value / kSecondsPerDay);
  const double local_day = std::floor(get_value(convert_to_local_time(*date), kMonthFirst) / kSecondsPerDay);
  return {static_cast<std::int64_t>(local_day), std::round((value - day * kSecondsPerDay) * 1000) / 1000};
}

}  // namespace rankscan::replay
