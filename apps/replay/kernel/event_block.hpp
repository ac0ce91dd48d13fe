// Consecutive events in columns, with the effects of their trades. Nothing here depends on a book's state, so it is
// computed for eight events at a time where the processor has AVX-512.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "replay/input/event.hpp"
#include "replay/input/fee.hpp"

namespace rankscan::replay {

// The second word of a record of leg 0.
[[nodiscard]] constexpr std::uint64_t make_tag(std::uint32_t book, EventKind kind) noexcept {
  return book | std::uint64_t{static_cast<std::uint8_t>(kind)} << 32U;
}

struct EventBlock {
  static constexpr std::size_t kCapacity = 64;
  template <typename T>
  using Column = std::array<T, kCapacity>;

  alignas(64) Column<std::int64_t> quantities;
  Column<std::int64_t> prices;
  Column<std::uint64_t> tags;
  Column<Int128> notionals;  // Of trades only, like the fees.
  Column<Int128> fees;
  Column<std::int64_t> declared_fees;  // Only of the trades in `explicit_fee_mask`, like the fee kinds.
  Column<FeeKind> fee_kinds;
  std::size_t event_count;
  std::uint64_t explicit_fee_mask = 0;  // Bit i is set if event i is a trade whose fee is not FeeKind::kComputed.

  // Empties the mask. The events must then be set, each once.
  void reset(std::size_t new_event_count) noexcept {
    event_count = new_event_count;
    explicit_fee_mask = 0;
  }
  // Without its fee.
  [[nodiscard]] Event get_event(std::size_t index) const noexcept {
    return {quantities[index], prices[index], static_cast<std::uint32_t>(tags[index]),
            static_cast<EventKind>(tags[index] >> 32U)};
  }
  void set_event(std::size_t index, const Event& event) noexcept {
    quantities[index] = event.quantity;
    prices[index] = event.price;
    tags[index] = make_tag(event.book, event.kind);
    if (event.fee_kind != FeeKind::kComputed) [[unlikely]] {
      explicit_fee_mask |= std::uint64_t{1} << index;
      fee_kinds[index] = event.fee_kind;
      declared_fees[index] = event.declared_fee;
    }
  }
};

// Sets the notionals and the fees. `fee_rates` has one rate for each book, or one for all.
void price_trades(std::span<const FeeRate> fee_rates, EventBlock& block) noexcept;
// Replaces the fees that price_trades has set for the trades in block.explicit_fee_mask.
void apply_explicit_fees(FeeRate base_rate, EventBlock& block) noexcept;

}  // namespace rankscan::replay
