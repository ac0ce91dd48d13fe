#include "replay/schema/time_scanner.hpp"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr auto kMonthNames =
    std::to_array<std::string_view>({"January", "February", "March", "April", "May", "June", "July", "August",
                                     "September", "October", "November", "December"});
constexpr auto kWeekdayNames =
    std::to_array<std::string_view>({"Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"});
constexpr auto kFillerWords = std::to_array<std::string_view>({"T", "at", "of", "st", "nd", "rd", "th"});
constexpr auto kPunctuation = std::to_array<std::string_view>(
    {" ", "-", "/", ".", ",", ";", "_", ":", "(", ")", "[", "]", "'", kNoBreakSpace, "\u202F", "年", "月", "日"});
// Hours east of Greenwich.
constexpr auto kZoneHours = std::to_array<std::pair<std::string_view, int>>(
    {{"Z", 0},    {"UTC", 0},  {"GMT", 0},   {"Etc/UTC", 0}, {"Etc/GMT", 0}, {"WET", 0},  {"WEST", 1}, {"BST", 1},
     {"CET", 1},  {"CEST", 2}, {"MEZ", 1},   {"MESZ", 2},    {"EET", 2},     {"EEST", 3}, {"EST", -5}, {"EDT", -4},
     {"CST", -6}, {"CDT", -5}, {"MST", -7},  {"MDT", -6},    {"PST", -8},    {"PDT", -7}, {"HKT", 8},  {"SGT", 8},
     {"JST", 9},  {"KST", 9},  {"AEST", 10}, {"AEDT", 11},   {"NZST", 12},   {"NZDT", 13}});
constexpr std::uint8_t kYearLastLayouts =
    get_layout_bit(DateLayout::kDayFirst) | get_layout_bit(DateLayout::kMonthFirst);

bool consume_character(std::string_view& text, char character) {
  const bool is_present = text.starts_with(character);
  text.remove_prefix(is_present ? 1 : 0);
  return is_present;
}

// Consumes one of `separators` if a digit follows it.
bool consume_separator(std::string_view& text, std::string_view separators) {
  const bool is_present = text.size() > 1 && is_digit(text[1]) && std::ranges::count(separators, text[0]) > 0;
  text.remove_prefix(is_present ? 1 : 0);
  return is_present;
}

std::size_t count_digits(std::string_view text) { return std::ranges::find_if_not(text, is_digit) - text.begin(); }

// Returns -1 if `text` does not begin with a digit. `max_digit_count` is at most 9.
int consume_integer(std::string_view& text, std::size_t max_digit_count) {
  int value = 0;
  std::size_t count = 0;
  for (; count < std::min(max_digit_count, text.size()) && is_digit(text[count]); ++count) {
    value = value * 10 + (text[count] - '0');
  }
  text.remove_prefix(count);
  return count == 0 ? -1 : value;
}

std::string_view consume_word(std::string_view& text) {
  const std::string_view word(text.begin(), std::ranges::find_if_not(text, is_letter));
  text.remove_prefix(word.size());
  return word;
}

// Returns the number, from 1, of the name that `word` spells or abbreviates, or 0.
int find_name(std::span<const std::string_view> names, std::string_view word) {
  const auto name = std::ranges::find_if(names, [&](std::string_view candidate) {
    return word.size() >= 3 && equals_ignoring_case(candidate.substr(0, word.size()), word);
  });
  return name == names.end() ? 0 : static_cast<int>(name - names.begin()) + 1;
}

// Consumes "PM", "p.m.", "p. m." or "p", and returns whether it is after noon.
std::optional<bool> consume_meridiem(std::string_view& text) {
  for (const std::string_view ending : {"m", ".m.", ". m.", ".m", ""}) {
    const std::size_t size = 1 + ending.size();
    if (text.size() >= size && (to_upper(text[0]) == 'A' || to_upper(text[0]) == 'P') &&
        equals_ignoring_case(text.substr(1, ending.size()), ending) &&
        (text.size() == size || !is_letter(text[size]))) {
      const bool is_afternoon = to_upper(text[0]) == 'P';
      text.remove_prefix(size);
      return is_afternoon;
    }
  }
  return std::nullopt;
}

