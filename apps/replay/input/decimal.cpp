#include "replay/input/decimal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <type_traits>

#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::int64_t kExponentLimit = 1'000'000'000;  // Larger exponents saturate here, with the same outcome.

// Returns true for a minus sign.
bool consume_sign(std::string_view& text) {
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) {
    text.remove_prefix(1);
  }
  return is_negative;
}

// The number digits * 10^exponent. `digits` is not positive, because the least Integer has the greatest magnitude.
template <typename Integer>
struct Significand {
  Integer digits = 0;
  std::int64_t exponent = 0;
  std::int64_t dropped_digit_count = 0;  // Trailing digits that did not fit `digits`.
  std::int64_t lost_digit_count = 0;     // The same, up to the last nonzero one.
};

template <typename Integer>
void append_digit(Significand<Integer>& significand, int digit) {
  constexpr Integer kMinValue = std::numeric_limits<Integer>::min();
  const bool fits = significand.digits > kMinValue / 10 ||
                    (significand.digits == kMinValue / 10 && -digit >= static_cast<int>(kMinValue % 10));
  if (fits && significand.dropped_digit_count == 0) {
    significand.digits = significand.digits * 10 - digit;
    return;
  }
  ++significand.exponent;
  ++significand.dropped_digit_count;
  if (digit != 0) {
    significand.lost_digit_count = significand.dropped_digit_count;
  }
}

// Returns the digit count.
template <typename Integer>
std::int64_t consume_digits(std::string_view& text, Significand<Integer>& significand) {
  std::size_t count = 0;
  for (; count < text.size() && is_digit(text[count]); ++count) {
    append_digit(significand, text[count] - '0');
  }
  text.remove_prefix(count);
  return static_cast<std::int64_t>(count);
}

std::optional<std::int64_t> parse_exponent(std::string_view text) {
  if (text.empty()) {
    return 0;
  }
  if (text.front() != 'e' && text.front() != 'E') {
    return std::nullopt;
  }
  text.remove_prefix(1);
  const bool is_negative = consume_sign(text);
  if (text.empty() || !std::all_of(text.begin(), text.end(), is_digit)) {
    return std::nullopt;
  }
  std::int64_t exponent = 0;
  for (const char character : text) {
    exponent = std::min(kExponentLimit, exponent * 10 + (character - '0'));
  }
  return is_negative ? -exponent : exponent;
}

// Computes significand * 10^shift as an integer.
template <typename Integer>
ParsedDecimal<Integer> scale_significand(const Significand<Integer>& significand, std::int64_t shift,
                                         ExcessDigits excess) {
  Integer value = significand.digits;
  shift += significand.exponent;
  if (significand.lost_digit_count != 0 && (shift > 0 || excess == ExcessDigits::kRefuse)) {
    return {.error = shift > 0 ? DecimalError::kOutOfRange : DecimalError::kTooManyDecimals};
  }
  for (; value != 0 && shift > 0; --shift) {
    if (__builtin_mul_overflow(value, 10, &value)) {
      return {.error = DecimalError::kOutOfRange};
    }
  }
  for (; value != 0 && shift < 0; ++shift) {
    if (value % 10 != 0 && excess == ExcessDigits::kRefuse) {
      return {.error = DecimalError::kTooManyDecimals};
    }
    value /= 10;
  }
  return {.value = value};
}

}  // namespace

template <typename Integer>
ParsedDecimal<Integer> parse_decimal(std::string_view text, int decimals, char separator,
                                     ExcessDigits excess) noexcept {
  const bool is_negative = consume_sign(text);
  Significand<Integer> significand;
  const std::int64_t integer_digit_count = consume_digits(text, significand);
  std::int64_t fraction_digit_count = 0;
  if (text.starts_with(separator)) {
    text.remove_prefix(1);
    fraction_digit_count = consume_digits(text, significand);
  }
  const std::optional<std::int64_t> exponent = parse_exponent(text);
  if (integer_digit_count + fraction_digit_count == 0 || !exponent) {
    return {.error = DecimalError::kNotANumber};
  }
  const ParsedDecimal<Integer> negative =
      scale_significand(significand, decimals + *exponent - fraction_digit_count, excess);
  if (negative.value == std::numeric_limits<Integer>::min() &&
      (!is_negative || std::is_same_v<Integer, std::int64_t>)) {
    return {.error = DecimalError::kOutOfRange};
  }
  return {.value = is_negative ? negative.value : -negative.value, .error = negative.error};
}

template ParsedDecimal<std::int64_t> parse_decimal(std::string_view text, int decimals, char separator,
                                                   ExcessDigits excess) noexcept;
template ParsedDecimal<Int128> parse_decimal(std::string_view text, int decimals, char separator,
                                             ExcessDigits excess) noexcept;

std::string describe_decimal_error(DecimalError error, int decimals, Int128 max_value) {
  switch (error) {
    case DecimalError::kNone:
      return "is valid";
    case DecimalError::kTooManyDecimals:
      return fmt::format("has more than {0} decimals and is never rounded implicitly; round it to {0}", decimals);
    case DecimalError::kOutOfRange:
      return fmt::format("exceeds the largest magnitude, {}", format_decimal(max_value, decimals));
    case DecimalError::kNotANumber:
      break;
  }
  return "is not a decimal number; write it as in 1234.5 or 1.2345e3";
}

void append_decimal(std::string& text, Int128 value, int decimals) {
  // The digits come from 64-bit halves, because each 128-bit division is a library call.
  constexpr std::uint64_t kHalfScale = 10'000'000'000'000'000'000U;
  constexpr std::size_t kHalfDigitCount = 19;
  const auto bits = static_cast<__uint128_t>(value);
  const __uint128_t magnitude = value < 0 ? -bits : bits;
  const auto high = static_cast<std::uint64_t>(magnitude < kHalfScale ? 0 : magnitude / kHalfScale);
  std::array<char, 3 * kHalfDigitCount> buffer;
  buffer.fill('0');
  const auto write_half = [](std::uint64_t half, char* end) {
    const fmt::format_int digits(half);
    return std::copy_backward(digits.data(), digits.data() + digits.size(), end);
  };
  const char* begin = write_half(static_cast<std::uint64_t>(magnitude - __uint128_t{high} * kHalfScale), buffer.end());
  if (high != 0) {
    begin = write_half(high, buffer.end() - kHalfDigitCount);
  }
  const char* const point = buffer.end() - decimals;
  const std::string_view fraction(point, buffer.cend());
  if (value < 0) {
    text += '-';
  }
  text.append(std::string_view(std::min(begin, point - 1), point));
  if (const std::size_t last_digit = fraction.find_last_not_of('0'); last_digit != std::string_view::npos) {
    text += '.';
    text.append(fraction.substr(0, last_digit + 1));
  }
}

std::string format_decimal(Int128 value, int decimals) {
  std::string text;
  append_decimal(text, value, decimals);
  return text;
}

}  // namespace rankscan::replay
