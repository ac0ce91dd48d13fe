#include "replay/input/csv/amount_check.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <utility>

#include "replay/input/csv/number_reader.hpp"

namespace rankscan::replay {
namespace {

constexpr std::array<char, 2> kSeparators{'.', ','};
constexpr double kRatioTolerance = 0.05;    // For charges and accrued interest.
constexpr double kRoundingTolerance = 0.5;  // An amount may be rounded to whole units.
constexpr double kMaxUnlistedCharge = 50;   // A minimum commission.
constexpr double kMaxChargedRatio = 1.9;    // No charge, tax or ordinary exchange rate doubles an amount.
constexpr double kMaxChargeRatio = 0.1;     // A smaller amount may itself be a charge.
constexpr double kChargeTolerance = 0.005;
constexpr double kLeastFraction = 0.0005;
constexpr std::size_t kMaxFeeColumnCount = 10;

bool is_power_of_ten(double ratio, double tolerance) {
  return std::abs(ratio / std::pow(10.0, std::round(std::log10(ratio))) - 1) < tolerance;
}

// An exchange rate is seldom this round. A ratio below 1 may be a charge, such as 0.1%.
bool is_certain_multiplier(double ratio) {
  return ratio > 1 && (is_power_of_ten(ratio, kChargeTolerance) || std::abs(ratio - std::round(ratio)) < 1e-6);
}

float convert_to_float(double magnitude) {
  return static_cast<float>(std::fmin(magnitude, std::numeric_limits<float>::max()));
}

std::array<double, 2> get_reading_bounds(const StatedAmount& amount, double value, EventKind kind) {
  const double slack =
      amount.listed_charges + kRoundingTolerance + (kind == EventKind::kCloseOut ? kMaxUnlistedCharge : 0);
  return {(std::abs(value) - slack) / kMaxChargedRatio, (std::abs(value) + slack) * kMaxChargedRatio};
}

bool fits_payment(const StatedAmount& amount, double value, EventKind kind, double payment) {
  const auto [min_payment, max_payment] = get_reading_bounds(amount, value, kind);
  return std::abs(payment) > min_payment && std::abs(payment) < max_payment;
}

// Before or after the listed charges. `tolerance` is relative.
bool equals_payment(const StatedAmount& amount, double value, double payment, double tolerance) {
  const double difference = std::abs(std::abs(payment) - std::abs(value));
  return std::min(difference, std::abs(difference - amount.listed_charges)) < std::abs(value) * tolerance;
}

// One event under one decimal separator.
class AmountComparison {
 public:
  AmountComparison(const CsvRow& row, const CsvColumns& columns, const Event& event, char separator)
      : row_(row),
        columns_(columns),
        event_(event),
        separator_(separator),
        price_(std::abs(static_cast<double>(event.price)) / kPriceScale),
        notional_(std::abs(static_cast<double>(event.quantity)) / kQuantityScale * price_) {}

  // Returns the field of an amount that contradicts the event, or kNoField.
  [[nodiscard]] std::size_t find_contradiction() const {
    std::size_t contradicting_field = kNoField;
    std::size_t multiplied_field = kNoField;  // No other amount outweighs it.
    bool has_fitting_amount = false;
    for (const std::size_t field : columns_.amount_fields) {
      const double amount = read_amount(field);
      if (amount == 0 || event_.kind == EventKind::kSplit || event_.kind == EventKind::kFeeSettlement) {
        continue;
      }
      if (has_no_payment()) {
        if (contradicting_field == kNoField && !is_near(amount, 0) && is_whole_amount(field)) {
          contradicting_field = field;
        }
        continue;
      }
      if (notional_ == 0 ? !is_price_of_whole_position(amount) : is_explained(amount)) {
        has_fitting_amount = true;
        continue;
      }
      if (event_.kind == EventKind::kTrade && !columns_.has_other_currency && !has_other_currency_sign() &&
          fits_multiplier(amount, {10, 100, 1000})) {
        multiplied_field = field;
      }
      // A column such as "Cost" may hold a charge, and any column a currency with a much greater unit.
      const double ratio = amount / notional_;
      const bool may_be_charge =
          notional_ != 0 && ratio < kMaxChargeRatio && !fits_multiplier(amount, {0.01, 0.001}) &&
          (ratio < kLeastFraction || !(is_power_of_ten(ratio, kRatioTolerance) || may_be_multiplier(ratio))) &&
          (columns_.has_other_currency || has_other_currency_sign() || !is_whole_amount(field));
      if (!may_be_charge && contradicting_field == kNoField) {
        contradicting_field = field;
      }
    }
    return has_fitting_amount ? multiplied_field : contradicting_field;
  }

