#include "loop/speculation/cost_sampler.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "loop/block/block_codec.hpp"
#include "system/clock.hpp"

namespace rankscan::loop {
namespace {

using detail::ElementCosts;

TEST(ElementCosts, LevelsAscendAndRestoreAValueToWithinAnEighth) {
  EXPECT_EQ(ElementCosts::convert_to_value(0), 0U);
  std::uint8_t previous_level = 1;
  for (std::uint64_t value = 1; value >> ElementCosts::kMaxBitWidth == 0; value += 1 + value / 37) {
    const std::uint8_t level = ElementCosts::convert_to_level(value);
    ASSERT_GE(level, previous_level);
    ASSERT_NEAR(static_cast<double>(ElementCosts::convert_to_value(level)) / static_cast<double>(value), 1, 0.125);
    previous_level = level;
  }
  EXPECT_EQ(ElementCosts::convert_to_level(UINT64_MAX), previous_level);
}

// A preemption lengthens a sample, so the least of many results counts.
TEST(CostSampler, ASlowFirstApplicationIsAveragedWithLaterOnes) {
  constexpr Nanoseconds kColdNs = 20'000;
  Nanoseconds warm_time = 0;
  const auto add = [&](std::uint64_t lower, std::uint64_t upper) {
    while (get_monotonic_time() < warm_time) {
    }
    return lower + upper;
  };
  const auto sum = make_operator("sum", std::uint64_t{0}, add, {.is_exact = true});
  const BlockOperator operation(sum.get_view(), sizeof(std::uint64_t));
  const BlockCodec codec(operation);
  const AlignedBuffer input = operation.allocate_blocks(1);
  const AlignedBuffer result = operation.allocate_blocks(1);
  operation.initialize_block(0, input.get());
  *operation.get_vector(input.get()) = std::byte{1};
  CostSampler sampler(operation, codec);
  std::uint64_t least_ns = UINT64_MAX;
  for (int batch = 0; batch < 100; ++batch) {
    sampler.request_sample();
    warm_time = get_monotonic_time() + kColdNs;
    while (sampler.needs_sample()) sampler.combine_block(input.get(), input.get(), result.get());
    if (batch > 0) least_ns = std::min(least_ns, ElementCosts::convert_to_value(sampler.get_costs().application_level));
  }
  EXPECT_GT(least_ns, 0U);
  EXPECT_LT(least_ns, kColdNs / 2);
}

}  // namespace
}  // namespace rankscan::loop
