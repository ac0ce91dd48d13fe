// The exit status of `rankscan stop` under faults.
#include <fmt/format.h>

#include <deque>
#include <future>

#include "harness/process_tracer.hpp"
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class ClusterStop : public ClusterTest {};

TEST_F(ClusterStop, TheCommandFailsIfItsHostIsCutOffAndTheJobContinues) {
  define_replay(3, "--grace-period 2s --checkpoint-interval 50ms");
  start_job(3);
  block_links({0, 1}, {2});
  const ProcessResult result = run_client("stop --timeout 2s", 2);
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("the job may still run"));
  wait_for_next_checkpoint(get_output_directory());
  EXPECT_EQ(run_client("stop", 0).exit_status, 0);
  expect_exit_status({0, 1}, kSigtermStatus);
  const ProcessResult isolated_result = wait_for_exit(2);
  EXPECT_EQ(isolated_result.exit_status, 1);
  EXPECT_THAT(isolated_result.standard_error, HasSubstr("the job may still run"));
  EXPECT_THAT(isolated_result.standard_error, testing::Not(HasSubstr("the job was stopped before")));
}

TEST_F(ClusterStop, TheCommandStopsTheJobAlthoughItsFirstAddressIsInNoJob) {
  define_replay(3, "--checkpoint-interval 50ms");
  start_job(3);
  const std::string job_address = get_rendezvous();
  block_links({3}, {0, 1, 2});
  start_machine(3);
  ASSERT_TRUE(wait_until([&] { return run_client("status --timeout 1s", 3).exit_status == 0; }));
  const ProcessResult result = run_client("stop", "10.9.0.4:7000," + job_address, 4);
  ASSERT_THAT(result.standard_output, HasSubstr("the job has ended")) << result;
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

TEST_F(ClusterStop, TheCommandFailsIfOneAddressIsInNoJobAndAnotherIsSilent) {
  define_replay(3, "--checkpoint-interval 50ms");
  start_job(3);
  block_links({3, 4}, {0, 1, 2});
  start_machine(3);
  ASSERT_TRUE(wait_until([&] { return run_client("status --timeout 1s", 3).exit_status == 0; }));
  const ProcessResult result = run_client("stop --timeout 3s", "10.9.0.4:7000," + get_rendezvous(), 4);
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("no answer from " + get_rendezvous() + " within"));
  EXPECT_EQ(run_client("stop", 0).exit_status, 0);
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

TEST_F(ClusterStop, TheCommandReturnsOnceTheCheckpointIsSaved) {
  // With the default timeout, early suspicion would kill the suspended rank if this test is delayed for a second.
  define_replay(3, "--checkpoint-interval 1h --timeout 30s");
  start_job(3);
  ProcessTracer tracer(find_rank_process(get_launcher(0), 0));
  if (!tracer.is_attached()) GTEST_SKIP() << "cannot trace a process";
  tracer.suspend_process();
  auto command = std::async(std::launch::async, [this] { return run_client("stop", 2); });
  EXPECT_EQ(command.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  tracer.release_process();
  EXPECT_THAT(command.get().standard_output, HasSubstr("the job has ended"));
  EXPECT_GT(read_saved_step(get_output_directory()), 0U);
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

// The request to node 0 stops all waiting hosts. They would have exited before the failover reaches the last address.
TEST(StopBeforeStart, TheCommandSucceedsWithManyListedHosts) {
  constexpr int kListedHostCount = 24;
  const TemporaryDirectory directory;
  std::vector<std::string> addresses(kListedHostCount);
  for (int host = 0; host < kListedHostCount; ++host) addresses[host] = make_rendezvous(9100 + host);
  const std::string key_option = "--key-file " + create_key_file(directory);
  const std::string options = fmt::format("--rendezvous {} {}", fmt::join(addresses, ","), key_option);
  std::deque<Subprocess> launchers;
  for (int host = 0; host < kListedHostCount; ++host) {
    launchers.emplace_back(
        make_run_command(fmt::format("-n {0} --nodes {0} --node-rank {1} {2} --state-directory {3}",
                                     kListedHostCount + 1, host, options, directory.get_path().string())));
  }
  for (const std::string& address : addresses) {
    ASSERT_EQ(run_rankscan(fmt::format("status --rendezvous {} {}", address, key_option)).exit_status, 0);
  }
  const ProcessResult result = run_rankscan("stop " + options);
  EXPECT_EQ(result.exit_status, 0) << result;
}

}  // namespace
}  // namespace rankscan::test
