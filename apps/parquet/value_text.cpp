#include "parquet/value_text.hpp"

#include <arrow/util/decimal.h>
#include <parquet/exception.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <cmath>
#include <limits>
#include <utility>

#include "replay/input/event.hpp"

namespace rankscan::parquet_helper {
namespace {

constexpr std::int64_t kDaySeconds = 86'400;

// Of the last `width` digits.
void write_digits(char* destination, std::uint64_t value, int width) {
  for (int index = width - 1; index >= 0; --index, value /= 10)
    destination[index] = static_cast<char>('0' + value % 10);
}

std::int64_t get_second_ticks(int decimals) {
  return decimals == 3 ? 1'000 : decimals == 6 ? 1'000'000 : 1'000'000'000;
}

// The text from `begin` on is a number with a decimal point.
void apply_separator(std::string& text, std::size_t begin, NumberStyle style) {
  if (style.is_number && style.separator != '.') {
    std::replace(text.begin() + static_cast<std::ptrdiff_t>(begin), text.end(), '.', style.separator);
    text.insert(begin, 1, '"') += '"';
  }
}

// `digits` may have a sign.
void append_scaled_digits(std::string& text, std::string_view digits, int scale, NumberStyle style) {
  const std::size_t begin = text.size();
  if (digits.starts_with('-')) {
    text += '-';
    digits.remove_prefix(1);
  }
  const std::size_t fraction_size = std::min<std::size_t>(scale, digits.size());
  std::string_view fraction = digits.substr(digits.size() - fraction_size);
  text += digits.size() > fraction_size ? digits.substr(0, digits.size() - fraction_size) : "0";
  if (style.is_number) fraction = fraction.substr(0, fraction.find_last_not_of('0') + 1);
  if (!fraction.empty()) (text += '.').append(scale - fraction_size, '0').append(fraction);
  apply_separator(text, begin, style);
}

}  // namespace

void append_csv_field(std::string& text, std::string_view value) {
  // All four are at most a comma, which one comparison of each byte excludes for the usual value.
  if (std::ranges::none_of(value, [](unsigned char byte) { return byte <= ','; }) ||
      value.find_first_of(",\"\n\r") == std::string_view::npos) {
    text += value;
    return;
  }
  text += '"';
  for (const char byte : value) text.append(byte == '"' ? 2 : 1, byte);
  text += '"';
}

void append_hexadecimal(std::string& text, std::span<const std::uint8_t> bytes, bool is_uuid) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (is_uuid && index >= 4 && index <= 10 && index % 2 == 0) text += '-';
    (text += kDigits[bytes[index] >> 4U]) += kDigits[bytes[index] & 15U];
  }
}

void append_decimal(std::string& text, std::int64_t unscaled, int scale, NumberStyle style) {
  std::array<char, 20> digits{};
  const std::string_view number(digits.data(), std::to_chars(digits.begin(), digits.end(), unscaled).ptr);
  if (scale == 0) {
    text += number;
  } else {
    append_scaled_digits(text, number, scale, style);
  }
}

void append_decimal(std::string& text, std::span<const std::uint8_t> unscaled, int scale, NumberStyle style) {
  const auto byte_count = static_cast<std::int32_t>(unscaled.size());
  if (byte_count > arrow::Decimal128::kByteWidth) {
    PARQUET_ASSIGN_OR_THROW(const auto value, arrow::Decimal256::FromBigEndian(unscaled.data(), byte_count));
    append_scaled_digits(text, value.ToIntegerString(), scale, style);
    return;
  }
  PARQUET_ASSIGN_OR_THROW(const auto value, arrow::Decimal128::FromBigEndian(unscaled.data(), byte_count));
  if (const auto low = static_cast<std::int64_t>(value.low_bits()); value == arrow::Decimal128(low)) {
    append_decimal(text, low, scale, style);
  } else {
    append_scaled_digits(text, value.ToIntegerString(), scale, style);
  }
}

// A double stands for the shortest decimal that rounds to it. That is the decimal that its writer had, if that had at
// most 15 digits. A longer number gets all digits of its binary value, so it is exact or has too many decimals. An
// integer from 2^53 on may be rounded, and gets the exponent by which the reader recognises that.
void append_double(std::string& text, double value, NumberStyle style) {
  constexpr int kExactDigitCount = std::numeric_limits<double>::digits10;
  constexpr int kMaxDecimalCount = 60;  // Of a binary value of at least 2^-8.
  const std::size_t begin = text.size();
  std::array<char, 400> buffer;  // For the least subnormal number.
  const auto format_value = [&](auto... format) {
    return std::string_view(buffer.data(), std::to_chars(buffer.begin(), buffer.end(), value, format...).ptr);
  };
  const bool is_large = std::abs(value) >= 0x1p53;
  std::string_view number = format_value(is_large ? std::chars_format::scientific : std::chars_format::fixed);
  if (style.is_number && !is_large && number.size() > kExactDigitCount) {
    const std::string_view significant = number.substr(std::min(number.find_first_of("123456789"), number.size()));
    const bool has_few_decimals = number.size() - number.find('.') <= 1 + replay::kPriceDecimals;  // Or it is no price.
    if (std::ssize(significant) - std::ranges::count(significant, '.') > kExactDigitCount && has_few_decimals) {
      number = format_value(std::chars_format::fixed, kMaxDecimalCount);
      number = number.substr(0, std::max(number.find_last_not_of('0'), number.find('.') + 1) + 1);
    }
  }
  text += std::isnan(value) ? "NaN" : number;
  apply_separator(text, begin, style);
}

void append_date(std::string& text, std::int64_t day) {
  constexpr std::int64_t kFirstDay = -719'162;  // Of the years 1 to 9999.
  constexpr std::int64_t kLastDay = 2'932'896;
  if (day < kFirstDay || day > kLastDay) {
    text += "(day " + std::to_string(day) + " since 1970)";
    return;
  }
  // Most rows have the date of the previous one.
  thread_local std::int64_t previous_day = kFirstDay - 1;
  thread_local std::array<char, 10> digits{0, 0, 0, 0, '-', 0, 0, '-'};
  if (std::exchange(previous_day, day) != day) {
    const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day))};
    write_digits(digits.data(), static_cast<int>(date.year()), 4);
    write_digits(&digits[5], static_cast<unsigned>(date.month()), 2);
    write_digits(&digits[8], static_cast<unsigned>(date.day()), 2);
  }
  text.append(digits.data(), digits.size());
}

void append_time_of_day(std::string& text, std::int64_t ticks, int decimals) {
  const std::int64_t seconds = ticks / get_second_ticks(decimals);
  if (ticks < 0 || seconds > kDaySeconds) {
    text += "(tick " + std::to_string(ticks) + " since midnight)";
    return;
  }
  std::array<char, 18> digits{0, 0, ':', 0, 0, ':', 0, 0, '.'};
  write_digits(digits.data(), seconds / 3600, 2);
  write_digits(&digits[3], seconds / 60 % 60, 2);
  write_digits(&digits[6], seconds % 60, 2);
  write_digits(&digits[9], ticks, decimals);
  text.append(digits.data(), 9 + decimals);
}

void append_timestamp(std::string& text, std::int64_t day, std::int64_t ticks, int decimals) {
  const std::int64_t day_ticks = kDaySeconds * get_second_ticks(decimals);
  const std::int64_t rest = ticks % day_ticks;
  append_date(text, day + ticks / day_ticks - (rest < 0 ? 1 : 0));
  append_time_of_day(text += 'T', rest < 0 ? rest + day_ticks : rest, decimals);
}

}  // namespace rankscan::parquet_helper
