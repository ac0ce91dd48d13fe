// A launcher exits even if a disk blocks one of its processes in the kernel.
#include <fmt/core.h>
#include <sys/stat.h>

#include <csignal>

#include "harness/process_tracer.hpp"
#include "launcher/job_output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

pid_t read_process(const Subprocess& job, const std::string& name) {
  EXPECT_TRUE(wait_for_matches(job, name + "=\\d+\n", 1));
  return std::stoi(find_matches(job.read_standard_output(), name + R"(=(\d+))").at(0));
}

TEST(BlockedProcess, ARankThatCannotBeReapedFailsTheJobAndIsNotRestarted) {
  Subprocess job(make_rankscan_command("run -n 1 --max-restarts 1 --recover-timeout 1s --",
                                       {"sh", "-c", "echo rank=$$; exec sleep 600"}));
  const pid_t rank = read_process(job, "rank");
  const ProcessTracer tracer(rank);
  if (!tracer.is_attached()) GTEST_SKIP() << "ptrace is not permitted";
  ::kill(rank, SIGKILL);
  const ProcessResult result = job.wait();
  EXPECT_FALSE(result.has_timed_out);
  EXPECT_EQ(result.exit_status, 128 + SIGKILL) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("rank 0 has ended, but is still blocked in the kernel"));
  EXPECT_EQ(find_matches(result.standard_output, "rank=").size(), 1U);
}

TEST(BlockedProcess, AnAgentThatCannotBeReapedDoesNotChangeTheOutcome) {
  const TemporaryDirectory directory;
  const std::string gate = directory.get_path() / "gate";
  Subprocess job(make_rankscan_command(
      "run -n 1 --", {"sh", "-c", fmt::format("echo agent=$PPID; until [ -e {} ]; do sleep 0.02; done", gate)}));
  const ProcessTracer tracer(read_process(job, "agent"));
  if (!tracer.is_attached()) GTEST_SKIP() << "ptrace is not permitted";
  std::filesystem::create_directory(gate);
  const ProcessResult result = job.wait();
  EXPECT_FALSE(result.has_timed_out);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("the agent of host 0 has ended, but is still blocked in the kernel"));
}

TEST(BlockedProcess, AHostWhoseStateFileBlocksStillCompletesTheJob) {
  const std::string blocker = get_program_path("block_fsync");
  if (Subprocess({blocker, "true"}).wait().exit_status != 0) GTEST_SKIP() << "cannot intercept system calls";
  const TemporaryDirectory directory;
  const std::string options =
      fmt::format("-n 3 --nodes 3 --rendezvous {} --key-file {} --state-directory {} --max-restarts 1 --kill-after 4s",
                  make_rendezvous(), create_key_file(directory), (directory.get_path() / "state").string());
  std::vector<std::string> blocked_command = make_run_command(options + " --node-rank 2");
  blocked_command.insert(blocked_command.begin(), blocker);
  Subprocess first(make_run_command(options + " --node-rank 0"));
  Subprocess second(make_run_command(options + " --node-rank 1"));
  const ProcessResult result = Subprocess(blocked_command).wait();
  expect_finished(result, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("a write of the state file has blocked for 2s"));
  expect_finished(first.wait(), 1);
  expect_finished(second.wait(), 1);
}

TEST(BlockedProcess, ALauncherWhoseStateDirectoryBlocksAtItsStartFails) {
  const TemporaryDirectory directory;
  std::vector<std::string> command = {get_program_path("fail_fsync"), "0", directory.get_path(), "true"};
  if (Subprocess(command).wait().exit_status != 0) GTEST_SKIP() << "cannot intercept system calls";
  command.pop_back();
  std::ranges::copy(
      make_run_command(fmt::format(
          "-n 1 --nodes 1 --node-rank 0 --rendezvous {} --key-file {} --state-directory {} --recover-timeout 1s",
          make_rendezvous(), create_key_file(directory), (directory.get_path() / "state").string())),
      std::back_inserter(command));
  const ProcessResult result = Subprocess(command).wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("state/node-0' has blocked for 1s (--recover-timeout)"));
}

// See journal/bugs/membership/blocked-state-directory.md. Opening a FIFO for reading blocks until it has a writer.
TEST(BlockedProcess, ALauncherWhoseStateFileBlocksAtItsStartFails) {
  const TemporaryDirectory directory;
  const std::filesystem::path state_directory = directory.get_path() / "state";
  const std::vector<std::string> command =
      make_rankscan_command(fmt::format("run -n 1 --nodes 1 --node-rank 0 --rendezvous {} --key-file {} "
                                        "--state-directory {} --recover-timeout 2s -- true",
                                        make_rendezvous(), create_key_file(directory), state_directory.string()));
  ASSERT_EQ(Subprocess(command).wait().exit_status, 0);
  std::filesystem::path state_path = std::filesystem::directory_iterator(state_directory / "node-0")->path();
  ASSERT_TRUE(std::filesystem::remove(state_path.replace_extension("state")));
  ASSERT_EQ(::mkfifo(state_path.c_str(), 0600), 0);
  const ProcessResult result = Subprocess(command).wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("or the trace file has blocked for 5s (--recover-timeout)"));
}

TEST(BlockedProcess, SigtermEndsTheWaitForABlockedStateDirectory) {
  const TemporaryDirectory directory;
  std::vector<std::string> command = {get_program_path("fail_fsync"), "0", directory.get_path(), "true"};
  if (Subprocess(command).wait().exit_status != 0) GTEST_SKIP() << "cannot intercept system calls";
  command.pop_back();
  std::ranges::copy(make_run_command(fmt::format(
                        "-n 1 --nodes 1 --node-rank 0 --rendezvous {} --key-file {} --state-directory {}",
                        make_rendezvous(), create_key_file(directory), (directory.get_path() / "state").string())),
                    std::back_inserter(command));
  Subprocess interceptor(command);
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(directory.get_path() / "state"); }));
  ::kill(std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", interceptor.get_pid()))), SIGTERM);
  const ProcessResult result = interceptor.wait();
  EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
}

}  // namespace
}  // namespace rankscan::test
