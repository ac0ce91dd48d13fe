#include "agent/core_balancer.hpp"

#include <gtest/gtest.h>

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kIntervalNs = 10'000'000;

class CoreBalancerTest : public testing::Test {
 protected:
  void record_samples(int sample_count, const std::set<int>& late_lanes, bool is_core_idle = false) {
    for (int sample = 0; sample < sample_count; ++sample) {
      now_ += kIntervalNs;
      if (is_core_idle) idle_time_ += kIntervalNs;
      cpu_time_ += static_cast<Nanoseconds>(core_share_ * kIntervalNs);
      balancer_.record_sample(now_, ++execution_, late_lanes);
    }
  }

  [[nodiscard]] CoreBalancer& get_balancer() { return balancer_; }
  void set_core_share(double core_share) { core_share_ = core_share; }

 private:
  double core_share_ = 0.5;
  Nanoseconds cpu_time_ = 0;
  Nanoseconds now_ = 0;
  Nanoseconds idle_time_ = 0;
  protocol::ExecutionIndex execution_ = 0;
  CoreBalancer balancer_{8, [this](int /*lane*/) { return idle_time_; }, [this](int /*lane*/) { return cpu_time_; }};
};

TEST_F(CoreBalancerTest, SpreadsALateLaneOverAllOtherCoresUntilItsCoreIsIdle) {
  record_samples(5, {3});
  record_samples(100, {});
  std::set<int> host_lanes;
  for (int rank = 0; rank < 7; ++rank) host_lanes.insert(get_balancer().find_host_lane(3, rank));
  EXPECT_EQ(host_lanes, (std::set{0, 1, 2, 4, 5, 6, 7}));
  EXPECT_EQ(get_balancer().find_host_lane(2, 5), 2);

  record_samples(50, {}, true);
  EXPECT_EQ(get_balancer().find_host_lane(3, 0), 3);
}

TEST_F(CoreBalancerTest, MovesALateLaneOnlyOnceItHasLostItsCore) {
  set_core_share(0.95);
  record_samples(100, {3});
  EXPECT_FALSE(get_balancer().has_vacated_lanes());
  set_core_share(0.5);
  record_samples(25, {3});
  EXPECT_TRUE(get_balancer().has_vacated_lanes());
}

TEST_F(CoreBalancerTest, IgnoresExecutionsInProgress) {
  record_samples(100, {0, 1, 2, 3, 4});
  EXPECT_FALSE(get_balancer().has_vacated_lanes());
}

TEST_F(CoreBalancerTest, IgnoresOneLongStall) {
  for (int sample = 1; sample < 100; ++sample) get_balancer().record_sample(sample * kIntervalNs, 7, {3});
  EXPECT_FALSE(get_balancer().has_vacated_lanes());
}

TEST_F(CoreBalancerTest, VacatesAtMostAQuarterOfTheCores) {
  for (int lane = 0; lane < 8; ++lane) record_samples(5, {lane});
  int vacated_count = 0;
  for (int lane = 0; lane < 8; ++lane) vacated_count += get_balancer().find_host_lane(lane, 0) != lane ? 1 : 0;
  EXPECT_EQ(vacated_count, 2);
}

}  // namespace
}  // namespace rankscan::agent
