// Faults of disks, and processes that share an output directory. Exit status 0 implies that all records are stored.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class ReplayOutputFaults : public testing::Test {
 protected:
  explicit ReplayOutputFaults(std::uint64_t total_step_count = 400) : step_count(total_step_count) {}

  [[nodiscard]] std::vector<std::string> make_command(const std::string& options) const {
    return make_rankscan_command(fmt::format("replay --json -n 4 --virtual-nodes 2 {} {}", workload, options),
                                 {"--output", output_directory});
  }
  // They make a job last long enough for a fault to arrive while it runs.
  [[nodiscard]] std::string get_slow_options() const {
    return "--window 1 --checkpoint-interval 1ms " + make_link_delay_option(step_count);
  }
  [[nodiscard]] std::vector<std::string> make_slow_command() const {
    return make_command(fmt::format("{} --resume", get_slow_options()));
  }

  static bool can_fail_fsync() {
    return Subprocess({get_program_path("fail_fsync"), "0", "/", "true"}).wait().exit_status == 0;
  }
  [[nodiscard]] ProcessResult run_with_failing_fsync(int error, const std::filesystem::path& path,
                                                     const std::string& options) const {
    std::vector<std::string> command = make_command(options);
    command.insert(command.begin(), {get_program_path("fail_fsync"), std::to_string(error), path});
    return Subprocess(command).wait();
  }

  void expect_all_records(const ProcessResult& result, std::vector<std::string> paths = {}) const {
    EXPECT_EQ(parse_replay_result(result)["digest"], expected["digest"]);
    if (paths.empty()) paths.push_back(output_directory);
    const ProcessResult check = run_rankscan("records --check", paths);
    EXPECT_EQ(check.standard_output,
              fmt::format("{} records of {} of {} steps are intact, digest {}\n", expected["record_count"].get<int>(),
                          step_count, step_count, expected["digest"].get<std::string>()))
        << check;
  }

  TemporaryDirectory directory;
  std::filesystem::path output_directory = directory.get_path() / "output";
  std::uint64_t step_count;
  std::string workload = fmt::format("--generate 60000 --steps {}", step_count);
  nlohmann::json expected = run_replay(fmt::format("-n 1 --verify {}", workload));
};

class ReplayOutputOnHosts : public ReplayOutputFaults {
 protected:
  ReplayOutputOnHosts() : ReplayOutputFaults(3000) {}

  [[nodiscard]] std::unique_ptr<Subprocess> start_host(int host, const std::string& options,
                                                       const std::filesystem::path& path) const {
    return std::make_unique<Subprocess>(make_rankscan_command(
        fmt::format("replay --json {} {} --node-rank {} --rendezvous {}", workload, options, host, make_rendezvous()),
        {"--key-file", key_file, "--output", path}));
  }

  std::string key_file = create_key_file(directory);
};

TEST_F(ReplayOutputOnHosts, AReplacedHostThatContinuesChangesNoRecord) {
  const std::string options = fmt::format("-n 3 --nodes 3 --timeout 1s {}", get_slow_options());
  std::vector<std::unique_ptr<Subprocess>> hosts;
  for (const int host : {0, 1, 2}) hosts.push_back(start_host(host, options, output_directory));
  wait_for_next_checkpoint(output_directory);
  signal_process_tree(*hosts[2], SIGSTOP);
  const std::unique_ptr<Subprocess> replaced = std::exchange(hosts[2], start_host(2, options, output_directory));
  const ProcessResult result = hosts[0]->wait();
  signal_process_tree(*replaced, SIGCONT);
  replaced->wait(std::chrono::seconds(1));
  expect_all_records(result);
}

TEST_F(ReplayOutputFaults, AStaleCheckpointDoesNotReplaceTheFinalOne) {
  // After a timeout the stale job would continue from the final checkpoint, and write no stale one.
  Subprocess stale(make_command(get_slow_options() + " --timeout 60s"));
  wait_for_next_checkpoint(output_directory);
  signal_process_tree(stale, SIGSTOP);
  ASSERT_LT(read_saved_step(output_directory), step_count) << "the job ended before SIGSTOP";
  const ProcessResult result = Subprocess(make_command("--resume")).wait();
  const std::set<std::string> names = list_checkpoint_names(output_directory);
  signal_process_tree(stale, SIGCONT);
  ASSERT_TRUE(wait_until([&] { return list_checkpoint_names(output_directory) != names; }))
      << stale.read_standard_error();
  expect_all_records(result);
  expect_all_records(stale.wait());
}

