#include "replay/schema/time_column.hpp"

#include <algorithm>

#include "replay/schema/time_scanner.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {

TimeColumnReader::TimeColumnReader(const TimeSyntax& syntax, const ColumnBinding& binding,
                                   std::string_view default_zone)
    : parser_(syntax),
      date_column_(binding.get_column(Role::kDate)),
      time_column_(binding.get_column(Role::kTime)),
      zone_column_(default_zone.empty() ? binding.get_column(Role::kZone) : kNoColumn),
      main_column_(time_column_ != kNoColumn ? time_column_ : date_column_),
      default_zone_(default_zone) {}

inline bool TimeColumnReader::Pattern::matches_text(std::string_view text) const noexcept {
  ByteVector excess{};
#pragma GCC unroll 3
  for (std::size_t offset = 0; offset < kPatternBytes; offset += sizeof(ByteVector)) {
    const ByteVector difference = load_vector(text.data() + offset) ^ load_vector(&bytes[offset]);
    excess |= ByteVector(difference > load_vector(&limits[offset]));
  }
  return text.size() == size && is_zero_vector(excess);
}

inline std::int64_t TimeColumnReader::Pattern::read_variable_ns(const char* text) const noexcept {
  std::uint64_t count = 0;
  if (digits.tick_digit_count != 0) {
    const char* const ticks = text + digits.ticks_offset;
    static_cast<void>(parse_digit_word(load_word(ticks), std::min(digits.tick_digit_count, kWordBytes), count));
    if (digits.tick_digit_count > kWordBytes) count = count * 10 + (ticks[kWordBytes] - '0');
  }
  const std::int64_t seconds = digits.minutes_offset ? count_seconds(text + *digits.minutes_offset) : 0;
  return seconds * kSecondNs + static_cast<std::int64_t>(count) * time.precision_ns;
}

bool TimeColumnReader::read_new_pattern(const FieldBlock& block, std::size_t row, EventTime& time) {
  const auto get_field = [&](std::size_t column) { return column == kNoColumn ? "" : block.columns[column][row]; };
  const auto get_value = [&](std::size_t column) {
    return is_null_value(get_field(column), {}) ? "" : get_field(column);
  };
  const std::optional<EventTime> result =
      parser_.parse_fields({get_value(date_column_), get_value(time_column_),
                            default_zone_.empty() ? get_value(zone_column_) : default_zone_});
  if (!result) return false;
  time = *result;
  const std::string_view text = get_field(main_column_);
  if (text.size() > kPatternBytes) return true;
  pattern_.size = text.size();
  pattern_.digits = get_value(main_column_).empty() ? VariableDigits() : parser_.find_variable_digits(text);
  pattern_.time = time;
  pattern_.time.nanoseconds -= pattern_.read_variable_ns(text.data());
  std::copy_n(text.data(), kPatternBytes, pattern_.bytes.begin());
  pattern_.limits.fill('\xFF');
  std::fill_n(pattern_.limits.begin(), text.size(), 0);
  const auto allow_digit = [&](std::size_t index, char greatest_value) {
    pattern_.bytes[index] = '0';
    pattern_.limits[index] = greatest_value;
  };
  if (const std::optional<std::size_t> offset = pattern_.digits.minutes_offset) {
    for (const std::size_t tens_index : {*offset, *offset + 3}) {
      allow_digit(tens_index, 5);
      allow_digit(tens_index + 1, 9);
    }
  }
  for (std::size_t index = 0; index < pattern_.digits.tick_digit_count; ++index) {
    allow_digit(pattern_.digits.ticks_offset + index, 9);
  }
  if (date_column_ != main_column_) date_ = get_field(date_column_);
  if (zone_column_ != kNoColumn) zone_ = get_field(zone_column_);
  return true;
}

void TimeColumnReader::read_times(FieldBlock& block, BlockValues<EventTime>& times) {
  const FieldColumn fields = block.columns[main_column_];
  const std::size_t row_count = block.row_count;
  const auto get_other_fields = [&](std::size_t column) {
    return column == kNoColumn || column == main_column_ ? nullptr : &block.columns[column];
  };
  const FieldColumn* const dates = get_other_fields(date_column_);
  const FieldColumn* const zones = get_other_fields(zone_column_);
  for (std::size_t row = 0; row < row_count; ++row) {
    const Pattern pattern = pattern_;  // In registers, where the stores below cannot change it.
    for (; row < row_count && pattern.matches_text(fields[row]) &&
           (dates == nullptr || is_same_text((*dates)[row], date_)) &&
           (zones == nullptr || is_same_text((*zones)[row], zone_));
         ++row) {
      times[row] = pattern_.time;  // A copy of the local one would wait for its partial stores.
      times[row].nanoseconds = pattern.time.nanoseconds + pattern.read_variable_ns(fields[row].data());
    }
    if (row < row_count && !block.is_rejected[row]) block.is_rejected[row] = !read_new_pattern(block, row, times[row]);
  }
}

}  // namespace rankscan::replay