  [[nodiscard]] std::string describe_contradiction(std::size_t field) const {
    const std::string name = quote_value(columns_.names[field]);
    const std::string subject =
        fmt::format("line {}: column {} is {}", row_.line, name, quote_value(get_field(row_, field)));
    if (event_.kind != EventKind::kTrade) {
      return fmt::format("{}, which does not confirm that the price is for one unit; {}", subject,
                         event_.kind == EventKind::kDividend
                             ? "write the total payment in the book's currency as the price, with quantity 1"
                             : "write the price of one unit, and leave the amount empty");
    }
    if (has_no_payment()) {
      return fmt::format(
          "{}, but quantity times price is 0; write the quantity and the price that were paid, or leave the amount "
          "empty if it is only a charge or a valuation",
          subject);
    }
    const double ratio = read_amount(field) / notional_;
    if (std::abs(read_amount(field) / price_ - 1) < kRatioTolerance && ratio < kMaxChargeRatio) {
      return fmt::format(
          "{}, which is {:.4g} times quantity times price, and near the price itself; if the price is a total, write "
          "the price of one unit, and otherwise multiply the prices by the contract multiplier. Pass --ignore-column "
          "{} "
          "only if that column is a charge",
          subject, ratio, name);
    }
    if (std::ranges::any_of(columns_.amount_fields, [&](std::size_t other) {
          return read_amount(other) != 0 && is_explained(read_amount(other));
        })) {
      return fmt::format(
          "{}, which is {:.4g} times quantity times price, although another amount equals that product; multiply the "
          "prices by the contract multiplier if there is one, or pass --ignore-column {} if that column has another "
          "unit",
          subject, ratio, name);
    }
    return fmt::format(
        "{}, which is {:.4g} times quantity times price, but a trade costs quantity times price; multiply the prices "
        "by "
        "the contract multiplier{}",
        subject, ratio,
        is_certain_multiplier(ratio)
            ? ""
            : fmt::format(
                  " if there is one, or pass --ignore-column {} if another currency or a charge causes the difference",
                  name));
  }

  // Whether `field` is the payment of the event, and no charge can have changed its sign.
  [[nodiscard]] bool shows_direction(std::size_t field) const {
    const double amount = read_amount(field);
    if (amount == 0 || has_no_payment()) {
      return false;
    }
    if (notional_ == 0) {  // A smaller amount may be a tax.
      return std::ranges::none_of(columns_.amount_fields,
                                  [&](std::size_t other) { return read_amount(other) > amount; });
    }
    // The tolerance is relative, since 0.01 is a large amount in some currencies.
    const auto is_fee = [&](double difference) {
      return is_sum_of_fees(difference, notional_ * kRatioTolerance + std::min(0.01, amount / 10), get_fee_fields());
    };
    const bool may_have_unlisted_charge =
        event_.quantity < 0 && amount + notional_ < kMaxUnlistedCharge && !is_fee(std::abs(amount - notional_));
    if (event_.kind == EventKind::kTrade && (is_fee(amount + notional_) || may_have_unlisted_charge)) {
      return false;
    }
    // A small amount that an unlisted charge explains may as well be that charge.
    return is_near(amount, notional_) || (is_explained(amount) && is_whole_amount(field));
  }

