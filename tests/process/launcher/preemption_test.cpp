// A scheduler's SIGTERM to all processes of a job under another launcher.
#include "job_output.hpp"

namespace rankscan::test {
namespace {

TEST(Preemption, TheAgentServesItsRanksUntilTheyClose) {
  const ProcessResult result = Subprocess({get_program_path("preempted_rank")}, {"RANKSCAN_TIMEOUT=30s"}).wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, testing::HasSubstr("agent status 0\n"));
}

}  // namespace
}  // namespace rankscan::test
