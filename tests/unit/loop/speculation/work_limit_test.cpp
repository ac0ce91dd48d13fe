#include "loop/speculation/work_limit.hpp"

#include <gtest/gtest.h>

namespace rankscan::loop {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

TEST(WorkLimit, CountsTheTurnsAndTheScan) {
  WorkLimit limit;
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(limit.get_window_limit(1, 1), kNoWindowLimit);
    limit.add_batch(milliseconds(100), 100, microseconds(500));
  }
  EXPECT_EQ(limit.get_window_limit(1, 1), 300U);
  EXPECT_EQ(limit.get_window_limit(1, 512), 512U);
  EXPECT_EQ(limit.get_window_limit(384, 1), 384U);
  EXPECT_EQ(limit.get_window_limit(512, 1), 300U);
}

TEST(WorkLimit, IgnoresAStallButFollowsACostThatLasts) {
  WorkLimit limit;
  for (int count = 0; count < 4; ++count) limit.add_batch(milliseconds(50), 500, {});
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(limit.get_window_limit(2048, 1), 6000U);
    limit.add_batch(milliseconds(500), 500, {});
  }
  EXPECT_EQ(limit.get_window_limit(2048, 1), 600U);
}

}  // namespace
}  // namespace rankscan::loop
