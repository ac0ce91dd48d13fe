// SIGTERM must reach a stopped rank. SIGCONT to a running one would cancel a debugger's attachment.
#include <gmock/gmock.h>

#include <csignal>

#include "job_output.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

TEST(StoppedRank, IsTheOnlyOneThatAStopContinues) {
  Subprocess job(make_rankscan_command("run -n 2 --", {"sh", "-c", R"(
      trap 'echo "continued $RANKSCAN_RANK"' CONT
      trap 'is_terminated=1' TERM
      echo "ready $RANKSCAN_RANK $$"
      until [ "$is_terminated" ]; do sleep 0.05; done
      sleep 0.3; echo "terminated $RANKSCAN_RANK";)"}));
  ASSERT_TRUE(wait_for_matches(job, "ready", 2));
  const pid_t rank = std::stoi(find_matches(job.read_standard_output(), R"(ready 1 (\d+))").at(0));
  ::kill(rank, SIGSTOP);
  ASSERT_TRUE(wait_until([&] { return is_process_stopped(rank); }));
  ::kill(job.get_pid(), SIGTERM);
  const ProcessResult result = job.wait();
  EXPECT_EQ(find_matches(result.standard_output, "terminated").size(), 2U) << result;
  EXPECT_THAT(find_matches(result.standard_output, R"(continued (\d))"), testing::ElementsAre("1")) << result;
}

}  // namespace
}  // namespace rankscan::test
