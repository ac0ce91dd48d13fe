#include "storage/format/step_set.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>

namespace rankscan::storage {
namespace {

TEST(StepSet, AgreesWithABitVector) {
  EXPECT_TRUE(rc::check([] {
    constexpr std::uint64_t kStepCount = 24;
    StepSet steps;
    std::vector<bool> expected(kStepCount);
    for (int count = *rc::gen::inRange(0, 8); count > 0; --count) {
      const auto begin = *rc::gen::inRange<std::uint64_t>(0, kStepCount);
      const auto end = std::min(kStepCount, begin + *rc::gen::inRange<std::uint64_t>(0, 6));
      steps.insert({begin, end});
      std::fill(expected.begin() + begin, expected.begin() + end, true);
    }
    const StepSet complement = steps.get_complement(kStepCount);
    for (std::uint64_t begin = 0; begin < kStepCount; ++begin) {
      for (std::uint64_t end = begin; end <= kStepCount; ++end) {
        const std::uint64_t count = std::count(expected.begin() + begin, expected.begin() + end, true);
        RC_ASSERT(steps.contains({begin, end}) == (count == end - begin));
        RC_ASSERT(complement.contains({begin, end}) == (count == 0));
      }
    }
  }));
}

}  // namespace
}  // namespace rankscan::storage
