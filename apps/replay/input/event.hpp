// The events of a replay and the decimal scales of their values. Every event is an integer affine map on a book's
// (position, cash, fees), so no result depends on how the events are divided among ranks.
#pragma once

#include <cstddef>
#include <cstdint>

namespace rankscan::replay {

// A value with N decimals is stored as the integer value * 10^N.
inline constexpr int kQuantityDecimals = 8;  // Also of a position.
inline constexpr int kPriceDecimals = 8;
inline constexpr int kMoneyDecimals = kQuantityDecimals + kPriceDecimals;  // Cash and fees: quantity * price is exact.
inline constexpr int kDeclaredFeeDecimals = kPriceDecimals;
inline constexpr std::int64_t kQuantityScale = 100'000'000;
inline constexpr std::int64_t kPriceScale = 100'000'000;

inline constexpr std::size_t kMaxBookCount = 65'536;
inline constexpr std::size_t kMaxSymbolBytes = 255;  // Of a book name: the symbol, and the account with its separator.

enum class EventKind : std::uint8_t {
  kTrade,          // position += quantity; cash -= quantity * price; fees += its fee. A sale has quantity < 0.
  kFinancing,      // fees += position * price, where price is the charge for one unit held.
  kDividend,       // cash += (quantity, or position if that is 0) * price, where price is the payment for one unit.
  kSplit,          // position *= quantity, where quantity is an unscaled integer ratio of at least 1.
  kFeeSettlement,  // cash -= fees; fees = 0.
  kCloseOut,       // cash += position * price; position = 0. No fee is charged.
};
inline constexpr EventKind kLastEventKind = EventKind::kCloseOut;

// The fee of a trade. Any other event has kComputed, and no fee.
enum class FeeKind : std::uint8_t {
  kComputed,  // compute_fee at the book's rate in that step.
  kDeclared,  // Event::declared_fee, whatever the rate is.
  kRefunded,  // Minus compute_fee at the rate without a surcharge: the trade reverses one whose fee was computed.
};
inline constexpr FeeKind kLastFeeKind = FeeKind::kRefunded;

// A field that the kinds do not use is 0. No field is INT64_MIN, so each can be negated.
struct Event {
  std::int64_t quantity = 0;
  std::int64_t price = 0;
  std::uint32_t book = 0;  // Index into the symbol table.
  EventKind kind = EventKind::kTrade;
  FeeKind fee_kind = FeeKind::kComputed;
  std::int64_t declared_fee = 0;  // With kDeclaredFeeDecimals. It is negative for a rebate or a refund.

  friend bool operator==(const Event&, const Event&) = default;
};

}  // namespace rankscan::replay