bool apply_meridiem(Clock& clock, bool is_afternoon) {
  const bool is_valid = clock.nanoseconds < 13 * kHourNs;
  clock.nanoseconds = clock.nanoseconds % (12 * kHourNs) + (is_afternoon ? 12 * kHourNs : 0);
  return is_valid;
}

// Consumes an offset such as "+01:00", or a name such as "CET" or "Europe/Paris". An offset overrides a name.
bool consume_zone(std::string_view& text, Zone& zone) {
  if (const bool is_west = text.starts_with('-'); consume_separator(text, "+-")) {
    const int hours = consume_integer(text, count_digits(text) == 3 ? 1 : 2);
    consume_separator(text, ":");
    const int minutes = std::max(consume_integer(text, 2), 0);
    zone = {.minutes = (hours * 60 + minutes) * (is_west ? -1 : 1)};
    return hours <= 18 && minutes < 60 && count_digits(text) == 0;
  }
  const std::string_view start = text;
  std::string_view name = consume_word(text);
  if (text.starts_with('/')) {  // No part of "Australia/West" or "Etc/GMT+5" is a zone of its own.
    name = start.substr(0, start.find_first_of(" ])"));
    text = start.substr(name.size());
  }
  if (zone.minutes) {
    return !name.empty();
  }
  // "West Asia Time" and "GMT Standard Time", which is London's, only begin like an abbreviation.
  const bool is_first_word =
      text.starts_with(" Standard") || text.starts_with(" Daylight") || (name == "West" && text.starts_with(' '));
  for (const auto& [known_name, hours] : kZoneHours) {
    if (!is_first_word && equals_ignoring_case(name, known_name)) {
      zone = {.minutes = hours * 60};
      return true;
    }
  }
  for (const char character : name) {
    zone.name_hash = static_cast<std::uint16_t>((zone.name_hash * 31 + to_upper(character)) % 0xFFFF + 1);
  }
  return !name.empty();
}

// The second 60 is a leap second.
std::optional<Clock> make_clock(int hour, int minute, std::optional<int> second) {
  if (hour < 0 || minute < 0 || minute >= 60 || second.value_or(0) < 0 || second > 60 ||
      hour > (minute == 0 && second.value_or(0) == 0 ? 24 : 23)) {
    return std::nullopt;
  }
  return Clock{hour * kHourNs + minute * kMinuteNs + second.value_or(0) * kSecondNs, second ? kSecondNs : kMinuteNs};
}