  [[nodiscard]] StatedAmount get_stated_amount(const AmountSigns& signs) const {
    StatedAmount stated{.may_have_other_currency = columns_.has_other_currency || has_other_currency_sign()};
    double charges = 0;
    for (const std::size_t field : get_fee_fields()) {
      charges += estimate_magnitudes(get_field(row_, field))[1];
    }
    stated.listed_charges = convert_to_float(charges);
    std::vector<double> factors{1};
    for (const std::size_t field : columns_.exchange_rate_fields) {
      if (const double rate = estimate_magnitudes(get_field(row_, field))[0]; rate != 0 && rate != 1) {
        factors.push_back(rate);
        factors.push_back(1 / rate);
      }
    }
    for (std::uint32_t index = 0; index < columns_.amount_fields.size(); ++index) {
      const std::size_t field = columns_.amount_fields[index];
      const float sign = signs.is_negative(row_, index) ? -1 : 1;
      double previous_magnitude = 0;
      for (const char separator : kSeparators) {
        const double magnitude = is_whole_amount(field) ? estimate_magnitude(get_field(row_, field), separator) : 0;
        if (std::exchange(previous_magnitude, magnitude) == magnitude || is_unit_amount(magnitude, separator)) {
          continue;
        }
        for (const double factor : factors) {
          stated.readings.push_back({sign * convert_to_float(magnitude * factor), index});
          if (factor > 1 && charges != 0) {  // The charges may have the currency of the amount.
            stated.readings.push_back({sign * convert_to_float((magnitude + charges) * factor), index});
          }
        }
      }
    }
    return stated;
  }

 private:
  [[nodiscard]] bool is_whole_amount(std::size_t field) const {
    return std::ranges::count(columns_.whole_amount_fields, field) > 0;
  }

  // An amount near the price, beside a greater one, says nothing about the position.
  [[nodiscard]] bool is_unit_amount(double amount, char separator) const {
    return is_near_price(amount) && std::ranges::any_of(columns_.whole_amount_fields, [&](std::size_t field) {
             return estimate_magnitude(get_field(row_, field), separator) > amount;
           });
  }

  [[nodiscard]] bool is_near_price(double amount) const {
    return amount < price_ * kMaxChargedRatio && amount > price_ / kMaxChargedRatio;
  }

  [[nodiscard]] bool has_no_payment() const {
    return price_ == 0 || (notional_ == 0 && event_.kind == EventKind::kTrade);
  }

  [[nodiscard]] double read_amount(std::size_t field) const {
    return estimate_magnitude(get_field(row_, field), separator_);
  }

  // The position is unknown here, so only a placeholder and a total can be recognised.
  [[nodiscard]] bool is_price_of_whole_position(double amount) const {
    return (price_ == 1 && event_.kind != EventKind::kCloseOut) || is_near_price(amount);
  }

  // Whether some of `fee_fields` add up to `difference`. A file may list both the parts of a fee and their sum.
  [[nodiscard]] bool is_sum_of_fees(double difference, double tolerance,
                                    std::span<const std::size_t> fee_fields) const {
    if (std::abs(difference) < tolerance || fee_fields.empty()) {
      return std::abs(difference) < tolerance;
    }
    const double fee = read_amount(fee_fields.front());
    return (fee != 0 && is_sum_of_fees(difference - fee, tolerance, fee_fields.subspan(1))) ||
           is_sum_of_fees(difference, tolerance, fee_fields.subspan(1));
  }

  [[nodiscard]] std::span<const std::size_t> get_fee_fields() const {
    return std::span(columns_.fee_fields).first(std::min(columns_.fee_fields.size(), kMaxFeeColumnCount));
  }

