#include <gmock/gmock.h>

#include "launcher/launch_requirements.hpp"

namespace rankscan::launcher {
namespace {

using testing::HasSubstr;

job::LaunchOptions make_options() { return {.rank_count = 4096, .node_count = 64, .is_output_labelled = false}; }

TEST(RankCapacity, AHostWithoutLimitsCanRunAllRanks) {
  const RankCapacity capacity = compute_rank_capacity(make_options(), {});
  EXPECT_EQ(capacity.rank_count, 4096);
  EXPECT_EQ(capacity.requirement, "");
}

TEST(RankCapacity, TheNamedAmountOfEachLimitAllowsATakeover) {
  for (const auto& [limit, option] : {std::pair{&HostLimits::descriptor_count, "ulimit -Hn"},
                                      {&HostLimits::thread_count, "ulimit -u"},
                                      {&HostLimits::address_space_bytes, "ulimit -v"},
                                      {&HostLimits::file_bytes, "ulimit -f"}}) {
    HostLimits limits{.core_count = 2};
    limits.*limit = 1;
    const RankCapacity capacity = compute_rank_capacity(make_options(), limits);
    EXPECT_EQ(capacity.rank_count, 64);
    ASSERT_THAT(capacity.requirement, AllOf(testing::StartsWith("80 ranks need "), HasSubstr(option)));
    limits.*limit = std::stoull(capacity.requirement.substr(std::strlen("80 ranks need ")));
    EXPECT_EQ(compute_rank_capacity(make_options(), limits).rank_count, 80) << option;
    EXPECT_EQ(compute_rank_capacity(make_options(), limits).requirement, "");
    --(limits.*limit);
    EXPECT_LT(compute_rank_capacity(make_options(), limits).rank_count, 80) << option;
  }
}

}  // namespace
}  // namespace rankscan::launcher
