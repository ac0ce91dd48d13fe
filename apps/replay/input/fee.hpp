// The fee of one trade: |quantity * price| * rate, rounded half up to kMoneyDecimals. It depends on that trade alone,
// and is exact whenever the quantity, the price and the rate in basis points have at most 12 decimals together.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <string_view>

#include "rankscan/affine.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

inline constexpr int kFeeBpsDecimals = 4;
inline constexpr std::uint64_t kFeeRateScale = 100'000'000;  // 10,000 basis points with kFeeBpsDecimals decimals.

struct FeeRate {
  std::uint64_t numerator = 0;  // Over kFeeRateScale, and at most kFeeRateScale. One basis point is 10,000.

  friend bool operator==(const FeeRate&, const FeeRate&) = default;
};

// Parses basis points from 0 to 10,000 with at most kFeeBpsDecimals decimals. Throws InputError.
[[nodiscard]] FeeRate parse_fee_bps(std::string_view text);

// Cannot overflow: the fee is at most the notional, which is below 2^126.
[[nodiscard]] inline Int128 compute_fee(std::int64_t quantity, std::int64_t price, FeeRate rate) noexcept {
  const auto units = static_cast<std::uint64_t>(std::abs(quantity));
  const auto unit_price = static_cast<std::uint64_t>(std::abs(price));
  // Prices and rates rarely use all their decimals, and then the fee of one unit is exact.
  std::uint64_t product = 0;
  if (!__builtin_mul_overflow(unit_price, rate.numerator, &product)) [[likely]] {
    if (const std::uint64_t quotient = product / kFeeRateScale; quotient * kFeeRateScale == product) [[likely]] {
      return static_cast<Int128>(static_cast<__uint128_t>(units) * quotient);
    }
  }
  // Splitting each factor at the scale leaves only 64-bit divisions by a constant, which compile to multiplications.
  const std::uint64_t fraction_product = unit_price % kFeeRateScale * rate.numerator;
  const std::uint64_t unit_fee = unit_price / kFeeRateScale * rate.numerator + fraction_product / kFeeRateScale;
  const std::uint64_t remainder = fraction_product % kFeeRateScale;
  const std::uint64_t remainder_fee =
      units / kFeeRateScale * remainder + (units % kFeeRateScale * remainder + kFeeRateScale / 2) / kFeeRateScale;
  return static_cast<Int128>(static_cast<__uint128_t>(units) * unit_fee + remainder_fee);
}

// `base_rate` is `rate` without its surcharge.
[[nodiscard]] inline Int128 compute_trade_fee(const Event& trade, FeeRate rate, FeeRate base_rate) noexcept {
  if (trade.fee_kind == FeeKind::kComputed) [[likely]] {
    return compute_fee(trade.quantity, trade.price, rate);
  }
  return trade.fee_kind == FeeKind::kDeclared ? Int128{trade.declared_fee} * kQuantityScale
                                              : -compute_fee(trade.quantity, trade.price, base_rate);
}

}  // namespace rankscan::replay
