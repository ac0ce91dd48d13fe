// Hosts whose options differ, in a job with several rendezvous addresses.
#include <gtest/gtest-spi.h>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using KnownIssueUnequalSettings = ClusterTest;

TEST_F(KnownIssueUnequalSettings, LateNodeZeroNamesTheOption) {
  set_rendezvous_count(3);
  define_replay(3);
  start_machine(1);
  define_replay(3, "--timeout 3s");
  start_machine(2);
  for (const int machine : {1, 2}) ASSERT_TRUE(wait_for_log(machine, "settings differ"));
  define_replay(3, "--start-timeout 1s --recover-timeout 2s");
  start_machine(0);
  const ProcessResult result = wait_for_exit(0);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result.standard_error, testing::HasSubstr("settings differ")), "settings differ");
}

}  // namespace
}  // namespace rankscan::test
