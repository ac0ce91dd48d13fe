#include <gtest/gtest.h>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

TEST(ClockSlew, DoesNotCountAsQueueingDelay) {
  const ProcessResult result = Subprocess({get_program_path("slewed_sender")}).wait();
  ASSERT_EQ(result.exit_status, 0) << result;
  const std::chrono::nanoseconds transit_time(std::stoll(result.standard_output));
  EXPECT_LT(std::chrono::abs(transit_time), std::chrono::minutes(30));
}

}  // namespace
}  // namespace rankscan::test
