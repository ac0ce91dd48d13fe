// Faults and signals while some ranks of a job have already ended.
#include <fmt/core.h>

#include <future>
#include <thread>

#include "harness/process_tracer.hpp"
#include "membership/cluster_fixture.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

// Three launchers on the loopback interface, with one rank each.
class JobEnd : public testing::Test {
 protected:
  void start_job(const std::string& options, const std::vector<std::string>& program) {
    for (int host = 0; host < 3; ++host) {
      commands_.push_back(make_rankscan_command(
          fmt::format("run -n 3 --nodes 3 --node-rank {} --rendezvous {} --key-file {} --state-directory {} {} --",
                      host, rendezvous_, key_file_, (directory_.get_path() / "state").string(), options),
          program));
      launchers_.push_back(std::make_unique<Subprocess>(commands_.back()));
    }
    for (const auto& launcher : launchers_) ASSERT_TRUE(wait_for_matches(*launcher, "ready", 1));
  }
  void start_program(const std::string& options, const std::string& ending) {
    start_job(options, {get_program_path("ending_rank"), ending, get_gate()});
  }
  void reboot_host(int host) {
    signal_process_tree(get_launcher(host), SIGKILL);
    get_launcher(host).wait();
    std::this_thread::sleep_for(std::chrono::seconds(1));  // The coordinator counts the host as silent.
    launchers_.at(host) = std::make_unique<Subprocess>(commands_.at(host));
  }
  [[nodiscard]] ProcessResult stop_job() const {
    return run_rankscan(fmt::format("stop --rendezvous {} --key-file {}", rendezvous_, key_file_));
  }
  [[nodiscard]] std::string get_gate() const { return directory_.get_path() / "gate"; }
  void open_gate() const { std::filesystem::create_directory(get_gate()); }
  [[nodiscard]] Subprocess& get_launcher(int host) const { return *launchers_.at(host); }
  [[nodiscard]] pid_t get_agent(int host) const { return find_descendants(get_launcher(host).get_pid()).at(0); }

  // Nothing shows when a poll has listed the host as complete. They are sent five times a second.
  void wait_for_complete_host(int host) const {
    const std::string children = fmt::format("/proc/{0}/task/{0}/children", get_agent(host));
    ASSERT_TRUE(wait_until([&] { return read_file(children).empty(); }));
    std::this_thread::sleep_for(std::chrono::seconds(3));
  }
  void expect_exit_status(const std::vector<int>& hosts, int expected_status) const {
    for (const int host : hosts) {
      const ProcessResult result = get_launcher(host).wait();
      EXPECT_EQ(result.exit_status, expected_status) << "host " << host << ": " << result;
    }
  }

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::string rendezvous_ = make_rendezvous();
  std::vector<std::vector<std::string>> commands_;
  std::vector<std::unique_ptr<Subprocess>> launchers_;
};

TEST_F(JobEnd, SigtermToAHostWhoseRanksHaveSucceededDoesNotStopTheJob) {
  start_program("--grace-period 1s", "late");
  wait_for_complete_host(1);
  ::kill(get_launcher(1).get_pid(), SIGTERM);
  expect_exit_status({1}, 1);
  EXPECT_THAT(get_launcher(1).read_standard_error(), testing::HasSubstr("nor learned the job's outcome"));
  open_gate();
  expect_exit_status({0, 2}, 0);
}