  // Whether `amount`, after the fees, is the notional times one of `multipliers`.
  [[nodiscard]] bool fits_multiplier(double amount, std::initializer_list<double> multipliers) const {
    return std::ranges::any_of(multipliers, [&](double multiplier) {
      const double expected = notional_ * multiplier;
      return is_sum_of_fees(std::abs(amount - expected), expected * kChargeTolerance, get_fee_fields());
    });
  }

  [[nodiscard]] bool is_near(double amount, double expected) const {
    const auto fee_fields = get_fee_fields();
    const double tolerance = expected * kRatioTolerance + kRoundingTolerance;
    // The fees of a small sale may exceed its proceeds.
    return is_sum_of_fees(std::abs(amount - expected), tolerance, fee_fields) ||
           is_sum_of_fees(amount + expected, tolerance, fee_fields);
  }

  [[nodiscard]] bool is_explained(double amount) const {
    if (is_near(amount, notional_) || std::ranges::any_of(columns_.exchange_rate_fields, [&](std::size_t field) {
          const double rate = estimate_magnitudes(get_field(row_, field))[0];
          return rate > 0 && (is_near(amount, notional_ * rate) || is_near(amount, notional_ / rate));
        })) {
      return true;
    }
    const double ratio = amount / notional_;
    const bool is_within_charges = ratio < kMaxChargedRatio && ratio > 1 / kMaxChargedRatio;
    if (event_.kind != EventKind::kTrade) {
      return is_within_charges;  // A dividend is paid less tax.
    }
    // A charge may blur a common multiplier.
    const bool is_near_multiplier =
        std::ranges::any_of(std::array{0.2, 0.25, 0.5, 1.5},
                            [&](double multiplier) { return std::abs(ratio / multiplier - 1) < 0.005; }) &&
        std::abs(amount - notional_) >= kMaxUnlistedCharge;
    return ratio < kMaxChargedRatio && !may_be_multiplier(ratio) && !is_near_multiplier &&
           !is_power_of_ten(ratio, kRatioTolerance) &&
           (std::abs(amount - notional_) < kMaxUnlistedCharge || columns_.has_other_currency ||
            has_other_currency_sign());
  }

  [[nodiscard]] bool has_other_currency_sign() const {
    return std::ranges::any_of(columns_.amount_fields, [&](std::size_t field) {
      const std::string_view sign = find_currency_sign(get_field(row_, field));
      return !sign.empty() && sign != find_currency_sign(get_field(row_, columns_.fields[kPriceColumn]));
    });
  }

