#include "agent/steal_meter.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <sstream>

namespace rankscan::agent {
namespace {

TEST(StealMeter, RemembersABurstForSixSamplesAndIgnoresIdleTime) {
  StealMeter meter;
  const auto add_sample = [&meter](int user_ticks, int stolen_ticks) {
    std::istringstream stat(
        fmt::format("cpu  {} 0 7 {} 9 0 0 {} 0 0\ncpu0 1", user_ticks, 50 * user_ticks, stolen_ticks));
    meter.add_sample(stat);
    return meter.get_percent();
  };
  EXPECT_EQ(add_sample(100, 900), 0);
  EXPECT_EQ(add_sample(120, 980), 80);
  for (int index = 1; index <= 6; ++index) EXPECT_EQ(add_sample(120 + 100 * index, 980), index < 6 ? 80 : 0);
  EXPECT_EQ(add_sample(2000, 0), 0);
}

}  // namespace
}  // namespace rankscan::agent