TEST_F(JobEnd, TheRebootOfAHostWhoseRanksHaveSucceededDoesNotFailTheJob) {
  start_program("", "late");
  wait_for_complete_host(1);
  reboot_host(1);
  ASSERT_TRUE(wait_for_matches(get_launcher(1), "cannot assemble all ranks", 1));
  wait_for_complete_host(1);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

// The parameter is the rebooted host. Host 0 gets the request.
class JobEndAfterReboot : public JobEnd, public testing::WithParamInterface<int> {};

TEST_P(JobEndAfterReboot, AStopIgnoresTheFailureOfTheRepeatedRanks) {
  start_job("", {"sh", "-c", R"("$0" late / || exit; [ $RANKSCAN_RANK = $1 ] || exec sleep 60)",
                 get_program_path("ending_rank"), std::to_string(GetParam())});
  wait_for_complete_host(GetParam());
  reboot_host(GetParam());
  ASSERT_TRUE(wait_for_matches(get_launcher(GetParam()), "cannot assemble all ranks", 1));
  wait_for_complete_host(GetParam());
  const ProcessResult result = stop_job();
  EXPECT_EQ(result.exit_status, 0) << result;
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

INSTANTIATE_TEST_SUITE_P(, JobEndAfterReboot, testing::Values(0, 1));

TEST_F(JobEnd, TheStatusIsThatOfTheRootCauseEvenIfItIsReportedLast) {
  start_job("", {"sh", "-c", R"("$0" crash gate; status=$?; [ $status = 7 ] || sleep 0.3; exit $status)",
                 get_program_path("ending_rank")});
  expect_exit_status({0, 1, 2}, 128 + SIGKILL);
}

TEST_F(JobEnd, TheStatusIsThatOfTheRootCauseIfTheOtherRanksFailOnASubgroup) {
  start_job("", {"sh", "-c", R"("$0" subgroup gate; status=$?; [ $status = 7 ] || sleep 0.3; exit $status)",
                 get_program_path("ending_rank")});
  expect_exit_status({0, 1, 2}, 3);
}

TEST_F(JobEnd, TheStatusIsThatOfTheRootCauseIfTheOtherRanksFailToRecoverASubgroup) {
  start_job("", {"sh", "-c", R"("$0" recover gate; status=$?; [ $status = 7 ] || sleep 0.6; exit $status)",
                 get_program_path("ending_rank")});
  expect_exit_status({0, 1, 2}, 3);
}

TEST_F(JobEnd, ADeclarationThatHasReturnedSurvivesItsHost) {
  start_program("--recover-timeout 20s", "declare");
  // Until they continue, no other host can learn anything.
  for (const int host : {1, 2}) ::kill(get_agent(host), SIGSTOP);
  open_gate();
  ASSERT_TRUE(wait_for_matches(get_launcher(0), "declaring", 1) || has_process_exited(get_launcher(0).get_pid()));
  EXPECT_FALSE(wait_until([&] { return has_process_exited(get_launcher(0).get_pid()); }, std::chrono::seconds(1)));
  for (const int host : {1, 2}) ::kill(get_agent(host), SIGCONT);
  expect_exit_status({1, 2}, 0);
}

TEST_F(JobEnd, AJobThatNeverConnectsSurvivesNode0AfterItsRanksHaveSucceeded) {
  start_job("--recover-timeout 20s",
            {"sh", "-c", R"(echo ready; until [ $RANKSCAN_RANK = 0 -o -e "$0" ]; do sleep 0.02; done)", get_gate()});
  wait_for_complete_host(0);
  signal_process_tree(get_launcher(0), SIGKILL);
  open_gate();
  expect_exit_status({1, 2}, 0);
}

// It may be writing a long report, which the launcher cannot tell from a hang.
TEST_F(JobEnd, ARankThatRunsLongAfterItsLastCallIsAwaitedWithoutALimit) {
  start_program("--max-restarts 1 --kill-after 2500ms --recover-timeout 5s", "late");
  const bool has_exited =
      wait_until([&] { return has_process_exited(get_launcher(2).get_pid()); }, std::chrono::seconds(9));
  EXPECT_FALSE(has_exited);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

// The program may have a long start-up, or never connect.
TEST_F(JobEnd, RanksThatAllRunLongBeforeConnectAreAwaitedWithoutALimit) {
  start_job("--max-restarts 1 --kill-after 2500ms --recover-timeout 5s",
            {"sh", "-c", R"(echo ready; until [ -e "$1" ]; do sleep 0.02; done; exec "$0" late "$1")",
             get_program_path("ending_rank"), get_gate()});
  const bool has_exited =
      wait_until([&] { return has_process_exited(get_launcher(2).get_pid()); }, std::chrono::seconds(9));
  EXPECT_FALSE(has_exited);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

using ClusterEnd = ClusterTest;

TEST_F(ClusterEnd, AHostThatGaveUpBehindAPartitionDoesNotFailTheJobWhenItHeals) {
  define_loop(3, "--max-restarts 3 --timeout 1s --takeover-after 8s");
  start_machine(0);
  start_machine(1);
  ASSERT_TRUE(wait_until([&] { return run_client("status", 0).exit_status == 0; }));
  start_machine(2, "--node-rank 2 --recover-timeout 4s");
  ASSERT_TRUE(wait_for_log(2, "started step", 2));
  block_links({2}, {0, 1});
  ASSERT_TRUE(wait_for_log(2, "error: .*--recover-timeout"));
  heal_links();
  open_gate();
  expect_exit_status({0, 1}, 0);
  expect_exit_status({2}, 1);
}

// The spare learns of the stop before it gets the lost host's ranks.
TEST_F(ClusterEnd, AStopSavesACheckpointWithASpareInPlaceOfALostHost) {
  define_replay(3, "--kill-after 1min --checkpoint-interval 10min --grace-period 1min");
  start_job(4);
  // A stop continues a rank that SIGSTOP has paused.
  std::optional<ProcessTracer> tracer(std::in_place, find_rank_process(get_launcher(2), 4));
  if (!tracer->is_attached()) GTEST_SKIP() << "ptrace is not permitted";
  tracer->suspend_process();
  std::future<ProcessResult> stop = std::async(std::launch::async, [this] { return run_client("stop", 0); });
  std::this_thread::sleep_for(std::chrono::seconds(1));  // The stop reaches all hosts first.
  signal_process_tree(get_launcher(2), SIGKILL);
  tracer.reset();
  expect_exit_status({0, 1, 3}, kSigtermStatus);
  EXPECT_EQ(stop.get().exit_status, 0);
  EXPECT_GT(read_saved_step(get_output_directory()), 0U);
}

// A replay that saves no checkpoint of its own gets SIGTERM while one rank is blocked.
class StopWithBlockedRank : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(wait_until([&] { return job.read_standard_error().find("steps/s") != std::string::npos; }));
    if (!tracer.emplace(find_rank_process(job, 1)).is_attached()) GTEST_SKIP() << "ptrace is not permitted";
    tracer->suspend_process();
    ::kill(job.get_pid(), SIGTERM);
  }
  void expect_checkpoint() {
    const ProcessResult result = job.wait();
    EXPECT_EQ(result.exit_status, kSigtermStatus) << result;
    EXPECT_GT(read_saved_step(output_directory), 0U) << result;
  }

  TemporaryDirectory directory;
  std::filesystem::path output_directory = directory.get_path() / "output";
  Subprocess job{make_rankscan_command(
      "replay -n 3 --virtual-nodes 3 --generate 20000000 --steps 10000000 --window 1 --link-delay 1ms "
      "--checkpoint-interval 10min --kill-after 1min --grace-period 1min --output",
      {output_directory})};
  std::optional<ProcessTracer> tracer;
};

TEST_F(StopWithBlockedRank, SavesACheckpointOnceTheRankContinues) {
  // The call times out after 2 s. The recovery then stalls for more than 5 s.
  std::this_thread::sleep_for(std::chrono::seconds(8));
  tracer->release_process();
  expect_checkpoint();
}

TEST_F(StopWithBlockedRank, SavesACheckpointAfterTheRankHasCrashed) {
  std::this_thread::sleep_for(std::chrono::seconds(1));  // The stop reaches all hosts first.
  tracer.reset();
  expect_checkpoint();
}

}  // namespace
}  // namespace rankscan::test
