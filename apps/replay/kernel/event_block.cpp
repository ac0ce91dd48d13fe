#include "replay/kernel/event_block.hpp"

#include <bit>

#include "replay/kernel/word_vector.hpp"

namespace rankscan::replay {
namespace {

inline void price_trade(std::span<const FeeRate> fee_rates, std::size_t index, EventBlock& block) {
  const Event event = block.get_event(index);
  block.notionals[index] = Int128{event.quantity} * event.price;
  block.fees[index] = compute_fee(event.quantity, event.price, fee_rates[fee_rates.size() == 1 ? 0 : event.book]);
}

#if defined(__x86_64__)
// Below this, the error of a product's estimate is less than 2^61.
constexpr double kMaxProduct = 0x1p110;
// Below this, a unit fee's estimate is within 2 of the quotient, so a congruence modulo 2^64 proves that it is exact.
constexpr double kMaxUnitFee = 0x1p50;

RANKSCAN_TARGET_AVX512 WordVector round_to_words(__m512d values) {
  return WordVector(_mm512_cvt_roundpd_epi64(values, _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC));
}

// No instruction gives the high word of a 64-bit product. It is what the estimate has beyond the exact low word.
RANKSCAN_TARGET_AVX512 void store_products(WordVector low_words, __m512d estimates, std::size_t first,
                                           EventBlock::Column<Int128>& column) {
  const WordVector high_words = round_to_words((estimates - _mm512_cvtepu64_pd(__m512i(low_words))) * 0x1p-64);
  store_words(&column[first], __builtin_shufflevector(low_words, high_words, 0, 8, 1, 9, 2, 10, 3, 11));
  store_words(&column[first + 4], __builtin_shufflevector(low_words, high_words, 4, 12, 5, 13, 6, 14, 7, 15));
}

[[gnu::hot]] RANKSCAN_TARGET_AVX512 void price_trades_avx512(std::span<const FeeRate> fee_rates, EventBlock& block) {
  std::uint64_t inexact_trades = 0;
  for (std::size_t first = 0; first < block.event_count; first += kVectorWordCount) {
    const __mmask8 valid = make_prefix_mask(block.event_count - first);
    const __m512i quantities = _mm512_maskz_load_epi64(valid, &block.quantities[first]);
    const __m512i prices = _mm512_maskz_load_epi64(valid, &block.prices[first]);
    const __m512i tags = _mm512_maskz_load_epi64(valid, &block.tags[first]);
    const WordVector rates = fee_rates.size() == 1 ? WordVector{} + fee_rates[0].numerator
                                                   : look_up_words(fee_rates, WordVector(tags) & UINT32_MAX);
    const __m512d quantity_estimates = _mm512_cvtepi64_pd(quantities);
    const __m512d price_estimates = _mm512_cvtepi64_pd(prices);
    const __m512d notionals = quantity_estimates * price_estimates;
    store_products(WordVector(quantities) * WordVector(prices), notionals, first, block.notionals);

    const __m512d unit_fee_estimates =
        _mm512_abs_pd(price_estimates) * (_mm512_cvtepu64_pd(__m512i(rates)) * (1.0 / kFeeRateScale));
    const WordVector unit_fees = round_to_words(unit_fee_estimates);
    store_products(WordVector(_mm512_maskz_abs_epi64(0xff, quantities)) * unit_fees,
                   _mm512_abs_pd(quantity_estimates) * _mm512_cvtepu64_pd(__m512i(unit_fees)), first, block.fees);

    __mmask8 exact = _mm512_cmpeq_epi64_mask(__m512i(unit_fees * kFeeRateScale),
                                             __m512i(WordVector(_mm512_maskz_abs_epi64(0xff, prices)) * rates));
    exact = _mm512_mask_cmplt_pd_mask(exact, unit_fee_estimates, _mm512_set1_pd(kMaxUnitFee));
    exact = _mm512_mask_cmplt_pd_mask(exact, _mm512_abs_pd(notionals), _mm512_set1_pd(kMaxProduct));
    const std::uint64_t trades = _mm512_cmple_epu64_mask(tags, _mm512_set1_epi64(UINT32_MAX));
    inexact_trades |= (trades & ~std::uint64_t{exact}) << first;
  }
  for (; inexact_trades != 0; inexact_trades &= inexact_trades - 1)
    price_trade(fee_rates, std::countr_zero(inexact_trades), block);
}
#endif

}  // namespace

[[gnu::hot]] void price_trades(std::span<const FeeRate> fee_rates, EventBlock& block) noexcept {
#if defined(__x86_64__)
  if (has_instruction_set(InstructionSet::kAvx512)) return price_trades_avx512(fee_rates, block);
#endif
  for (std::size_t index = 0; index < block.event_count; ++index) {
    price_trade(fee_rates, index, block);
  }
}

void apply_explicit_fees(FeeRate base_rate, EventBlock& block) noexcept {
  for (std::uint64_t mask = block.explicit_fee_mask; mask != 0; mask &= mask - 1) {
    const std::size_t index = std::countr_zero(mask);
    Event trade = block.get_event(index);
    trade.fee_kind = block.fee_kinds[index];
    trade.declared_fee = block.declared_fees[index];
    block.fees[index] = compute_trade_fee(trade, base_rate, base_rate);
  }
}

}  // namespace rankscan::replay