  const CsvRow& row_;
  const CsvColumns& columns_;
  const Event& event_;
  char separator_;
  double price_;
  double notional_;
};

}  // namespace

bool may_be_multiplier(double ratio) {
  constexpr double kTolerance = 0.0005;
  const double quarters = 4 * ratio / std::pow(10.0, std::floor(std::log10(ratio)));
  const double step = quarters < 5.5 ? 1 : 2;
  return std::abs(quarters - step * std::round(quarters / step)) < kTolerance * quarters;
}

bool may_be_payment(const StatedAmount& amount, EventKind kind, double payment) {
  if (payment == 0) {  // Any small amount fits it, so each amount must.
    return std::ranges::all_of(amount.readings, [&](const StatedAmount::Reading& reading) {
      return std::ranges::any_of(amount.readings, [&](const StatedAmount::Reading& other) {
        return other.amount_index == reading.amount_index && fits_payment(amount, other.value, kind, 0);
      });
    });
  }
  const auto fits_loosely = [&](const StatedAmount::Reading& reading) {
    return fits_payment(amount, reading.value, kind, payment);
  };
  const auto is_in_cents = [&](const StatedAmount::Reading& reading) {
    return equals_payment(amount, reading.value, payment / 100, kChargeTolerance) &&
           std::ranges::none_of(amount.readings, [&](const StatedAmount::Reading& other) {
             return other.amount_index == reading.amount_index && fits_loosely(other);
           });
  };
  if (std::ranges::none_of(amount.readings, is_in_cents)) {
    return amount.may_have_other_currency || std::ranges::any_of(amount.readings, fits_loosely);
  }
  // That amount is a charge of 1% only if another one is the payment, before or after that charge.
  // It may also have another currency, at a rate of 100.
  return std::ranges::any_of(amount.readings, [&](const StatedAmount::Reading& reading) {
    return fits_loosely(reading) &&
           (amount.may_have_other_currency || equals_payment(amount, reading.value, payment, 0.01 + kChargeTolerance));
  });
}

bool has_opposite_sign(const StatedAmount& amount, EventKind kind, double payment,
                       const std::vector<std::uint8_t>& is_signed) {
  // Financing changes no cash, and charges may exceed the proceeds of a small position.
  if (kind == EventKind::kFinancing || (payment >= 0 && fits_payment(amount, 0, kind, payment))) {
    return false;
  }
  bool has_fitting_amount = false;
  for (const auto& [value, amount_index] : amount.readings) {
    if (is_signed.at(amount_index) != 0 && fits_payment(amount, value, kind, payment)) {
      if ((value < 0) == (payment < 0)) {
        return false;
      }
      has_fitting_amount = true;
    }
  }
  return has_fitting_amount;
}

StatedAmount AmountChecker::read_stated_amount(const CsvRow& row, const Event& event) const {
  return AmountComparison(row, columns_, event, '.').get_stated_amount(signs_);
}

void AmountChecker::check_event(const CsvRow& row, const Event& event) {
  const std::size_t likely_index = delimiter_ == ';' ? 1 : 0;
  const AmountComparison likely(row, columns_, event, kSeparators[likely_index]);
  const AmountComparison other(row, columns_, event, kSeparators[1 - likely_index]);
  const std::size_t likely_field = likely.find_contradiction();
  const std::size_t other_field = other.find_contradiction();
  if (likely_field != kNoField && other_field != kNoField) {
    throw InputError(likely.describe_contradiction(likely_field));
  }
  const bool is_likely = likely_field != kNoField;
  for (std::size_t index = 0; index < columns_.amount_fields.size(); ++index) {
    if (signs_.has_new_sign(row, event, index) &&
        (is_likely ? other : likely).shows_direction(columns_.amount_fields[index])) {
      signs_.add_sign(row, event, index);
    }
  }
  const std::size_t field = is_likely ? likely_field : other_field;
  const std::size_t index = is_likely ? likely_index : 1 - likely_index;
  if (field == kNoField) {
    return;
  }
  const bool has_groups = get_field(row, field).find(kSeparators[index]) == std::string_view::npos;
  if (std::optional<DeferredError>& error = deferred_errors_[index]; !error || (has_groups && !error->has_groups)) {
    error = {(is_likely ? likely : other).describe_contradiction(field), has_groups};
  }
}

void AmountChecker::finish(std::optional<char> decimal_separator) const {
  if (!decimal_separator && delimiter_ == ',') {
    decimal_separator = '.';
  }
  for (std::size_t index = 0; index < kSeparators.size(); ++index) {
    const std::optional<DeferredError>& error = deferred_errors_[index];
    if (error && decimal_separator == kSeparators[index]) {
      throw InputError(error->message);
    }
    if (error && !decimal_separator && error->has_groups) {
      throw InputError(fmt::format("{}. If that amount has three decimals, pass --decimal-separator {}", error->message,
                                   index == 0 ? "comma" : "point"));
    }
  }
}

std::size_t AmountChecker::get_revision() const noexcept {
  std::size_t revision = signs_.get_revision();
  for (const std::optional<DeferredError>& error : deferred_errors_) {
    revision += !error ? 0 : error->has_groups ? 2 : 1;
  }
  return revision;
}

}  // namespace rankscan::replay
