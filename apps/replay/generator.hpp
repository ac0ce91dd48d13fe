// Synthetic events. Event i is a pure function of the seed, the book count and i, so any rank computes any range.
#pragma once

#include <cstdint>
#include <vector>

#include "replay/kernel/event_block.hpp"

namespace rankscan::replay {

// Book b has a probability proportional to 1 / (b + 1). Of 256 events, 232 are trades, 7 close-outs and 1 a 2:1 split.
// A close-out resets the position, so k splits accumulate with probability 8^-k; a coefficient overflows at k = 26.
class EventGenerator {
 public:
  // Changes whenever get_event does, so that a checkpoint of other events is refused. Stored records name it too, so
  // RecordDecoder then needs the earlier function.
  static constexpr std::uint64_t kVersion = 1;
  static constexpr std::uint32_t kMaxBookCount = 4096;

  EventGenerator(std::uint64_t seed, std::uint32_t book_count);

  [[nodiscard]] std::uint64_t get_seed() const noexcept { return seed_; }
  [[nodiscard]] std::size_t get_book_count() const noexcept { return columns_.size(); }

  [[nodiscard]] Event get_event(std::uint64_t index) const noexcept {
    const std::uint64_t bits = mix_bits(key_ + index * kWeylIncrement);
    const std::uint32_t book = choose_book(bits >> 40U);
    const auto cents = static_cast<std::int64_t>(10'000 + ((bits >> 24U) & 0xfffU));
    const std::uint64_t selector = bits & 0xffU;
    if (selector < kTradeSelectorCount) [[likely]] {
      const std::int64_t hundredths = static_cast<std::int16_t>(bits >> 8U) | 1;
      return {hundredths * (kQuantityScale / 100), cents * kCent, book, EventKind::kTrade};
    }
    return make_book_event(selector - kTradeSelectorCount, cents * kCent, book);
  }

  // Sets the events of `block` to those from `first_index` on.
  void generate_block(std::uint64_t first_index, EventBlock& block) const noexcept;

 private:
  static constexpr std::uint64_t kWeylIncrement = 0x9e3779b97f4a7c15;
  static constexpr std::uint64_t kFirstMultiplier = 0xbf58476d1ce4e5b9;
  static constexpr std::uint64_t kSecondMultiplier = 0x94d049bb133111eb;
  static constexpr std::uint64_t kTradeSelectorCount = 232;
  static constexpr std::int64_t kCent = kPriceScale / 100;

  // One column of Walker's alias table: its own book below `threshold`, otherwise `alias`.
  struct Column {
    std::uint32_t threshold = 0;
    std::uint32_t alias = 0;
  };

  // The output function of SplitMix64.
  static constexpr std::uint64_t mix_bits(std::uint64_t bits) noexcept {
    bits = (bits ^ (bits >> 30U)) * kFirstMultiplier;
    bits = (bits ^ (bits >> 27U)) * kSecondMultiplier;
    return bits ^ (bits >> 31U);
  }

  static constexpr Event make_book_event(std::uint64_t selector, std::int64_t price, std::uint32_t book) noexcept {
    if (selector < 8) {
      return {0, price / 10'000, book, EventKind::kFinancing};
    }
    if (selector < 15) {
      return {0, price, book, EventKind::kCloseOut};
    }
    if (selector < 19) {
      return {0, price / 100, book, EventKind::kDividend};
    }
    return selector < 23 ? Event{0, 0, book, EventKind::kFeeSettlement} : Event{2, 0, book, EventKind::kSplit};
  }

  // `uniform` has 24 bits. The selection is arithmetic because a branch on it would be unpredictable.
  [[nodiscard]] std::uint32_t choose_book(std::uint64_t uniform) const noexcept {
    const std::uint64_t scaled = uniform * columns_.size();
    const auto index = static_cast<std::uint32_t>(scaled >> 24U);
    const Column column = columns_[index];
    const auto is_alias = static_cast<std::uint32_t>(static_cast<std::uint16_t>(scaled >> 8U) >= column.threshold);
    return index ^ ((index ^ column.alias) & (0U - is_alias));
  }

  void generate_block_avx512(std::uint64_t first_index, EventBlock& block) const noexcept;

  std::uint64_t seed_;
  std::uint64_t key_;
  std::vector<Column> columns_;
};

}  // namespace rankscan::replay