class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text) : text_(text), size_(text.size()) {}

  std::optional<TimeParts> scan_parts() {
    if (text_.starts_with("0D")) text_.remove_prefix(2);  // A time span of kdb+, since midnight.
    while (!text_.empty()) {
      if (!scan_token()) {
        return std::nullopt;
      }
    }
    if (is_afternoon_ && !(parts_.clock && apply_meridiem(*parts_.clock, *is_afternoon_))) {
      return std::nullopt;
    }
    const bool has_date = number_count_ > 0 || month_ != 0;
    return (has_date ? finish_date() : parts_.clock && !has_leading_word_) ? std::optional(parts_) : std::nullopt;
  }

 private:
  [[nodiscard]] bool is_date_complete() const { return number_count_ + (month_ != 0 ? 1 : 0) == parts_.date.size(); }

  bool scan_token() {
    const char first = text_.front();
    if (is_digit(first)) {
      return scan_number();
    }
    if (is_letter(first)) {
      return scan_word();
    }
    // A hyphen within a date is no offset, even after a time of day.
    if (parts_.clock && (first == '+' || (first == '-' && (is_date_complete() || !follows_date_number_))) &&
        count_digits(text_.substr(1)) > 0) {
      return consume_zone(text_, parts_.zone);
    }
    const auto* const mark =
        std::ranges::find_if(kPunctuation, [&](std::string_view next) { return text_.starts_with(next); });
    text_.remove_prefix(mark == kPunctuation.end() ? 0 : mark->size());
    return mark != kPunctuation.end();
  }

  bool scan_word() {
    if (!is_afternoon_ && (parts_.clock || is_date_complete()) && (is_afternoon_ = consume_meridiem(text_))) {
      return true;
    }
    const std::string_view start = text_;
    const std::string_view word = consume_word(text_);
    if (const int month = find_name(kMonthNames, word); month != 0 && month_ == 0 && !is_date_complete()) {
      month_ = month;
      is_month_second_ = number_count_ == 1;
      return true;
    }
    // A timestamp of kdb+ has a D between its date and its time.
    if (word == "D" && is_date_complete() && !parts_.clock && count_digits(text_) > 0) return true;
    const auto is_word = [&](std::string_view filler) { return equals_ignoring_case(filler, word); };
    // Any word before the date is taken as a weekday, in whatever language.
    has_leading_word_ = has_leading_word_ || (start.size() == size_ && !is_word("T"));
    if (start.size() == size_ || find_name(kWeekdayNames, word) != 0 || std::ranges::any_of(kFillerWords, is_word)) {
      return true;
    }
    text_ = start;
    return (parts_.clock || is_date_complete()) && consume_zone(text_, parts_.zone);
  }

  bool scan_number() {
    const std::size_t digit_count = count_digits(text_);
    const char next = digit_count < text_.size() ? text_[digit_count] : '\0';
    follows_date_number_ = false;
    if (!parts_.clock && (is_date_complete() || (next == ':' && digit_count <= 2))) {
      return digit_count <= 2 ? scan_clock(next) : scan_compact_clock();
    }
    if (number_count_ == 0 && month_ == 0 && digit_count >= 8) {
      parts_.date = {consume_integer(text_, 4), consume_integer(text_, 2), consume_integer(text_, 2)};
      number_count_ = parts_.date.size();
      return parts_.date[0] >= 1900;
    }
    if (is_date_complete() || digit_count > 4) {
      return false;
    }
    separator_ = number_count_ == 0 ? next : separator_;
    parts_.date[number_count_++] = consume_integer(text_, 4);
    follows_date_number_ = true;
    return true;
  }

  bool scan_clock(char separator) {
    const int hour = consume_integer(text_, 2);
    if ((separator != ':' && separator != '.') || !consume_character(text_, separator)) {
      return false;
    }
    const std::size_t begin = size_ - text_.size();
    if (Clock clock; hour < 24 && consume_minutes(text_, clock)) {
      parts_.clock = {hour * kHourNs + clock.nanoseconds, clock.precision_ns};
      parts_.minutes_begin = begin;
      parts_.minutes_end = size_ - text_.size();
      return true;
    }
    const int minute = consume_integer(text_, 2);
    const bool has_second = consume_separator(text_, {&separator, 1});
    parts_.clock = make_clock(hour, minute, has_second ? std::optional(consume_integer(text_, 2)) : std::nullopt);
    if (parts_.clock && has_second && consume_separator(text_, ".,:")) {
      consume_fraction(text_, *parts_.clock);
    }
    return parts_.clock.has_value();
  }

  // HHMM, or HHMMSS and any decimals.
  bool scan_compact_clock() {
    const std::size_t digit_count = count_digits(text_);
    const int hour = consume_integer(text_, 2);
    const int minute = consume_integer(text_, 2);
    parts_.clock = make_clock(hour, minute, digit_count >= 6 ? std::optional(consume_integer(text_, 2)) : std::nullopt);
    if (parts_.clock && digit_count >= 6 && (digit_count > 6 || consume_separator(text_, ".,"))) {
      consume_fraction(text_, *parts_.clock);
    }
    return parts_.clock && (digit_count == 4 || digit_count >= 6);
  }

  bool finish_date() {
    const auto [first, second, third] = parts_.date;
    const bool is_year_first = first > 31;
    if (month_ != 0) {
      parts_.date = is_year_first ? DateNumbers{first, month_, second} : DateNumbers{second, month_, first};
    }
    parts_.may_be_year_first = is_month_second_ && !is_year_first && second <= 31;
    parts_.has_fixed_layout = month_ != 0 || is_year_first;
    parts_.date_layouts = parts_.has_fixed_layout ? get_layout_bit(DateLayout::kYearFirst)
                          : separator_ == '.'     ? get_layout_bit(DateLayout::kDayFirst)
                          : third < 100           ? kAllDateLayouts
                                                  : kYearLastLayouts;
    return is_date_complete();
  }

  std::string_view text_;
  std::size_t size_;
  TimeParts parts_;
  std::size_t number_count_ = 0;  // Of the date.
  int month_ = 0;                 // From 1, if it is written as a name.
  char separator_ = '\0';         // After the first number of the date.
  bool is_month_second_ = false;
  bool follows_date_number_ = false;
  bool has_leading_word_ = false;
  std::optional<bool> is_afternoon_;
};

