#include "replay/generator.hpp"

#include <fmt/core.h>

#include <numeric>

#include "replay/input/input_error.hpp"
#include "replay/kernel/word_vector.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kColumnWeight = 1U << 16U;

// Zipf weights with a mean of kColumnWeight. Integer arithmetic makes them equal on every machine.
std::vector<std::uint64_t> compute_weights(std::uint32_t book_count) {
  std::vector<std::uint64_t> weights(book_count);
  for (std::uint32_t book = 0; book < book_count; ++book) {
    weights[book] = (std::uint64_t{1} << 32U) / (book + 1);
  }
  const std::uint64_t total = std::accumulate(weights.begin(), weights.end(), std::uint64_t{0});
  for (std::uint64_t& weight : weights) {
    weight = weight * kColumnWeight * book_count / total;
  }
  return weights;
}

}  // namespace

EventGenerator::EventGenerator(std::uint64_t seed, std::uint32_t book_count) : seed_(seed), key_(mix_bits(seed)) {
  if (book_count == 0 || book_count > kMaxBookCount) {
    throw InputError(fmt::format("the book count is {}; it must be from 1 to {}", book_count, kMaxBookCount));
  }
  std::vector<std::uint64_t> weights = compute_weights(book_count);
  std::vector<std::uint16_t> underfull;
  std::vector<std::uint16_t> overfull;
  for (std::uint32_t index = 0; index < book_count; ++index) {
    const auto book = static_cast<std::uint16_t>(index);
    columns_.push_back({0, book});
    (weights[book] < kColumnWeight ? underfull : overfull).push_back(book);
  }
  while (!underfull.empty() && !overfull.empty()) {
    const std::uint16_t book = underfull.back();
    const std::uint16_t alias = overfull.back();
    underfull.pop_back();
    columns_[book] = {static_cast<std::uint16_t>(weights[book]), alias};
    weights[alias] -= kColumnWeight - weights[book];
    if (weights[alias] < kColumnWeight) {
      overfull.pop_back();
      underfull.push_back(alias);
    }
  }
}

#if defined(__x86_64__)
// get_event for eight indices at a time.
[[gnu::hot]] RANKSCAN_TARGET_AVX512 void EventGenerator::generate_block_avx512(std::uint64_t first_index,
                                                                               EventBlock& block) const noexcept {
  // Indexed by the selector modulo 32. The last selector of a trade stands for all of them.
  struct KindTables {
    alignas(64) std::array<std::uint32_t, 32> kinds, quantities, cent_prices;
  };
  static constexpr KindTables kTables = [] {
    KindTables tables{};
    for (std::uint64_t selector = kTradeSelectorCount - 1; selector < 256; ++selector) {
      const Event event = selector < kTradeSelectorCount ? Event{.price = kCent}
                                                         : make_book_event(selector - kTradeSelectorCount, kCent, 0);
      tables.kinds[selector % 32] = static_cast<std::uint32_t>(event.kind);
      tables.quantities[selector % 32] = static_cast<std::uint32_t>(event.quantity);
      tables.cent_prices[selector % 32] = static_cast<std::uint32_t>(event.price);
    }
    return tables;
  }();
  const std::span columns(columns_);
  const std::size_t event_count = block.event_count;
  const __m512i last_trade_selector = _mm512_set1_epi64(kTradeSelectorCount - 1);
  WordVector counters = kWordIndices * kWeylIncrement + (key_ + first_index * kWeylIncrement);
  for (std::size_t first = 0; first < event_count; first += kVectorWordCount) {
    WordVector bits = (counters ^ counters >> 30U) * kFirstMultiplier;
    bits = (bits ^ bits >> 27U) * kSecondMultiplier;
    bits ^= bits >> 31U;
    counters += kVectorWordCount * kWeylIncrement;

    const WordVector scaled = multiply_low_halves(bits >> 40U, WordVector{} + columns.size());
    const WordVector column = look_up_words(columns, scaled >> 24U);
    const WordVector books = (scaled >> 8U & 0xffffU) >= (column & 0xffffU) ? column >> 32U : scaled >> 24U;

    const __m512i selectors = _mm512_maskz_max_epu64(0xff, __m512i(bits & 0xffU), last_trade_selector);
    const auto look_up_kind = [selectors](const std::array<std::uint32_t, 32>& table) RANKSCAN_TARGET_AVX512 {
      return WordVector(
          _mm512_permutex2var_epi32(_mm512_load_si512(table.data()), selectors, _mm512_load_si512(&table[16])));
    };
    const __m512i hundredths = __m512i(bits << 40U) >> 48U | 1;
    store_words(&block.quantities[first],
                WordVector(_mm512_mask_mul_epi32(__m512i(look_up_kind(kTables.quantities)),
                                                 _mm512_cmpeq_epi64_mask(selectors, last_trade_selector), hundredths,
                                                 _mm512_set1_epi64(kQuantityScale / 100))));
    store_words(&block.prices[first],
                multiply_low_halves((bits >> 24U & 0xfffU) + 10'000, look_up_kind(kTables.cent_prices)));
    store_words(&block.tags[first], books | look_up_kind(kTables.kinds) << 32U);
  }
}
#endif

[[gnu::hot]] void EventGenerator::generate_block(std::uint64_t first_index, EventBlock& block) const noexcept {
#if defined(__x86_64__)
  if (has_instruction_set(InstructionSet::kAvx512)) return generate_block_avx512(first_index, block);
#endif
  for (std::size_t index = 0; index < block.event_count; ++index)
    block.set_event(index, get_event(first_index + index));
}

}  // namespace rankscan::replay
