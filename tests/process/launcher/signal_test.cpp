// A signal never makes an incomplete job succeed, and is never ignored.
#include <fmt/core.h>

#include <csignal>

#include "launcher/job_output.hpp"

namespace rankscan::test {
namespace {

TEST(Signals, ASignalToAnAgentAloneIsNoSuccess) {
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) {
    for (const std::string options : {"", "--virtual-nodes 2"}) {
      Subprocess job(
          make_rankscan_command("run -n 2 " + options + " --",
                                {"sh", "-c", "trap 'exit 0' TERM INT HUP; sleep 600 & echo agent=$PPID; wait"}));
      ASSERT_TRUE(wait_for_matches(job, "agent=", 2));
      ::kill(std::stoi(find_matches(job.read_standard_output(), R"(agent=(\d+))").front()), signal);
      const ProcessResult result = job.wait();
      EXPECT_EQ(result.exit_status, 128 + signal) << options << result;
    }
  }
}

TEST(Signals, AStopEndsRanksThatNeitherPollNorHandleSigterm) {
  Subprocess job(make_run_command("-n 4 --virtual-nodes 2 --grace-period 1h", {"recoveries=1"}));
  ASSERT_TRUE(wait_for_matches(job, "connected", 4));
  ::kill(job.get_pid(), SIGTERM);
  const ProcessResult result = job.wait();
  EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
}

TEST(Signals, AStopBySigtermWarnsIfItKillsRanksAfterTheGracePeriod) {
  Subprocess job(
      make_rankscan_command("run -n 1 --grace-period 2s --", {"sh", "-c", "trap '' TERM; echo ready; exec sleep 600"}));
  ASSERT_TRUE(wait_for_matches(job, "ready", 1));
  ::kill(job.get_pid(), SIGTERM);
  EXPECT_THAT(job.wait().standard_error, testing::HasSubstr("the stop may have saved no checkpoint"));
}

TEST(Signals, SigtermToOneRankIsAFailureOfThatRank) {
  const ProcessResult result = run_rankscan("run -n 2 --", {"sh", "-c", "[ $RANKSCAN_RANK = 0 ] || kill -TERM $$"});
  EXPECT_EQ(result.exit_status, 128 + SIGTERM);
  EXPECT_THAT(result.standard_error, testing::HasSubstr("the job failed: rank 1 was killed by signal 15"));
}

TEST(Signals, TheFirstProcessOfAContainerObeysSigtermWhileItResolvesTheRendezvous) {
  if (!can_isolate("unshare --pid --fork --mount-proc true")) GTEST_SKIP() << "cannot create a PID namespace";
  const TemporaryDirectory directory;
  std::vector<std::string> command = make_rankscan_command(
      "run -n 2 --nodes 2 --node-rank 1 --rendezvous first.invalid:7000 --recover-timeout 1h --key-file",
      {create_key_file(directory), "--", "true"});
  command.insert(command.begin(), {"unshare", "--pid", "--fork", "--mount-proc"});
  Subprocess container(make_isolated_command("true", command));
  ASSERT_TRUE(wait_until([&] { return container.read_standard_error().find("retrying") != std::string::npos; }));
  const pid_t launcher = std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", container.get_pid())));
  ::kill(launcher, SIGTERM);
  const ProcessResult result = container.wait();
  EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
}

}  // namespace
}  // namespace rankscan::test
