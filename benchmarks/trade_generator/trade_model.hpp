// A synthetic night of a matching engine. Each row is a function of its index, so any host can write any file.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace rankscan::benchmarks {

struct TradeRow {
  std::uint64_t trade_id = 0;  // The row index of the trade, also in its cancellation.
  std::uint64_t order_id = 0;  // Rises with the trades, but each order has rested for a random time.
  std::uint64_t time_ns = 0;
  std::uint64_t account = 0;
  std::uint64_t symbol = 0;
  std::uint64_t venue = 0;    // Below 4.
  std::int64_t quantity = 0;  // Negative for a sale.
  std::int64_t price_cents = 0;
  bool is_cancellation = false;
};

// The finalizer of SplitMix64.
constexpr std::uint64_t hash_integer(std::uint64_t value) noexcept {
  value ^= value >> 30;
  value *= 0xbf58476d1ce4e5b9;
  value ^= value >> 27;
  value *= 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Accounts and symbols have Zipf distributions. The first row of every block but the first cancels an earlier trade.
struct TradeModel {
  static constexpr std::uint64_t kBlockRowCount = 4096;
  static constexpr std::uint64_t kRowIntervalNs = 2500;
  static constexpr std::uint64_t kRestingOrderCount = 50'000;

  std::uint64_t seed = 1;
  std::uint64_t account_count = 8;
  std::uint64_t symbol_count = 8;

  [[nodiscard]] TradeRow make_row(std::uint64_t index) const {
    TradeRow row{.is_cancellation = index >= kBlockRowCount && index % kBlockRowCount == 0};
    row.trade_id = row.is_cancellation ? find_cancelled_row(index) : index;
    row.time_ns = index * kRowIntervalNs + hash_integer(index) % kRowIntervalNs;
    const std::uint64_t book_bits = hash_integer(hash_integer(seed) + row.trade_id);
    const std::uint64_t order_bits = hash_integer(book_bits + 1);
    row.symbol = sample_zipf(static_cast<std::uint32_t>(book_bits), symbol_count);
    row.account = sample_zipf(static_cast<std::uint32_t>(book_bits >> 32), account_count);
    row.order_id = row.trade_id + hash_integer(book_bits + 2) % kRestingOrderCount;
    row.venue = order_bits >> 62;
    const bool is_round_lot = order_bits % 2 != 0;
    row.quantity = static_cast<std::int64_t>(is_round_lot ? (order_bits / 2 % 20 + 1) * 100 : order_bits / 2 % 999 + 1);
    if ((order_bits >> 61) % 2 == 0) row.quantity = -row.quantity;
    const std::uint64_t base_price = hash_integer(seed + row.symbol) % 49'000 + 1000;
    row.price_cents = static_cast<std::int64_t>(base_price + (order_bits >> 24) % 400);
    return row;
  }

 private:
  static std::uint64_t sample_zipf(std::uint32_t random_bits, std::uint64_t count) {
    const double rank = std::pow(static_cast<double>(count + 1), std::ldexp(random_bits, -32));
    return std::min(static_cast<std::uint64_t>(rank), count) - 1;
  }

  // Block b reaches back 2^(b mod 16) blocks, up to 134 million rows. Each of the 16 distances has its own 250 rows of
  // the target block, so that no trade is cancelled twice.
  [[nodiscard]] std::uint64_t find_cancelled_row(std::uint64_t index) const {
    constexpr std::uint64_t kRowsPerDistance = 250;
    const std::uint64_t block = index / kBlockRowCount;
    const std::uint64_t exponent = block % 16;
    const std::uint64_t distance = block >> exponent == 0 ? 1 : std::uint64_t{1} << exponent;
    const std::uint64_t offset = exponent * kRowsPerDistance + hash_integer(seed ^ index) % kRowsPerDistance;
    return (block - distance) * kBlockRowCount + offset + 1;
  }
};

}  // namespace rankscan::benchmarks
