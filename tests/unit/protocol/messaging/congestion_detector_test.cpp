#include "protocol/messaging/congestion_detector.hpp"

#include <gtest/gtest.h>

#include <random>

namespace rankscan::protocol {
namespace {

// As measured on virtual machines whose network shares their cores: most datagrams are 1 to 6 ms late.
TEST(CongestionDetector, RandomLossWithSchedulingDelaysIsRarelyCongestion) {
  constexpr int kPathCount = 100;
  std::minstd_rand random(1);
  int congestion_count = 0;
  for (int path = 0; path < kPathCount; ++path) {
    CongestionDetector detector({});
    for (Nanoseconds now = 0; now < 3'000'000'000; now += 1'000'000) {
      const auto delay_ns = static_cast<Nanoseconds>(random() % 10 == 0 ? 0 : 1'000'000 + random() % 5'000'000);
      detector.record_delivery(now, delay_ns, 1400);
      std::uint32_t lost_count = 0;
      while (random() % 100 == 0) ++lost_count;
      if (lost_count == 0) continue;
      congestion_count +=
          detector.record_loss({lost_count, detector.get_queueing_delay()}).congestion != Congestion::kNone;
    }
  }
  // Of about 3,000 losses, 30 are expected to be of two consecutive datagrams, which can count.
  EXPECT_LT(congestion_count, 60);
}

TEST(CongestionDetector, AStandingQueueIsCongestionButTwoBurstsOfAStalledSenderAreNot) {
  constexpr Nanoseconds kMillisecond = 1'000'000;
  CongestionDetector detector({});
  detector.record_delivery(0, 0, 1400);
  for (const Nanoseconds start_time : {200 * kMillisecond, 400 * kMillisecond}) {
    for (int index = 0; index < 40; ++index) {
      EXPECT_EQ(detector.record_delivery(start_time + index, 150 * kMillisecond, 1400).congestion, Congestion::kNone);
    }
  }
  detector.record_delivery(500 * kMillisecond, 0, 1400);
  for (int index = 0; index <= 11; ++index) {
    EXPECT_EQ(detector.record_delivery((700 + 10 * index) * kMillisecond, 150 * kMillisecond, 1400).congestion,
              index == 11 ? Congestion::kDelay : Congestion::kNone);
  }
}

TEST(CongestionDetector, OneLossInALongQueueIsCongestion) {
  CongestionDetector detector({});
  detector.record_delivery(0, 0, 1400);
  detector.record_delivery(1, 20'000'000, 1400);
  EXPECT_EQ(detector.record_loss({1, detector.get_queueing_delay()}).congestion, Congestion::kLoss);
}

}  // namespace
}  // namespace rankscan::protocol
