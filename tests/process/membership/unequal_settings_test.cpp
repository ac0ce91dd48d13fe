// Hosts whose options differ, in a job with several rendezvous addresses.
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using UnequalSettings = ClusterTest;

TEST_F(UnequalSettings, LateNodeZeroNamesTheOption) {
  set_rendezvous_count(3);
  define_replay(3, "--timeout 20s");
  start_machine(1);
  define_replay(3, "--timeout 30s");
  start_machine(2);
  // They stay for twice their timeout after their failure.
  for (const int machine : {1, 2}) {
    ASSERT_TRUE(
        wait_until([&] { return run_client("status", machine).standard_output.find("ending") != std::string::npos; }));
  }
  define_replay(3, "--start-timeout 1s --recover-timeout 2s");
  start_machine(0);
  const ProcessResult result = wait_for_exit(0);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, testing::HasSubstr("settings differ"));
}

}  // namespace
}  // namespace rankscan::test
