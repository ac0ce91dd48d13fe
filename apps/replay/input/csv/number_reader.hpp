// Reads the numbers of one CSV file, with a decimal point or comma, digit grouping and one currency sign.
//
// One file has one decimal separator. A value such as 1,234 fits both, so it is read under an assumption, which a
// value that fits only one must confirm by the end of the file. Only the point in a comma-delimited file needs none.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "replay/input/decimal.hpp"

namespace rankscan::replay {

// The magnitude of a value under either decimal separator, or 0 if it is not a number.
[[nodiscard]] double estimate_magnitude(std::string_view text);
// The magnitude of the digits in `text` if their last separator is the decimal one, and if that separates a group of
// three digits. It depends on no convention of the file, so every thread gets the same. Both are 0 without digits.
[[nodiscard]] std::array<double, 2> estimate_magnitudes(std::string_view text);
// The one of those that the decimal separator `separator` gives.
[[nodiscard]] double estimate_magnitude(std::string_view text, char separator);
// The sign or code before or after the number `text`, or empty.
[[nodiscard]] std::string_view find_currency_sign(std::string_view text);
[[nodiscard]] bool is_currency_sign(std::string_view text);
// As "Total (EUR)" does.
[[nodiscard]] bool names_currency(std::string_view column_name);
// Whether the number `text` is written as in "-5", "$-5", "−5", "(5)" or "5-".
[[nodiscard]] bool has_negative_sign(std::string_view text);

class NumberReader {
 public:
  NumberReader(char delimiter, std::optional<char> decimal_separator, std::string_view currency_sign = {});

  // `name` and `line` are for the message of InputError. Integer is std::int64_t or Int128.
  template <typename Integer = std::int64_t>
  [[nodiscard]] Integer read_number(std::string_view text, int decimals, std::string_view name, std::uint64_t line);
  // The same for an amount of money, which may have a currency sign before or after it.
  template <typename Integer = std::int64_t>
  [[nodiscard]] Integer read_money(std::string_view text, int decimals, std::string_view name, std::uint64_t line);

  // Throws InputError if an ambiguous value was read and nothing has confirmed the assumption.
  void finish() const;

  // Increases whenever the state changes.
  [[nodiscard]] std::size_t get_revision() const noexcept {
    return (is_confirmed_ ? 1 : 0) + (ambiguity_message_.empty() ? 0 : 1) + (currency_sign_.empty() ? 0 : 1);
  }

  // Nullopt until an option or a value has settled it.
  [[nodiscard]] std::optional<char> get_decimal_separator() const noexcept {
    return is_confirmed_ ? std::optional(separator_) : std::nullopt;
  }
  // Empty until a price has had one. The files of one input share it.
  [[nodiscard]] std::string_view get_currency_sign() const noexcept { return currency_sign_; }

 private:
  template <typename Integer>
  ParsedDecimal<Integer> parse_and_infer(std::string_view text, int decimals, std::string_view name,
                                         std::uint64_t line);

  char delimiter_;
  char separator_;  // Assumed until is_confirmed_.
  bool is_confirmed_;
  std::string ambiguity_message_;   // For the first value that depends on the assumption.
  std::string_view currency_sign_;  // Refers to a constant.
};

}  // namespace rankscan::replay
