#include "transport/link_emulator.hpp"

#include <gtest/gtest.h>

#include "system/clock.hpp"

namespace rankscan::transport {
namespace {

TEST(LinkEmulator, DrawsLossAndJitterAtTheConfiguredRates) {
  constexpr int kDrawCount = 100'000;
  constexpr Nanoseconds kJitterNs = 1'000'000'000'000'000;
  LinkEmulator emulator({.jitter_ns = kJitterNs, .loss_probability = 0.2});
  int delivered_count = 0;
  double jitter_sum = 0;
  for (int index = 0; index < kDrawCount; ++index) {
    if (const auto time = emulator.draw_delivery_time()) {
      ++delivered_count;
      jitter_sum += static_cast<double>(*time - get_monotonic_time()) / kJitterNs;
    }
  }
  // Both tolerances exceed 10 standard deviations.
  EXPECT_NEAR(delivered_count, 0.8 * kDrawCount, 0.015 * kDrawCount);
  EXPECT_NEAR(jitter_sum / delivered_count, 0.5, 0.015);
}

}  // namespace
}  // namespace rankscan::transport
