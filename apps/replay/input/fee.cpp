#include "replay/input/fee.hpp"

#include <fmt/format.h>

#include "replay/input/decimal.hpp"
#include "replay/input/option_error.hpp"

namespace rankscan::replay {

FeeRate parse_fee_bps(std::string_view text) {
  const ParsedDecimal parsed = parse_decimal(text, kFeeBpsDecimals);
  if (parsed.error != DecimalError::kNone || parsed.value < 0 || parsed.value > std::int64_t{kFeeRateScale}) {
    throw OptionError(fmt::format("--fee-bps is '{}'; expected a number from 0 to 10000 with at most {} decimals", text,
                                  kFeeBpsDecimals));
  }
  return {.numerator = static_cast<std::uint64_t>(parsed.value)};
}

}  // namespace rankscan::replay
