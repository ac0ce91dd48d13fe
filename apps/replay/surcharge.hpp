// The rule that makes a step depend on the result of earlier steps.
#pragma once

#include <cstdint>
#include <string_view>

#include "replay/input/fee.hpp"

namespace rankscan::replay {

// A book whose absolute position exceeds `position_limit` at the start of a step pays `rate` on top of the fee on that
// step's trades.
struct Surcharge {
  std::int64_t position_limit = 0;  // With kQuantityDecimals decimals; not negative.
  FeeRate rate;

  [[nodiscard]] bool is_enabled() const noexcept { return rate.numerator != 0; }
};

// Parses --position-limit and --surcharge-bps. Throws InputError.
[[nodiscard]] Surcharge parse_surcharge(std::string_view position_limit, std::string_view surcharge_bps,
                                        FeeRate base_rate);

}  // namespace rankscan::replay
