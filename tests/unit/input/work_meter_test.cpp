#include "input/work_meter.hpp"

#include <gtest/gtest.h>

namespace rankscan::input {
namespace {

constexpr Nanoseconds kMillisecondNs = 1'000'000;
constexpr Nanoseconds kSecondNs = 1000 * kMillisecondNs;
constexpr std::size_t kMessageBytes = 1 << 20;

protocol::Key make_key(std::uint8_t index) { return {index}; }

TEST(WorkMeter, TheActiveRateIgnoresPausesAndASlowServer) {
  WorkMeter meter;
  Nanoseconds time = 0;
  const auto transfer_message = [&](std::uint8_t server, Nanoseconds duration_ns) {
    meter.finish_transfer(time + duration_ns, meter.begin_transfer(time), make_key(server), kMessageBytes);
    time += kSecondNs;
  };
  for (const std::uint8_t server : {1, 2}) transfer_message(server, 10 * kMillisecondNs);
  for (int count = 0; count < 100; ++count) transfer_message(3, kSecondNs);
  EXPECT_EQ(meter.measure_work({time}).active_rate, 100 * 1024);
  meter.begin_stage();
  EXPECT_EQ(meter.measure_work({time + kSecondNs}).active_rate, 0);
}

TEST(WorkMeter, TheThroughputIsThatOfTheBusierDirection) {
  WorkMeter meter;
  const StageWork work = meter.measure_work({20 * kSecondNs, 5 * kSecondNs, {20 * kMessageBytes, 140 * kMessageBytes}});
  EXPECT_NEAR(work.throughput, 7 * 1024, 1);
  EXPECT_EQ(work.cpu_percent, 25);
}

}  // namespace
}  // namespace rankscan::input
