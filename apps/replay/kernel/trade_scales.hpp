// Prices packed trades from their unscaled values, with one 64-bit product each and without a division.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>

#include "replay/input/binary/event_run.hpp"
#include "replay/input/fee.hpp"

namespace rankscan::replay {

// With the unscaled quantity q and price p, a trade's quantity is q·quantity, its notional is q·p·notional, and its
// computed fee is exactly |q·p|·fee·FeeRate::numerator. Each of q·quantity, q·p and fee·numerator fits 63 bits.
struct TradeScales {
  std::int64_t quantity = 0;
  std::int64_t notional = 0;
  std::uint64_t fee = 0;
  std::int64_t declared_fee = 0;  // An unscaled declared fee times this is Event::declared_fee.
};

// An upper bound of the bit width of every unscaled value's magnitude, or 64 if a scaled value might not fit 63 bits.
[[nodiscard]] inline unsigned bound_unscaled_width(const PackedColumn& column) noexcept {
  const Int128 least = static_cast<std::int64_t>(column.base);
  const Int128 magnitude = std::max(-least, least + column.mask);
  if (magnitude > INT64_MAX || magnitude * get_power_of_ten(column.exponent) > INT64_MAX) return 64;
  return static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(magnitude)));
}

// Returns nullopt if the values can be too large, or have so many decimals that a fee can need rounding.
[[nodiscard]] inline std::optional<TradeScales> find_trade_scales(const PackedTrades& trades) noexcept {
  constexpr unsigned kFeeRateDecimals = 8;
  static_assert(kFeeRateScale == 100'000'000);
  const unsigned exponent = trades.quantities.exponent + trades.prices.exponent;
  const std::optional<PackedColumn>& fees = trades.declared_fees;
  if (exponent > kMaxDecimalExponent || (fees ? bound_unscaled_width(*fees) > 63 : exponent < kFeeRateDecimals) ||
      bound_unscaled_width(trades.quantities) + bound_unscaled_width(trades.prices) > 63) {
    return std::nullopt;
  }
  return TradeScales{.quantity = get_power_of_ten(trades.quantities.exponent),
                     .notional = get_power_of_ten(exponent),
                     .fee = fees ? 0 : static_cast<std::uint64_t>(get_power_of_ten(exponent - kFeeRateDecimals)),
                     .declared_fee = fees ? get_power_of_ten(fees->exponent) : 0};
}

}  // namespace rankscan::replay