TEST_F(ReplayOutputFaults, ARestartedRankVerifiesTheRecordsBeforeTheCheckpoint) {
  Subprocess launcher(make_slow_command());
  ASSERT_TRUE(wait_until([&] { return read_saved_step(output_directory) > 10; }));
  corrupt_file(output_directory / "part-00000", 100);
  signal_rank(launcher, 0, SIGKILL);
  const ProcessResult result = launcher.wait();
  expect_all_records(result);
  EXPECT_GE(parse_replay_result(result)["recovery_count"], 1);
}

TEST_F(ReplayOutputFaults, AStopDuringARepairReportsThatOutputIsMissing) {
  expect_all_records(Subprocess(make_command("")).wait());
  std::filesystem::remove(output_directory / "part-00001");
  Subprocess launcher(make_command("--resume --window 1 --link-delay 20ms --timeout 60s"));
  ASSERT_TRUE(wait_until([&] { return launcher.read_standard_error().find("recomputing it") != std::string::npos; }));
  ::kill(launcher.get_pid(), SIGTERM);
  const ProcessResult stopped = launcher.wait();
  EXPECT_EQ(stopped.exit_status, 128 + SIGTERM) << stopped;
  EXPECT_THAT(stopped.standard_error, HasSubstr("400 of 400 steps, but wrote no checkpoint"));
  EXPECT_THAT(stopped.standard_error, testing::Not(HasSubstr("saved 400 of 400 steps\n")));
  EXPECT_EQ(run_rankscan("records --check", {output_directory}).exit_status, 1);
  expect_all_records(Subprocess(make_command("--resume")).wait());
}

TEST_F(ReplayOutputFaults, AResumeRewritesTheRecordsOfAFailedFsync) {
  if (!can_fail_fsync()) GTEST_SKIP() << "cannot intercept system calls";
  const std::filesystem::path part_path = output_directory / "part-00001";
  const ProcessResult failure = run_with_failing_fsync(EIO, part_path, "--verify");
  EXPECT_EQ(failure.exit_status, 1) << failure;
  EXPECT_THAT(failure.standard_error, HasSubstr("part-00001: Input/output error"));
  EXPECT_THAT(failure.standard_error, testing::Not(HasSubstr("recovering"))) << "the directory is shared";
  // The device has the file's size and first header, but not the bytes whose write-back failed.
  corrupt_file(part_path, 100);
  expect_all_records(Subprocess(make_command("--resume")).wait());
}

TEST_F(ReplayOutputFaults, ADirectoryWithoutFsyncWorks) {
  if (!can_fail_fsync()) GTEST_SKIP() << "cannot intercept system calls";
  EXPECT_EQ(run_with_failing_fsync(EIO, output_directory, "--resume").exit_status, 1);
  std::filesystem::remove_all(output_directory);
  expect_all_records(run_with_failing_fsync(EINVAL, output_directory, "--resume"));
}

TEST_F(ReplayOutputFaults, ABlockedFsyncIsReportedAndStopsTheJob) {
  if (!can_fail_fsync()) GTEST_SKIP() << "cannot intercept system calls";
  const ProcessResult failure = run_with_failing_fsync(0, output_directory / "part-00002", "--io-timeout 6s");
  EXPECT_EQ(failure.exit_status, 1) << failure;
  EXPECT_THAT(failure.standard_error,
              ContainsRegex("host .+ has waited [0-9.]+ s to synchronise /[^\n]*/part-00002\n"));
  EXPECT_THAT(failure.standard_error, HasSubstr("part-00002, which exceeds the I/O timeout"));
}

