#include "replay/schema/time_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <utility>

#include "replay/input/text.hpp"
#include "replay/schema/time_scanner.hpp"

namespace rankscan::replay {
namespace {

constexpr auto kUnits = std::to_array<std::pair<std::string_view, std::int64_t>>(
    {{"seconds", kSecondNs}, {"milliseconds", 1'000'000}, {"microseconds", 1'000}, {"nanoseconds", 1}});
constexpr std::int64_t kMaxTimeNs = 84'000 * kDayNs;  // In 2199, so that no sum of a time and an offset overflows.

std::int64_t find_unit_ns(std::string_view format) {
  const auto* const unit = std::ranges::find(kUnits, format, &std::pair<std::string_view, std::int64_t>::first);
  return unit == kUnits.end() ? 0 : unit->second;
}

// A number without a sign.
struct Count {
  std::int64_t integer = 0;
  std::string_view decimals;
};

std::optional<Count> parse_count(std::string_view text) {
  Count count;
  std::size_t index = 0;
  for (; index < text.size() && is_digit(text[index]); ++index) {
    if (__builtin_mul_overflow(count.integer, 10, &count.integer) ||
        __builtin_add_overflow(count.integer, text[index] - '0', &count.integer)) {
      return std::nullopt;
    }
  }
  count.decimals = text.substr(std::min(index + 1, text.size()));
  const bool is_valid = index == text.size() ||
                        ((text[index] == '.' || text[index] == ',') && std::ranges::all_of(count.decimals, is_digit));
  return index > 0 && is_valid ? std::optional(count) : std::nullopt;
}

// The product of `count` and `unit_ns` fits.
Clock scale_count(const Count& count, std::int64_t unit_ns) {
  Clock clock{count.integer * unit_ns, unit_ns};
  for (std::size_t index = 0; index < count.decimals.size() && clock.precision_ns % 10 == 0; ++index) {
    clock.precision_ns /= 10;
    clock.nanoseconds += (count.decimals[index] - '0') * clock.precision_ns;
  }
  return clock;
}

EventTime make_time(const Clock& clock, TimeBase base) { return {clock.nanoseconds, clock.precision_ns, base}; }

// A Unix timestamp from 1989 to 2099, whose size shows its unit. Its last 8 digits decide neither.
std::optional<EventTime> convert_unix_count(const Count& count) {
  for (const auto& [name, unit_ns] : kUnits) {
    const std::int64_t rate = kSecondNs / unit_ns;
    if (count.integer >= 600'000'000 * rate && count.integer < 4'100'000'000 * rate) {
      return make_time(scale_count(count, unit_ns), TimeBase::kUtc);
    }
  }
  return std::nullopt;
}

// A spreadsheet's day number from 1954 to 2119, or its fraction of a day. Either is exact to a millisecond.
std::optional<EventTime> convert_day_count(const Count& count) {
  constexpr std::int64_t kDayNumberOf1970 = 25'569;
  constexpr std::int64_t kMillisecondNs = 1'000'000;
  const bool is_fraction = count.integer == 0 && !count.decimals.empty();
  if (!is_fraction && (count.integer < 20'000 || count.integer >= 80'000)) {
    return std::nullopt;
  }
  const std::int64_t rounded_ns =
      (scale_count({0, count.decimals}, kDayNs).nanoseconds + kMillisecondNs / 2) / kMillisecondNs * kMillisecondNs;
  if (is_fraction) {
    return EventTime{rounded_ns, kMillisecondNs, TimeBase::kTimeOfDay};
  }
  return EventTime{(count.integer - kDayNumberOf1970) * kDayNs + rounded_ns, rounded_ns == 0 ? kDayNs : kMillisecondNs,
                   TimeBase::kLocal};
}

// A field whose zone has not been applied.
struct ParsedField {
  EventTime time;
  Zone zone{};
  std::size_t minutes_begin = 0;
  std::size_t minutes_end = 0;
  bool is_unix_count = false;  // Within the limits of convert_unix_count().
};

enum class FieldKind : std::uint8_t { kDate, kTime, kTimeBesideDate };

// Spreadsheets, databases and data frames export a time of day with one of these dates. Beside a date column it may be
// shifted by a zone.
bool is_placeholder_day(std::int64_t day, FieldKind kind) {
  constexpr auto kPlaceholders =
      std::to_array<DateNumbers>({{1899, 12, 30}, {1899, 12, 31}, {1900, 1, 1}, {1904, 1, 1}, {1970, 1, 1}});
  return day <= 0 && (kind == FieldKind::kTimeBesideDate ||
                      std::ranges::count(kPlaceholders, get_date_numbers(day, DateLayout::kYearFirst)) > 0);
}

std::optional<ParsedField> convert_parts(std::optional<TimeParts> parts, FieldKind kind, std::uint8_t file_layouts) {
  if (!parts) {
    return std::nullopt;
  }
  if (parts->may_be_year_first && file_layouts == get_layout_bit(DateLayout::kYearFirst)) {
    std::swap(parts->date.front(), parts->date.back());
  }
  EventTime time = make_time(parts->clock.value_or(Clock{0, kDayNs}), TimeBase::kTimeOfDay);
  if (parts->date_layouts != 0) {
    const unsigned layouts = parts->has_fixed_layout             ? parts->date_layouts
                             : std::has_single_bit(file_layouts) ? file_layouts
                                                                 : file_layouts & parts->date_layouts;
    std::optional<std::int64_t> first_day;
    bool has_other_day = false;
    for (const DateLayout layout : kDateLayouts) {
      if (const auto day = (layouts & get_layout_bit(layout)) != 0 ? count_days(parts->date, layout) : std::nullopt) {
        time.date_layouts |= get_layout_bit(layout);
        first_day = first_day.value_or(*day);
        has_other_day = has_other_day || day != first_day;
      }
    }
    if (!first_day) {
      return std::nullopt;
    }
    if (parts->has_fixed_layout || (time.is_ambiguous() && !has_other_day)) {
      time.date_layouts = 0;
    }
    if (!parts->clock || !is_placeholder_day(*first_day, kind)) {
      time.nanoseconds += *first_day * kDayNs;
      time.base = TimeBase::kLocal;
    } else {
      time.date_layouts = 0;
    }
  }
  return ParsedField{time, parts->zone, parts->minutes_begin, parts->minutes_end};
}

// Digits without separators: a date as YYYYMMDD, YYMMDD or DDMMYYYY, or a time of day as HHMMSS.
std::optional<TimeParts> scan_compact_field(std::string_view text, const Count& count, FieldKind kind) {
  const std::size_t digit_count = std::min(text.find_first_of(".,"), text.size());
  if (kind == FieldKind::kTimeBesideDate && (digit_count == 6 || (digit_count == 5 && count.integer >= 90'000))) {
    return scan_formatted_time(fmt::format("{:06}.{}", count.integer, count.decimals), "%H%M%S.%f");
  }
  const auto value = static_cast<int>(count.integer % 100'000'000);
  if (kind == FieldKind::kDate && digit_count == 6) {
    return TimeParts{{value / 10'000, value / 100 % 100, value % 100}, kAllDateLayouts};
  }
  const bool is_year_first = value / 1'000'000 >= 19 && value / 100 % 100 <= 12;
  if (kind == FieldKind::kDate && (digit_count == 7 || (digit_count == 8 && !is_year_first))) {
    return TimeParts{{value / 1'000'000, value / 10'000 % 100, value % 10'000}, kAllDateLayouts};
  }
  return digit_count >= 8 && (kind != FieldKind::kTimeBesideDate || digit_count >= 12) ? scan_time(text) : std::nullopt;
}

std::optional<ParsedField> parse_field(std::string_view text, std::string_view format, FieldKind kind,
                                       std::uint8_t layouts) {
  const std::optional<Count> count = parse_count(text);
  if (const std::int64_t unit_ns = format.empty() ? 0 : find_unit_ns(format); unit_ns != 0) {
    if (!count || count->integer >= kMaxTimeNs / unit_ns) {
      return std::nullopt;
    }
    const Clock clock = scale_count(*count, unit_ns);
    const EventTime time = make_time(clock, clock.nanoseconds < 2 * kDayNs ? TimeBase::kTimeOfDay : TimeBase::kUtc);
    return ParsedField{.time = time, .is_unix_count = convert_unix_count(*count) == time};
  }
  if (!format.empty() || !count) {
    return convert_parts(format.empty() ? scan_time(text) : scan_formatted_time(text, format), kind, layouts);
  }
  if (const std::optional<EventTime> time = convert_unix_count(*count)) {
    return ParsedField{.time = *time, .is_unix_count = true};
  }
  if (const std::optional<ParsedField> field = convert_parts(scan_compact_field(text, *count, kind), kind, layouts)) {
    return field;
  }
  const std::optional<EventTime> time = convert_day_count(*count);
  if (time && (kind != FieldKind::kTimeBesideDate || time->base == TimeBase::kTimeOfDay)) {
    return ParsedField{*time};
  }
  return kind == FieldKind::kTime && count->decimals.empty()
             ? std::optional(ParsedField{{count->integer, 1, TimeBase::kNumber}})
             : std::nullopt;
}

// Adds the day of `date` to `field`, unless that has its own. Returns false if the two do not fit.
bool add_date(ParsedField& field, const ParsedField& date) {
  // A count since midnight may be as large as a Unix timestamp, but is then not near the date.
  constexpr std::int64_t kMaxDayDistance = 366;
  if (date.time.base == TimeBase::kTimeOfDay) {
    return false;
  }
  if (field.time.base != TimeBase::kTimeOfDay) {
    return std::abs(get_local_day(field.time) - get_local_day(date.time)) <= kMaxDayDistance ||
           field.time.base != TimeBase::kUtc;
  }
  field.time.nanoseconds += get_local_day(date.time) * kDayNs;
  field.time.base = TimeBase::kLocal;
  field.time.date_layouts = date.time.date_layouts;
  return true;
}

void apply_zone(EventTime& time, const Zone& zone) {
  if (time.is_date() || (time.base != TimeBase::kLocal && time.base != TimeBase::kTimeOfDay)) {
    return;
  }
  time.zone_hash = zone.name_hash;
  if (zone.minutes) {
    time.zone_minutes = static_cast<std::int16_t>(*zone.minutes);
    time.nanoseconds -= *zone.minutes * kMinuteNs;
    time.base = time.base == TimeBase::kLocal ? TimeBase::kUtc : time.base;
  }
}

std::string format_date(const EventTime& time) {
  if (!time.is_ambiguous()) {
    return fmt::format("{:02}", fmt::join(get_date_numbers(get_local_day(time), DateLayout::kYearFirst), "-"));
  }
  const DateNumbers numbers = get_written_numbers(time);
  return fmt::format("{:02}", fmt::join(numbers, numbers[2] < 100 ? "-" : "/"));
}

}  // namespace

std::optional<EventTime> parse_time(std::string_view text) {
  return text.empty() ? std::nullopt : TimeParser({}).parse_fields({.time = text});
}

std::string format_time(const EventTime& time) {
  if (time.base == TimeBase::kNone || time.base == TimeBase::kNumber) {
    return time.has_value() ? std::to_string(time.nanoseconds) : "";
  }
  if (time.is_date()) {
    return format_date(time);
  }
  std::string text = time.base == TimeBase::kTimeOfDay ? "" : format_date(time) + 'T';
  const std::int64_t clock_ns = get_local_ns(time) - get_local_day(time) * kDayNs;
  text += fmt::format("{:02}:{:02}", clock_ns / kHourNs, clock_ns / kMinuteNs % 60);
  if (time.precision_ns < kMinuteNs) {
    text += fmt::format(":{:02}{}", clock_ns / kSecondNs % 60, time.precision_ns < kSecondNs ? "." : "");
  }
  for (std::int64_t unit_ns = kSecondNs / 10; unit_ns >= std::max<std::int64_t>(time.precision_ns, 1); unit_ns /= 10) {
    text += static_cast<char>('0' + clock_ns / unit_ns % 10);
  }
  if (const int minutes = std::abs(time.zone_minutes); minutes != 0) {
    return text + fmt::format("{}{:02}:{:02}", time.zone_minutes < 0 ? '-' : '+', minutes / 60, minutes % 60);
  }
  return time.base == TimeBase::kUtc ? text + 'Z' : text;
}

bool is_instant_after_midnight(std::string_view text) {
  const std::size_t clock_offset = text.find('T');
  return text.ends_with('Z') && clock_offset != std::string_view::npos &&
         text.find_first_not_of("0:.", clock_offset + 1) != text.size() - 1;
}

CountReading classify_count(std::string_view text) {
  constexpr int kFirstYear = 1989;  // As for a Unix timestamp.
  const std::optional<Count> count = parse_count(text);
  if (!count || !convert_unix_count(*count)) return CountReading::kOther;
  const std::optional<TimeParts> parts = scan_time(text);
  return parts && parts->date.front() >= kFirstYear && count_days(parts->date, DateLayout::kYearFirst)
             ? CountReading::kBoth
             : CountReading::kUnix;
}

bool is_time_format(std::string_view format) { return find_unit_ns(format) != 0 || is_time_pattern(format); }

[[gnu::flatten]] bool TimeParser::parse_like_previous(const TimeFields& fields, EventTime& time) const noexcept {
  std::string_view text = is_time_empty_ ? fields.date : fields.time;
  if (!cache_.is_valid || !is_same_text(is_time_empty_ ? fields.time : fields.date, cache_.other_text) ||
      !is_same_text(fields.zone, cache_.zone) || !is_same_text(text.substr(0, cache_.prefix.size()), cache_.prefix)) {
    return false;
  }
  text.remove_prefix(cache_.prefix.size());
  Clock clock{0, cache_.time.precision_ns};
  if ((cache_.has_minutes && !consume_minutes(text, clock)) || !is_same_text(text, cache_.suffix)) {
    return false;
  }
  time = cache_.time;
  time.nanoseconds += clock.nanoseconds;
  time.precision_ns = clock.precision_ns;
  return true;
}

VariableDigits TimeParser::find_variable_digits(std::string_view text) const noexcept {
  constexpr std::size_t kMinutesBytes = 5;
  constexpr std::size_t kMaxDecimalCount = 9;
  if (cache_.is_unix_integer) return {.ticks_offset = text.size() - kWordBytes, .tick_digit_count = kWordBytes};
  // The cache has the text around the minutes, and parse_like_previous() accepts any minutes between them.
  const std::size_t offset = cache_.prefix.size();
  std::string_view rest = text.substr(offset);
  if (Clock clock; !cache_.has_minutes || !consume_minutes(rest, clock) || rest != cache_.suffix) return {};
  const std::size_t fraction_bytes = text.size() - rest.size() - offset - kMinutesBytes;
  return {offset, offset + kMinutesBytes + 1, fraction_bytes == 0 ? 0 : std::min(fraction_bytes - 1, kMaxDecimalCount)};
}

std::optional<EventTime> TimeParser::parse_fields(const TimeFields& fields) {
  if (EventTime time; parse_like_previous(fields, time)) {
    return time;
  }
  if (fields.date.empty() && fields.time.empty()) {
    return EventTime{};
  }
  if (syntax_.has_typed_dates && is_instant_after_midnight(fields.date)) {
    return std::nullopt;
  }
  const auto parse_date = [&] {
    return parse_field(fields.date, syntax_.date_format, FieldKind::kDate, syntax_.date_layouts);
  };
  const FieldKind kind = fields.date.empty() ? FieldKind::kTime : FieldKind::kTimeBesideDate;
  std::optional<ParsedField> field =
      fields.time.empty() ? parse_date() : parse_field(fields.time, syntax_.time_format, kind, syntax_.date_layouts);
  std::optional<Zone> zone = scan_zone(fields.zone);
  if (!field || !zone) {
    return std::nullopt;
  }
  if (!fields.date.empty() && !fields.time.empty()) {
    const std::optional<ParsedField> date = parse_date();
    if (!date || !add_date(*field, *date)) {
      return std::nullopt;
    }
    // Programs write a plain date as midnight in UTC, whatever the zone of the time is.
    if (zone->empty() && date->zone.minutes != 0) zone = date->zone;
  }
  apply_zone(field->time, field->zone.empty() ? *zone : field->zone);

  is_time_empty_ = fields.time.empty();
  const std::string_view text = is_time_empty_ ? fields.date : fields.time;
  std::string_view minutes = text.substr(field->minutes_begin, field->minutes_end - field->minutes_begin);
  cache_.is_valid = true;
  cache_.has_minutes = !minutes.empty();
  cache_.is_unix_integer =
      field->is_unix_count && (is_time_empty_ || fields.date.empty()) && std::ranges::all_of(text, is_digit);
  cache_.other_text = is_time_empty_ ? fields.time : fields.date;
  cache_.zone = fields.zone;
  cache_.prefix = text.substr(0, field->minutes_begin);
  cache_.suffix = text.substr(field->minutes_end);
  cache_.time = field->time;
  if (Clock clock; consume_minutes(minutes, clock)) {
    cache_.time.nanoseconds -= clock.nanoseconds;
  }
  return field->time;
}

}  // namespace rankscan::replay
