#include "replay/surcharge.hpp"

#include <fmt/core.h>

#include "replay/input/decimal.hpp"
#include "replay/input/event.hpp"
#include "replay/input/option_error.hpp"

namespace rankscan::replay {
namespace {

std::int64_t parse_option(std::string_view name, std::string_view text, int decimals, std::int64_t max_value) {
  const ParsedDecimal parsed = parse_decimal(text, decimals);
  if (parsed.error != DecimalError::kNone || parsed.value < 0 || parsed.value > max_value) {
    throw OptionError(fmt::format("{} is '{}'; expected a number from 0 to {} with at most {} decimals", name, text,
                                  format_decimal(max_value, decimals), decimals));
  }
  return parsed.value;
}

}  // namespace

Surcharge parse_surcharge(std::string_view position_limit, std::string_view surcharge_bps, FeeRate base_rate) {
  // The two rates together are at most the notional, as compute_fee requires.
  const auto max_rate = static_cast<std::int64_t>(kFeeRateScale - base_rate.numerator);
  return {parse_option("--position-limit", position_limit, kQuantityDecimals, INT64_MAX),
          {static_cast<std::uint64_t>(parse_option("--surcharge-bps", surcharge_bps, kFeeBpsDecimals, max_rate))}};
}

}  // namespace rankscan::replay
