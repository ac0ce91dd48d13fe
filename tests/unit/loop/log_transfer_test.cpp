#include "loop/repair/log_transfer.hpp"

#include <gtest/gtest.h>

namespace rankscan::loop {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kTimeout{2};

TEST(LogTransfer, NoTransferTimesOutOnASlowLinkThatAllowsBursts) {
  constexpr double kBytesPerSecond = 40'000;
  constexpr double kBurstBytes = 20'000;
  std::size_t byte_count = 1;
  for (int transfer = 0; transfer < 20; ++transfer) {
    const Seconds duration{1e-4 + std::max(0.0, static_cast<double>(byte_count) - kBurstBytes) / kBytesPerSecond};
    ASSERT_LT(duration.count(), kTimeout.count()) << byte_count;
    byte_count = choose_transfer_bytes(byte_count, duration, kTimeout);
  }
}

TEST(LogTransfer, TheLimitGrowsToMegabytesOnAFastLink) {
  std::size_t byte_count = 1;
  for (int transfer = 0; transfer < 5; ++transfer)
    byte_count = choose_transfer_bytes(byte_count, Seconds(1e-3), kTimeout);
  EXPECT_GT(byte_count, std::size_t{3} << 20U);
  EXPECT_EQ(choose_transfer_bytes(byte_count, Seconds(1e-3), kNoTimeout), byte_count);
}

}  // namespace
}  // namespace rankscan::loop
