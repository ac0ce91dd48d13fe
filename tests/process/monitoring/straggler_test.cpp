#include <gmock/gmock.h>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using ::testing::HasSubstr;

ProcessResult run_with_late_rank(const std::string& layout, int late_rank) {
  return run_rankscan("run -n 4 --timeout 30s " + layout + " --",
                      {get_program_path("late_rank"), std::to_string(late_rank), "400", "5"});
}

TEST(StragglerSummary, NamesTheLateRankFirst) {
  const ProcessResult result = run_with_late_rank("--no-pin", 2);
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("ranks that arrived last: rank 2 (last in "));
}

TEST(StragglerSummary, NamesTheLateRankOfAnotherHostByItsJobRank) {
  const ProcessResult result = run_with_late_rank("--virtual-nodes 2", 3);
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("ranks that arrived last: rank 3 (last in "));
}

}  // namespace
}  // namespace rankscan::test
