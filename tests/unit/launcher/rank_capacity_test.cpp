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
                                      {&HostLimits::group_thread_count, "pids.max"},
                                      {&HostLimits::address_space_bytes, "ulimit -v"},
                                      {&HostLimits::file_bytes, "ulimit -f"}}) {
    HostLimits limits{.core_count = 2};
    limits.*limit = 1;
    const RankCapacity capacity = compute_rank_capacity(make_options(), limits);
    const bool can_map_memory = limit != &HostLimits::address_space_bytes && limit != &HostLimits::file_bytes;
    EXPECT_EQ(capacity.rank_count, can_map_memory ? 64 : 0);
    ASSERT_THAT(capacity.requirement, AllOf(testing::StartsWith("80 ranks need "), HasSubstr(option)));
    limits.*limit = std::stoull(capacity.requirement.substr(std::strlen("80 ranks need ")));
    EXPECT_EQ(compute_rank_capacity(make_options(), limits).rank_count, 80) << option;
    EXPECT_EQ(compute_rank_capacity(make_options(), limits).requirement, "");
    --(limits.*limit);
    EXPECT_LT(compute_rank_capacity(make_options(), limits).rank_count, 80) << option;
  }
}

TEST(RankCapacity, ASpareTakesOnlyTheRanksThatItsLimitsAllow) {
  job::LaunchOptions options = make_options();
  options.is_spare = true;
  EXPECT_EQ(compute_rank_capacity(options, {.thread_count = 1}).rank_count, 0);
  const RankCapacity capacity = compute_rank_capacity(options, {.thread_count = 76});
  EXPECT_EQ(capacity.rank_count, 10);
  EXPECT_THAT(capacity.requirement, testing::StartsWith("64 ranks need 292 further threads"));
  EXPECT_EQ(compute_rank_capacity(options, {.thread_count = 292}).requirement, "");
}

}  // namespace
}  // namespace rankscan::launcher