// A FIFO stands for a mount that hangs.
TEST_F(ReplayOutputFaults, ABlockedOpenStopsTheJob) {
  std::filesystem::create_directory(output_directory);
  ASSERT_EQ(::mkfifo((output_directory / "checkpoint").c_str(), 0600), 0);
  const ProcessResult failure = Subprocess(make_command("--resume --io-timeout 2s")).wait();
  EXPECT_EQ(failure.exit_status, 1) << failure;
  EXPECT_THAT(failure.standard_error, ContainsRegex("host .+ to open /.*/checkpoint, which exceeds the I/O timeout"));
}

TEST_F(ReplayOutputFaults, OfTwoDifferentJobsInOneDirectoryExactlyOneSucceeds) {
  for (int trial = 0; trial < 5; ++trial) {
    std::filesystem::remove_all(output_directory);
    Subprocess first(make_command("--resume --seed 2"));
    Subprocess second(make_command("--resume --seed 3"));
    std::array results{first.wait(), second.wait()};
    std::ranges::sort(results, {}, &ProcessResult::exit_status);
    EXPECT_EQ(results[1].exit_status, 1) << results[1];
    EXPECT_THAT(results[1].standard_error, HasSubstr("belongs to another run"));
    EXPECT_THAT(run_rankscan("records --check", {output_directory}).standard_output,
                HasSubstr(parse_replay_result(results[0])["digest"].get<std::string>()));
  }
}

TEST_F(ReplayOutputFaults, APartThatIsRemovedWhileTheJobRunsIsWrittenAgain) {
  Subprocess launcher(make_slow_command());
  wait_for_next_checkpoint(output_directory);
  ASSERT_TRUE(std::filesystem::remove(output_directory / "part-00001"));
  expect_all_records(launcher.wait());
}

TEST_F(ReplayOutputFaults, APartThatIsOverwrittenWhileTheJobRunsIsWrittenAgain) {
  Subprocess launcher(make_slow_command());
  ASSERT_TRUE(wait_until([&] { return read_saved_step(output_directory) > 10; }));
  signal_rank(launcher, 1, SIGSTOP);
  ASSERT_LT(read_saved_step(output_directory), step_count) << "the job ended before SIGSTOP";
  corrupt_file(output_directory / "part-00000", 100);
  signal_rank(launcher, 1, SIGCONT);
  expect_all_records(launcher.wait());
}

