#include "agent/placement.hpp"

#include <gmock/gmock.h>

namespace rankscan::agent {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

TEST(Placement, RanksAreNotPinnedWhileCoresSuffice) {
  const HostCores cores = assign_cores({2, 3, 6, 7}, {.machine_rank_count = 4});
  EXPECT_THAT(cores.cores, ElementsAre(2, 3, 6, 7));
  EXPECT_FALSE(cores.should_pin);
  EXPECT_TRUE(assign_cores({2, 3, 6, 7}, {.machine_rank_count = 5}).should_pin);
  EXPECT_FALSE(assign_cores({2, 3, 6, 7}, {.machine_rank_count = 5, .may_pin = false}).should_pin);
}

TEST(Placement, VirtualNodesDivideOrShareTheCores) {
  EXPECT_THAT(assign_cores({2, 3, 6, 7}, {.machine_rank_count = 64, .host_count = 2, .host = 1}).cores,
              ElementsAre(6, 7));
  const HostCores shared = assign_cores({2, 3, 6, 7}, {.machine_rank_count = 64, .host_count = 8, .host = 5});
  EXPECT_THAT(shared.cores, ElementsAre(6));
  EXPECT_EQ(compute_lanes_per_core(shared, divide_into_endpoints(std::array{40, 41, 42}, false, 1)), 2);
}

TEST(Placement, EndpointsAreMaximalRunsUnlessFlat) {
  const std::array ranks = {0, 1, 2, 5, 7, 8};
  EXPECT_THAT(divide_into_endpoints(ranks, false, 2),
              ElementsAre(FieldsAre(0, 3, 2, 0, -1), FieldsAre(5, 1, 1, 0, -1), FieldsAre(7, 2, 2, 0, -1)));
  EXPECT_EQ(divide_into_endpoints(ranks, true, 2).size(), ranks.size());
}

TEST(Placement, RanksUnderACpuQuotaShareThatManyUnboundCores) {
  const HostCores limited = assign_cores({0, 1, 2, 3}, {.machine_rank_count = 4, .cpu_quota = 2});
  EXPECT_EQ(limited.cores.size(), 2U);
  EXPECT_TRUE(limited.is_oversubscribed);
  EXPECT_FALSE(limited.should_pin);
  EXPECT_FALSE(assign_cores({0, 1, 2, 3}, {.machine_rank_count = 2, .cpu_quota = 2}).is_oversubscribed);
}

}  // namespace
}  // namespace rankscan::agent
