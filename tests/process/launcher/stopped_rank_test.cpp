// SIGTERM must reach a stopped rank. SIGCONT to a running one would cancel a debugger's attachment.
#include <gmock/gmock.h>

#include <csignal>

#include "harness/process_tracer.hpp"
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

TEST(StoppedRank, IsContinuedUnderATracer) {
  Subprocess job(make_rankscan_command("run -n 1 --", {"sh", "-c", "echo ready $$; exec sleep 60"}));
  ASSERT_TRUE(wait_for_matches(job, "ready", 1));
  const pid_t rank = std::stoi(find_matches(job.read_standard_output(), R"(ready (\d+))").at(0));
  const ProcessTracer tracer(rank);
  if (!tracer.is_attached()) GTEST_SKIP() << "ptrace is not permitted";
  tracer.suspend_process();
  ::kill(job.get_pid(), SIGTERM);
  const auto is_sigcont_pending = [rank] {
    const std::string status = read_file("/proc/" + std::to_string(rank) + "/status");
    return (std::stoull(find_matches(status, R"(ShdPnd:\s(\w+))").at(0), nullptr, 16) >> (SIGCONT - 1) & 1U) != 0;
  };
  EXPECT_TRUE(wait_until(is_sigcont_pending));
}

}  // namespace
}  // namespace rankscan::test