constexpr std::string_view kConversions = "YymbdHIpMSfz";

}  // namespace

std::optional<TimeParts> scan_time(std::string_view text) { return TimeScanner(text).scan_parts(); }

std::optional<Zone> scan_zone(std::string_view text) {
  Zone zone;
  while (!text.empty()) {
    if (std::string_view(" ()[]").find(text.front()) != std::string_view::npos) {
      text.remove_prefix(1);
    } else if (!consume_zone(text, zone)) {
      return std::nullopt;
    }
  }
  return zone;
}

std::optional<TimeParts> scan_formatted_time(std::string_view text, std::string_view format) {
  TimeParts parts;
  std::array<std::optional<int>, kConversions.size()> values;
  const auto get_value = [&](char conversion) -> std::optional<int>& { return values[kConversions.find(conversion)]; };
  Clock fraction{0, 0};
  for (; !format.empty(); format.remove_prefix(1)) {
    int value = 0;
    if (!consume_character(format, '%')) {
      value = consume_character(text, format.front()) ? 0 : -1;
    } else if (format.front() == 'b') {
      value = find_name(kMonthNames, consume_word(text));
      get_value('m') = value;
    } else if (format.front() == 'p') {
      const std::optional<bool> is_afternoon = consume_meridiem(text);
      get_value('p') = value = is_afternoon ? static_cast<int>(*is_afternoon) : -1;
    } else if (format.front() == 'f') {
      consume_fraction(text, fraction);
    } else if (format.front() == 'z') {
      value = consume_zone(text, parts.zone) ? 0 : -1;
    } else {
      const char conversion = format.front() == 'y' ? 'Y' : format.front() == 'I' ? 'H' : format.front();
      get_value(conversion) = value = consume_integer(text, format.front() == 'Y' ? 4 : 2);
    }
    if (value < 0) {
      return std::nullopt;
    }
  }
  if (get_value('Y')) {
    parts.date = {*get_value('Y'), get_value('m').value_or(0), get_value('d').value_or(0)};
    parts.date_layouts = get_layout_bit(DateLayout::kYearFirst);
    parts.has_fixed_layout = true;
  }
  if (get_value('H')) {
    parts.clock = make_clock(*get_value('H'), get_value('M').value_or(0), get_value('S'));
    if (!parts.clock || (get_value('p') && !apply_meridiem(*parts.clock, get_value('p') == 1))) {
      return std::nullopt;
    }
    parts.clock->nanoseconds += fraction.nanoseconds;
    parts.clock->precision_ns = fraction.precision_ns != 0 ? fraction.precision_ns : parts.clock->precision_ns;
  }
  return text.empty() ? std::optional(parts) : std::nullopt;
}

bool is_time_pattern(std::string_view format) {
  std::string conversions;
  for (std::size_t index = format.find('%'); index != std::string_view::npos; index = format.find('%', index + 2)) {
    conversions += index + 1 < format.size() ? format[index + 1] : '%';
  }
  const auto has_any = [&](const char* letters) { return conversions.find_first_of(letters) != std::string::npos; };
  return conversions.find_first_not_of(kConversions) == std::string::npos && has_any("YyHI") &&
         has_any("Yy") == has_any("mb") && has_any("Yy") == has_any("d") && has_any("I") == has_any("p") &&
         has_any("HI") == has_any("M");
}

}  // namespace rankscan::replay
