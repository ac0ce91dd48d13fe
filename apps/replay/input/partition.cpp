#include "replay/input/partition.hpp"

#include <algorithm>

namespace rankscan::replay {
namespace {

// The load repeats every 16 ranks, with the weights 2 0 1 3 2 0 8 1 2 0 4 2 1 0 4 2. Their prefix sums are packed
// into two constants, a byte each, so that a lookup touches no memory.
constexpr std::uint64_t kLoadPeriod = 16;
constexpr std::uint64_t kPeriodWeight = 32;
constexpr std::uint64_t kLowerPrefixSums = 0x1008080603020200;
constexpr std::uint64_t kUpperPrefixSums = 0x1e1a1a1917131311;

std::uint64_t get_weight_before(std::uint64_t index) noexcept {
  const std::uint64_t prefix_sums = index % kLoadPeriod < 8 ? kLowerPrefixSums : kUpperPrefixSums;
  return index / kLoadPeriod * kPeriodWeight + ((prefix_sums >> (index % 8 * 8)) & 0xffU);
}

std::uint64_t scale_count(std::uint64_t count, std::uint64_t numerator, std::uint64_t denominator) noexcept {
  std::uint64_t product = 0;
  if (!__builtin_mul_overflow(count, numerator, &product)) {
    return product / denominator;
  }
  return static_cast<std::uint64_t>(static_cast<__uint128_t>(count) * numerator / denominator);
}

constexpr std::uint64_t kStandardStepLength = 150'000;

std::uint64_t count_steps(std::uint64_t event_count, std::uint64_t step_length) noexcept {
  return std::clamp<std::uint64_t>((event_count + step_length - 1) / step_length, 1, kMaxStepCount);
}

}  // namespace

[[gnu::hot]] EventRange Partition::get_range(std::uint64_t step, std::uint64_t rank) const noexcept {
  const std::uint64_t begin = scale_count(event_count, step, step_count);
  const std::uint64_t length = scale_count(event_count, step + 1, step_count) - begin;
  // No two adjacent weights are 0, so two or more ranks have a positive total weight.
  const bool is_weighted = is_uneven && rank_count > 1;
  const std::uint64_t rotation = step * 7 % kLoadPeriod;
  const auto get_weight = [&](std::uint64_t index) {
    return is_weighted ? get_weight_before(index + rotation) - get_weight_before(rotation) : index;
  };
  const std::uint64_t total_weight = get_weight(rank_count);
  return {begin + scale_count(length, get_weight(rank), total_weight),
          begin + scale_count(length, get_weight(rank + 1), total_weight)};
}

std::uint64_t Partition::get_step_begin(std::uint64_t step) const noexcept {
  return scale_count(event_count, step, step_count);
}

std::uint64_t Partition::find_step(std::uint64_t event_index) const noexcept {
  return static_cast<std::uint64_t>((static_cast<__uint128_t>(event_index + 1) * step_count - 1) / event_count);
}

std::uint64_t get_standard_step_count(std::uint64_t event_count) noexcept {
  return count_steps(event_count, kStandardStepLength);
}

std::uint64_t choose_step_count(std::uint64_t event_count, std::uint64_t rank_count,
                                std::uint64_t book_count) noexcept {
  const std::uint64_t step_length = std::max(std::min<std::uint64_t>(kStandardStepLength, 4096 * rank_count),
                                             book_count > 256 ? book_count * rank_count : 0);
  return count_steps(event_count, step_length);
}

}  // namespace rankscan::replay
