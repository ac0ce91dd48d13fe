#include "replay/input/csv/amount_check.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace rankscan::replay {
namespace {

constexpr double kLeastMultiplier = 1.9;    // A smaller ratio may come from charges that have no column.
constexpr double kRatioTolerance = 0.05;    // For charges and accrued interest.
constexpr double kRoundingTolerance = 0.5;  // An amount may be rounded to whole units.
constexpr double kLeastFraction = 0.0005;

// The magnitude of a number if its last separator is the decimal one, and if that separates a group of three digits. It
// depends on no convention of the file, so every thread gets the same. Both are 0 for text without digits.
std::array<double, 2> estimate_magnitudes(std::string_view text) {
  double digits = 0;
  double divisor = 0;  // Until a separator is found.
  int exponent = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (is_digit(character)) {
      digits = digits * 10 + (character - '0');
      divisor *= 10;
    } else if ((character == '.' || character == ',') && index + 1 < text.size() && is_digit(text[index + 1])) {
      divisor = 1;
    } else if (to_upper(character) == 'E' && index > 0 && is_digit(text[index - 1])) {
      text.remove_prefix(index + (text.substr(index + 1).starts_with('+') ? 2 : 1));
      std::from_chars(text.begin(), text.end(), exponent);
      break;
    }
  }
  const double magnitude = digits / std::max(divisor, 1.0) * (exponent == 0 ? 1 : std::pow(10.0, exponent));
  return {magnitude, divisor == 1000 && exponent == 0 ? digits : magnitude};
}

bool is_near(double amount, double expected, double fees = 0) {
  const double slack = kRoundingTolerance + fees;
  return amount < expected * kLeastMultiplier + slack && amount > expected / kLeastMultiplier - slack;
}

bool is_power_of_ten(double ratio, double tolerance) {
  return std::abs(ratio / std::pow(10.0, std::round(std::log10(ratio))) - 1) < tolerance;
}

// An exchange rate is seldom this round. A ratio below 1 may be a charge, such as 0.1%.
bool is_certain_multiplier(double ratio) {
  constexpr double kChargeTolerance = 0.005;
  return ratio > 1 && (is_power_of_ten(ratio, kChargeTolerance) || std::abs(ratio - std::round(ratio)) < 1e-6);
}

bool is_explained(const CsvRow& row, const CsvColumns& columns, double amount, double notional) {
  double fees = 0;
  for (const std::size_t field : columns.fee_fields) {
    fees += estimate_magnitudes(get_field(row, field))[0];
  }
  return is_near(amount, notional, fees) || std::ranges::any_of(columns.exchange_rate_fields, [&](std::size_t field) {
           const double rate = estimate_magnitudes(get_field(row, field))[0];
           return rate > 0 && (is_near(amount, notional * rate, fees) || is_near(amount, notional / rate, fees));
         });
}

}  // namespace

void check_trade_amount(const CsvRow& row, const CsvColumns& columns, const Event& trade) {
  const double quantity = std::abs(static_cast<double>(trade.quantity)) / kQuantityScale;
  const double notional = quantity * std::abs(static_cast<double>(trade.price)) / kPriceScale;
  std::size_t scaled_field = kNoField;
  double ratio = 0;
  for (const std::size_t field : columns.amount_fields) {
    for (const double amount : estimate_magnitudes(get_field(row, field))) {
      // "Amount" also names a number of units.
      if (amount == 0 || notional == 0 || (std::abs(amount / quantity - 1) < 1e-9 && !is_near(amount, notional))) {
        continue;
      }
      if (is_near(amount, notional) || is_explained(row, columns, amount, notional)) {
        return;
      }
      const bool is_scaled = amount > notional || (amount > notional * kLeastFraction &&
                                                   is_power_of_ten(amount / notional, kRatioTolerance));
      // The message takes the comma of "1,400" for a group separator.
      const bool is_likelier_reading =
          scaled_field == field && get_field(row, field).find('.') == std::string_view::npos;
      if (is_scaled && (scaled_field == kNoField || is_likelier_reading)) {
        scaled_field = field;
        ratio = amount / notional;
      }
    }
  }
  if (scaled_field != kNoField) {
    const std::string name = quote_value(columns.names[scaled_field]);
    throw_row_error(
        row,
        "column {} is {}, which is {:.4g} times quantity times price, but a trade costs quantity times price; multiply "
        "the prices by the contract multiplier{}",
        name, quote_value(get_field(row, scaled_field)), ratio,
        is_certain_multiplier(ratio)
            ? ""
            : fmt::format(
                  " if there is one, or pass --ignore-column {} if another currency or a charge causes the difference",
                  name));
  }
}

}  // namespace rankscan::replay