TEST_F(ReplayOutputFaults, AJobWhoseOnlyAgentWasKilledContinuesInItsOwnDirectory) {
  if (!can_fail_fsync()) GTEST_SKIP() << "cannot intercept system calls";
  std::vector<std::string> command = make_rankscan_command(
      "replay --json --verify -n 2 --generate 400000 --steps 20000 --window 1 --checkpoint-interval 1ms",
      {"--output", output_directory});
  // One host has no link to delay. At this rate the output takes 4 s, so some of it is missing at the fault.
  command.insert(command.begin(), {get_program_path("throttle_writes"), "1500000", output_directory});
  Subprocess launcher(command);
  // On a slow disk, the first checkpoint can follow all of the part's 1.5 MB.
  const std::filesystem::path part_path = output_directory / "part-00001";
  ASSERT_TRUE(wait_until(
      [&] { return exists(part_path) && (read_saved_step(output_directory) > 0 || file_size(part_path) > 300'000); }));
  ASSERT_EQ(::kill(find_descendants(launcher.get_pid()).at(1), SIGKILL), 0);  // The first one is the launcher.
  const nlohmann::json result = parse_replay_result(launcher.wait());
  EXPECT_THAT(hash_files(output_directory), testing::Contains(testing::Key(testing::StartsWith("part-00001."))));
  EXPECT_THAT(run_rankscan("records --check", {output_directory}).standard_output,
              HasSubstr(result["digest"].get<std::string>()));
}

TEST_F(ReplayOutputOnHosts, TheSurvivorsOfALostHostHaveAllRecords) {
  for (const int lost_host : {0, 1}) {
    std::vector<std::string> paths;
    std::vector<std::unique_ptr<Subprocess>> hosts;
    for (const int host : {0, 1, 2}) {
      paths.push_back(directory.get_path() / fmt::format("{}-{}", lost_host, host));
      hosts.push_back(
          start_host(host, fmt::format("-n 6 --nodes 3 --timeout 1s --takeover-after 100ms {}", get_slow_options()),
                     paths.back()));
    }
    ASSERT_TRUE(wait_until([&] { return read_saved_step(paths[lost_host]) > 100; }));
    kill_process_tree(*hosts[lost_host]);
    paths.erase(paths.begin() + lost_host);
    expect_all_records(hosts[2]->wait(), paths);
  }
}

TEST_F(ReplayOutputOnHosts, ALastSurvivorWaitsForAHostThatStoresTheSecondCopy) {
  const std::vector<std::string> paths{directory.get_path() / "0", directory.get_path() / "1"};
  const std::string options = fmt::format("-n 4 --nodes 2 --takeover-after 500ms {}", get_slow_options());
  std::array hosts{start_host(0, options, paths[0]), start_host(1, options, paths[1])};
  wait_for_next_checkpoint(paths[0]);
  kill_process_tree(*hosts[1]);
  hosts[1]->wait();
  std::filesystem::remove_all(paths[1]);
  ASSERT_TRUE(wait_until([&] {
    return hosts[0]->read_standard_error().find("for a host that can store") != std::string::npos;
  })) << hosts[0]->read_standard_error();
  EXPECT_THAT(run_rankscan("records", {paths[0]}).standard_error, HasSubstr("the run is unfinished"));
  hosts[1] = start_host(1, options, paths[1]);
  for (const int host : {0, 1}) expect_all_records(hosts[host]->wait(), {paths[host]});
}

TEST_F(ReplayOutputOnHosts, ARunOnLocalDisksResumesOnFewerHostsAndWithAnotherRankCount) {
  const std::vector<std::string> paths{directory.get_path() / "0", directory.get_path() / "1",
                                       directory.get_path() / "2"};
  std::vector<std::unique_ptr<Subprocess>> hosts;
  for (const int host : {0, 1, 2})
    hosts.push_back(start_host(host, fmt::format("-n 6 --nodes 3 {}", get_slow_options()), paths[host]));
  wait_for_next_checkpoint(paths[0]);
  for (const auto& host : hosts) ::kill(host->get_pid(), SIGTERM);
  for (const auto& host : hosts) ASSERT_EQ(host->wait().exit_status, 128 + SIGTERM);
  const std::uint64_t saved_step = read_saved_step(paths[0]);
  ASSERT_LT(saved_step, step_count);
  EXPECT_EQ(run_rankscan("records --check --partial", {paths[0], paths[2]}).exit_status, 0);
  // A host that drains before it learns of the stop makes a third copy, so host 0 can have replicas of all parts.
  const std::string own_parts_path = paths[0] + "-without-replicas";
  std::filesystem::create_directory(own_parts_path);
  for (const auto& entry : std::filesystem::directory_iterator(paths[0])) {
    if (!entry.path().filename().string().starts_with("replica-")) std::filesystem::copy(entry, own_parts_path);
  }
  const ProcessResult incomplete_check = run_rankscan("records --check --partial", {own_parts_path});
  EXPECT_EQ(incomplete_check.exit_status, 1);
  EXPECT_THAT(incomplete_check.standard_error, HasSubstr("part-00002 is missing"));

  for (const char* rank_count : {"6", "5"}) {
    const std::vector<std::string> copies{paths[2] + rank_count, paths[0] + rank_count};
    std::filesystem::copy(paths[2], copies[0]);
    std::filesystem::copy(paths[0], copies[1]);
    for (const int host : {0, 1})
      hosts[host] = start_host(host, fmt::format("-n {} --nodes 2 --resume", rank_count), copies[host]);
    EXPECT_EQ(parse_replay_result(hosts[1]->wait())["first_step"], saved_step);
    const ProcessResult result = hosts[0]->wait();
    expect_all_records(result, copies);
    // A truncated copy of a part on the disk that was left out does not hide the intact one.
    std::filesystem::resize_file(paths[1] + "/part-00002", 1000);
    expect_all_records(result, {paths[1], copies[0], copies[1]});
  }
}

}  // namespace
}  // namespace rankscan::test
