// Each launcher has its own output directory. A job outlives the disk of one host, and its other hosts end with all
// records.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <csignal>
#include <memory>

#include "harness/process_tracer.hpp"
#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"
#include "storage/format/checkpoint_file.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using Command = std::vector<std::string>;

constexpr int kHostCount = 4;
constexpr int kFaultyHost = 2;
constexpr int kSpare = kHostCount;

class LocalDisks : public testing::Test {
 protected:
  void TearDown() override {
    if (!HasFailure()) return;
    for (const auto& [host, process] : hosts) fmt::print("host {}:\n{}", host, process->read_standard_error());
  }

  [[nodiscard]] std::string get_output_path(int host) const { return directory.get_path() / std::to_string(host); }

  void start_host(int host, const std::string& options, Command command = {}) {
    const std::string role = host == kSpare ? "--spare" : fmt::format("--node-rank {}", host);
    std::ranges::copy(
        make_rankscan_command(fmt::format("replay --json -n {} --nodes {} {} --rendezvous {} {} {}", 2 * kHostCount,
                                          kHostCount, role, make_rendezvous(), workload, options),
                              {"--key-file", key_file, "--output", get_output_path(host), "--state-directory",
                               directory.get_path() / "state"}),
        std::back_inserter(command));
    hosts[host] = std::make_unique<Subprocess>(command);
  }

  void join_spare(const std::string& options) {
    start_host(kSpare, "--timeout 30s " + options);
    EXPECT_TRUE(
        wait_until([&] { return hosts[kSpare]->read_standard_error().find("waits as a spare") != std::string::npos; }));
  }

  // The faulty host's launcher runs under `wrapper`.
  void start_hosts(const std::string& options, const Command& wrapper = {}) {
    for (int host = 0; host < kHostCount; ++host) start_host(host, options, host == kFaultyHost ? wrapper : Command());
  }

  // Each fsync of the host's second rank fails with `error`, or blocks if that is 0.
  [[nodiscard]] Command make_fsync_wrapper(int host, int error) const {
    return {get_program_path("fail_fsync"), std::to_string(error),
            fmt::format("{}/part-{:05}", get_output_path(host), 2 * host + 1)};
  }

  [[nodiscard]] Command make_tmpfs_wrapper(const std::string& mount_options) const {
    std::filesystem::create_directory(get_output_path(kFaultyHost));
    return {"unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            fmt::format(R"(mount -t tmpfs -o {} tmpfs "$0" && exec "$@")", mount_options),
            get_output_path(kFaultyHost)};
  }

  static bool can_run(Command wrapper) {
    wrapper.emplace_back("true");
    return Subprocess(wrapper).wait().exit_status == 0;
  }

  // Returns the result of one of `finishing_hosts`, whose directories must have two copies of all records.
  nlohmann::json expect_all_records(const std::vector<int>& finishing_hosts = {0, 1, 3}) {
    nlohmann::json result;
    std::vector<std::string> paths;
    for (const int host : finishing_hosts) {
      const ProcessResult process = hosts[host]->wait();
      result = parse_replay_result(process);
      errors += process.standard_error;
      paths.push_back(get_output_path(host));
    }
    const std::filesystem::path expected_path = directory.get_path() / "expected";
    EXPECT_EQ(result["digest"], run_replay("-n 1 --verify " + workload, {"--output", expected_path})["digest"]);
    const ProcessResult check = run_rankscan("records --check", paths);
    EXPECT_EQ(check.exit_status, 0) << check;
    EXPECT_EQ(check.standard_output, run_rankscan("records --check", {expected_path}).standard_output);
    EXPECT_EQ(run_rankscan("records --check-directory", paths).standard_error, "");
    for (std::string& path : paths) {
      const std::string existing_path = std::exchange(path, directory.get_path() / "missing");
      EXPECT_EQ(run_rankscan("records --check", paths).standard_output, check.standard_output) << existing_path;
      path = existing_path;
    }
    return result;
  }

  void expect_eviction() {
    EXPECT_EQ(expect_all_records()["eviction_count"], 1) << errors;
    EXPECT_THAT(errors, testing::Not(HasSubstr("timeout of")));
  }

  void expect_failure_and_resume(const std::string& message) {
    for (const auto& [host, process] : hosts) {
      const ProcessResult result = process->wait();
      EXPECT_EQ(result.exit_status, 1) << result;
      errors += result.standard_error;
    }
    EXPECT_THAT(errors, testing::ContainsRegex("error: [^\n]*" + message));
    start_hosts("--resume");
    expect_all_records({0, 1, 2, 3});
  }

  // Calls `inject_fault` after the last step, while the job waits for the closing file of host 0.
  void run_with_fault_during_closing(const std::function<void()>& inject_fault) {
    workload = "--generate 40000 --steps 100";
    const std::filesystem::path pipe_path = directory.get_path() / "closing-pipe";
    const std::filesystem::path closing_path = directory.get_path() / "closing.csv";
    ASSERT_EQ(::mkfifo(pipe_path.c_str(), 0600), 0);
    for (int host = 0; host < kHostCount; ++host) {
      start_host(host, "--timeout 30s --closing " + (host == 0 ? pipe_path : closing_path).string());
    }
    ASSERT_TRUE(wait_until([&] { return exists(closing_path); }));
    inject_fault();
    EXPECT_EQ(Subprocess({"cat", pipe_path}).wait().exit_status, 0);
  }

  // Reads of the trade file, which this converts, fail once the host has a manifest.
  [[nodiscard]] Command make_read_wrapper(int host, int step_count = 200) {
    const std::string trade_path = directory.get_path() / "trades.bin";
    if (!std::filesystem::exists(trade_path)) {
      EXPECT_EQ(run_rankscan("convert --generate 40000", {trade_path}).exit_status, 0);
    }
    workload = fmt::format("--steps {} --trades {}", step_count, trade_path);
    return {get_program_path("fail_reads"), get_output_path(host) + "/manifest.json", trade_path};
  }

  // Of the latest snapshot in the host's directory, or 0.
  [[nodiscard]] std::uint64_t read_snapshot_step(int host) const {
    std::uint64_t step = 0;
    for (const auto& entry : std::filesystem::directory_iterator(get_output_path(host))) {
      const std::string name = entry.path().filename();
      if (storage::parse_checkpoint_name(name)) continue;
      step = std::max(step, storage::parse_checkpoint_name(name, storage::CheckpointKind::kSnapshot).value_or(0));
    }
    return step;
  }

  // 0 until a host reports it.
  [[nodiscard]] std::uint64_t query_step_count() const {
    const ProcessResult status =
        run_rankscan("status --json --rendezvous " + make_rendezvous(), {"--key-file", key_file});
    const nlohmann::json count = nlohmann::json::parse(status.standard_output).at("completed_step_count");
    return count.is_number() ? count.get<std::uint64_t>() : 0;
  }

  void wait_for_step_after(std::uint64_t step_count) const {
    ASSERT_TRUE(wait_until([&] { return query_step_count() > step_count; }));
  }

  [[nodiscard]] Command make_stop_command() const {
    return make_rankscan_command("stop --rendezvous " + make_rendezvous(), {"--key-file", key_file});
  }

  // Kills a stopping job once its healthy hosts have a snapshot, as the end of its grace period would.
  void expect_resume_from_snapshot(std::unique_ptr<Subprocess> stop_client = nullptr) {
    for (const int host : {0, 1, 3}) ASSERT_TRUE(wait_until([&] { return read_snapshot_step(host) > 0; }));
    const std::uint64_t snapshot_step = read_snapshot_step(0);
    stop_client.reset();  // It would stop the next job too.
    for (const auto& [host, process] : hosts) signal_process_tree(*process, SIGSTOP);
    for (const auto& [host, process] : hosts) kill_process_tree(*process);
    for (const auto& [host, process] : hosts) {
      EXPECT_THAT(process->wait().standard_error, testing::Not(HasSubstr("quarantine")));
      EXPECT_EQ(read_saved_step(get_output_path(host)), 0);
    }
    std::filesystem::remove_all(directory.get_path() / "state");
    start_hosts("--resume --timeout 30s --evict-slow-hosts never");
    EXPECT_EQ(expect_all_records({0, 1, 2, 3})["first_step"], snapshot_step);
  }

  // Stops the job after its first step, and expects that to succeed.
  void stop_running_job() {
    ASSERT_NO_FATAL_FAILURE(wait_for_step_after(0));
    ASSERT_EQ(Subprocess(make_stop_command()).wait().exit_status, 0);
    for (const auto& [host, process] : hosts) {
      const ProcessResult result = process->wait();
      EXPECT_EQ(result.exit_status, 143) << result;
      errors += result.standard_error;
    }
  }

  // The signals must be simultaneous, so all launchers are found first.
  void terminate_launchers(const std::vector<int>& host_ids, bool has_wrapper) {
    std::vector<pid_t> launchers;
    for (const int host : host_ids) {
      const pid_t process = hosts[host]->get_pid();
      launchers.push_back(has_wrapper && host == kFaultyHost ? find_descendants(process).at(0) : process);
    }
    for (const pid_t launcher : launchers) ::kill(launcher, SIGTERM);
  }

  // Sends SIGTERM to the launchers of `host_ids`, and expects the job to stop with a snapshot or a checkpoint.
  void expect_stored_steps_after_sigterm(const std::vector<int>& host_ids, bool has_wrapper) {
    terminate_launchers(host_ids, has_wrapper);
    for (const int host : {0, 1, 3}) {
      const ProcessResult result = hosts[host]->wait();
      EXPECT_EQ(result.exit_status, 143) << result;
      EXPECT_TRUE(read_snapshot_step(host) > 0 || read_saved_step(get_output_path(host)) > 0) << result;
    }
  }

  // Lockstep makes a job last long enough for a fault to arrive while it runs.
  static constexpr const char* kSlowOptions = "--window 1 --checkpoint-interval 20ms";
  // No timeout ends a stop that waits for a disk.
  static constexpr const char* kLongStopOptions =
      "--window 1 --checkpoint-interval 1000s --timeout 30s --io-timeout 1000s --grace-period 1000s";

  TemporaryDirectory directory;
  std::string key_file = create_key_file(directory);
  // The surcharge makes the parameters change.
  std::string workload = "--generate 400000 --steps 20000 --position-limit 5000 --surcharge-bps 1";
  std::map<int, std::unique_ptr<Subprocess>> hosts;
  std::string errors;
};

TEST_F(LocalDisks, AHostWithAFullDiskIsEvicted) {
  const Command wrapper = make_tmpfs_wrapper("size=2m");
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot mount a tmpfs";
  start_hosts("", wrapper);
  expect_eviction();
  EXPECT_THAT(hosts[kFaultyHost]->wait().standard_error, HasSubstr("No space left on device"));
  EXPECT_THAT(errors, testing::ContainsRegex("rankscan: recovering after an error: rank [45]: cannot "));
}

TEST_F(LocalDisks, AHostWhoseDiskIsReadOnlyFromTheStartIsEvicted) {
  const Command wrapper = make_tmpfs_wrapper("ro");
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot mount a tmpfs";
  start_hosts("", wrapper);
  expect_eviction();
}

TEST_F(LocalDisks, AHostWhoseFinalFsyncFailsIsEvicted) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, EIO);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  start_hosts("--checkpoint-interval 1000s", wrapper);
  expect_eviction();
}

TEST_F(LocalDisks, AHostWhoseFsyncFailsInAStopIsEvictedAndTheOthersSaveTheSteps) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, EIO);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  workload = "--generate 100000 --steps 16000000";
  start_hosts("--window 1 --checkpoint-interval 1000s", wrapper);
  ASSERT_NO_FATAL_FAILURE(stop_running_job());
  EXPECT_THAT(errors, HasSubstr("Input/output error"));
  EXPECT_THAT(errors,
              testing::ContainsRegex("stopped the replay after [1-9][0-9]* of 16000000 steps, which are saved"));
  EXPECT_EQ(run_rankscan("records --check --partial", {get_output_path(0), get_output_path(1)}).exit_status, 0);
}

TEST_F(LocalDisks, ASpareReplacesAHostWhoseFsyncFailsInAStopAndTheJobSavesTheSteps) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, EIO);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  workload = "--generate 100000 --steps 16000000";
  const std::string options = "--window 1 --checkpoint-interval 1000s";
  start_hosts(options, wrapper);
  start_host(kSpare, options);
  ASSERT_TRUE(
      wait_until([&] { return hosts[kSpare]->read_standard_error().find("waits as a spare") != std::string::npos; }));
  ASSERT_NO_FATAL_FAILURE(stop_running_job());
  EXPECT_THAT(hosts[kSpare]->read_standard_error(),
              testing::ContainsRegex("stopped the replay after [1-9][0-9]* of 16000000 steps, which are saved"));
  EXPECT_GT(read_saved_step(get_output_path(kSpare)), 0);
}

TEST_F(LocalDisks, AStopReportsNoSavedStepsIfAnFsyncOutlastsTheGracePeriod) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, 0);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  workload = "--generate 100000 --steps 16000000";
  start_hosts("--window 1 --checkpoint-interval 1000s --timeout 30s --grace-period 2s", wrapper);
  ASSERT_NO_FATAL_FAILURE(stop_running_job());
  EXPECT_THAT(errors, HasSubstr("the stop may have saved no checkpoint"));
  EXPECT_THAT(errors, testing::Not(HasSubstr("which are saved")));
}

TEST_F(LocalDisks, AStopWritesSnapshotsWhileAnFsyncBlocks) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, 0);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  workload = "--generate 40000 --steps 40000";
  start_hosts(std::string(kLongStopOptions) + " --link-delay 1ms", wrapper);  // The steps would take 40 s.
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(0));
  expect_resume_from_snapshot(std::make_unique<Subprocess>(make_stop_command()));
}

TEST_F(LocalDisks, SigtermToAllLaunchersWritesSnapshotsWhileTheJobWaitsForAWrite) {
  const Command wrapper{get_program_path("throttle_writes"), "2000", get_output_path(kFaultyHost)};
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  // A rank fills a block within 17 steps, and the job cannot pass its second one.
  workload = "--generate 400000 --steps 100";
  start_hosts(std::string(kLongStopOptions) + " --evict-slow-hosts never", wrapper);
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(0));
  for (std::uint64_t step_count = query_step_count();
       wait_until([&] { return query_step_count() > step_count; }, std::chrono::milliseconds(600));) {
    step_count = query_step_count();
  }
  terminate_launchers({0, 1, 2, 3}, true);
  expect_resume_from_snapshot();
}

TEST_F(LocalDisks, AStopEvictsAHostWhoseKilledRankCannotExit) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, 0);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  workload = "--generate 100000 --steps 16000000";
  start_hosts(kLongStopOptions, wrapper);
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(0));
  const Subprocess stop(make_stop_command());
  // The snapshot shows that this host's agent has begun the stop.
  ASSERT_TRUE(wait_until([&] { return read_snapshot_step(kFaultyHost) > 0; }));
  const pid_t rank = find_rank_process(*hosts[kFaultyHost], 2 * kFaultyHost);
  ASSERT_NE(rank, 0);
  const ProcessTracer tracer(rank);
  if (!tracer.is_attached()) GTEST_SKIP() << "ptrace is not permitted";
  ::kill(rank, SIGKILL);
  const ProcessResult result = hosts[0]->wait();
  EXPECT_EQ(result.exit_status, 143) << result;
  EXPECT_THAT(result.standard_error, testing::ContainsRegex("stopped the replay after [1-9]"));
}

TEST_F(LocalDisks, SigtermToAllLaunchersEvictsAHostWhoseKilledRankCannotExit) {
  workload = "--generate 100000 --steps 16000000";
  start_hosts(kLongStopOptions);
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(0));
  const pid_t rank = find_rank_process(*hosts[kFaultyHost], 2 * kFaultyHost);
  ASSERT_NE(rank, 0);
  const ProcessTracer tracer(rank);
  if (!tracer.is_attached()) GTEST_SKIP() << "ptrace is not permitted";
  ::kill(rank, SIGKILL);
  expect_stored_steps_after_sigterm({0, 1, 2, 3}, false);
}

TEST_F(LocalDisks, SigtermToAllLaunchersEvictsAHostWhoseFsyncFails) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, EIO);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  workload = "--generate 100000 --steps 16000000";
  start_hosts(kLongStopOptions, wrapper);
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(0));
  expect_stored_steps_after_sigterm({0, 1, 2, 3}, true);
}

// Two of four hosts are no majority, so only one of the two can lose its ranks.
TEST_F(LocalDisks, ADrainStopsTheJobIfAnotherHostsFsyncFailsInIt) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, EIO);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  workload = "--generate 100000 --steps 16000000";
  start_hosts(kLongStopOptions, wrapper);
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(0));
  expect_stored_steps_after_sigterm({0}, true);
}

TEST_F(LocalDisks, AStopIsConfirmedAlthoughARankCannotExitAfterTheGracePeriod) {
  workload = "--generate 100000 --steps 16000000";
  start_hosts(std::string(kSlowOptions) + " --timeout 30s --takeover-after never --grace-period 1s");
  wait_for_next_checkpoint(get_output_path(kFaultyHost));
  const pid_t rank = find_rank_process(*hosts[kFaultyHost], 2 * kFaultyHost);
  ASSERT_NE(rank, 0);
  const ProcessTracer tracer(rank);
  if (!tracer.is_attached()) GTEST_SKIP() << "ptrace is not permitted";
  tracer.suspend_process();
  const ProcessResult stop = run_rankscan("stop --rendezvous " + make_rendezvous(), {"--key-file", key_file});
  EXPECT_EQ(stop.exit_status, 0) << stop;
  EXPECT_THAT(hosts[kFaultyHost]->read_standard_error(), HasSubstr("the stop may have saved no checkpoint"));
}

TEST_F(LocalDisks, AHostWhoseKilledRankCannotExitIsEvicted) {
  std::optional<ProcessTracer> tracer;
  ASSERT_NO_FATAL_FAILURE(run_with_fault_during_closing([&] {
    const pid_t rank = find_rank_process(*hosts[kFaultyHost], 2 * kFaultyHost);
    ASSERT_NE(rank, 0);
    tracer.emplace(rank);
    ::kill(rank, SIGKILL);
  }));
  if (!tracer || !tracer->is_attached()) GTEST_SKIP() << "ptrace is not permitted";
  expect_all_records();
  EXPECT_THAT(errors, HasSubstr("quarantine: host 2 cannot"));
  tracer.reset();
  EXPECT_EQ(hosts[kFaultyHost]->wait().exit_status, 0);
}

TEST_F(LocalDisks, AHostThatCannotReadItsTradeFileIsEvicted) {
  const Command wrapper = make_read_wrapper(kFaultyHost);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  start_hosts("--timeout 30s", wrapper);
  expect_eviction();
  EXPECT_THAT(hosts[kFaultyHost]->wait().standard_error, HasSubstr("trades.bin: Input/output error"));
}

TEST_F(LocalDisks, HostsTakeOverRanksAfterATransientReadError) {
  // Each rank has one event in each step.
  ASSERT_EQ(run_rankscan("convert --generate 800000", {directory.get_path() / "trades.bin"}).exit_status, 0);
  if (!can_run(make_read_wrapper(0))) GTEST_SKIP() << "cannot intercept system calls";
  for (int host = 0; host < kHostCount; ++host) {
    Command wrapper = make_read_wrapper(host, 100'000);
    wrapper.insert(wrapper.begin() + 1, "--once");
    start_host(host, fmt::format("{} --link-delay 200us --timeout 2s --evict-slow-hosts never", kSlowOptions), wrapper);
  }
  const auto wait_for_message = [&](int host, const std::string& message) {
    return wait_until([&] { return hosts[host]->read_standard_error().find(message) != std::string::npos; });
  };
  for (int host = 0; host < kHostCount; ++host) ASSERT_TRUE(wait_for_message(host, "trades.bin: Input/output error"));
  // The first checkpoint may have begun before the recovery.
  for (int index = 0; index < 2; ++index) wait_for_next_checkpoint(get_output_path(0));
  kill_process_tree(*hosts[kFaultyHost]);
  EXPECT_TRUE(wait_for_message(0, "takeover: ")) << hosts[0]->read_standard_error();
}

class TransientReadErrors : public LocalDisks, public testing::WithParamInterface<int> {};

// The loop tries a step three times, so two consecutive errors cause no recovery, and three cause one.
TEST_P(TransientReadErrors, AHostSurvivesSeveralAndTakesOverRanksAfterwards) {
  constexpr int kLastHost = kHostCount - 1;  // Its last rank gets the only event of a step.
  const std::filesystem::path trigger_path = directory.get_path() / "trigger";
  const std::string trade_path = directory.get_path() / "trades.bin";
  ASSERT_EQ(run_rankscan("convert --generate 40000", {trade_path}).exit_status, 0);
  workload = "--steps 4000000 --trades " + trade_path;
  const Command wrapper{get_program_path("fail_reads_transiently"), std::to_string(GetParam()), trigger_path,
                        trade_path};
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  for (int host = 0; host < kHostCount; ++host) {
    start_host(host, "--window 1 --timeout 30s --evict-slow-hosts never", host == kLastHost ? wrapper : Command());
  }
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(200));  // The rank has cached the file's keys.
  for (int index = 0; index < 3; ++index) {
    create_directory(trigger_path);
    ASSERT_TRUE(wait_until([&] { return !exists(trigger_path); })) << hosts[kLastHost]->read_standard_error();
  }
  // The trigger is removed before the read returns, and the disk counts as failed until the step has been applied.
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(query_step_count() + 200));
  ::kill(hosts[kFaultyHost]->get_pid(), SIGTERM);
  EXPECT_TRUE(wait_until([&] { return hosts[0]->read_standard_error().find("drain: ") != std::string::npos; }));
  EXPECT_THAT(hosts[0]->read_standard_error(), HasSubstr("from host 2 to hosts 0, 3"));
}

INSTANTIATE_TEST_SUITE_P(ErrorCounts, TransientReadErrors, testing::Values(2, 3));

// The errors outlast two attempts of the loop, each of which tries the step up to four times.
TEST_F(LocalDisks, AHostSurvivesReadErrorsThatRecurAfterARecovery) {
  constexpr int kLastHost = kHostCount - 1;
  const std::filesystem::path trigger_path = directory.get_path() / "trigger";
  const std::string trade_path = directory.get_path() / "trades.bin";
  ASSERT_EQ(run_rankscan("convert --generate 40000", {trade_path}).exit_status, 0);
  workload = "--steps 4000000 --trades " + trade_path;
  const Command wrapper{get_program_path("fail_reads_transiently"), "10", trigger_path, trade_path};
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  for (int host = 0; host < kHostCount; ++host) {
    start_host(host, "--window 1 --timeout 30s --evict-slow-hosts never", host == kLastHost ? wrapper : Command());
  }
  ASSERT_NO_FATAL_FAILURE(wait_for_step_after(200));
  create_directory(trigger_path);
  ASSERT_TRUE(wait_until([&] { return !exists(trigger_path); }));
  wait_for_step_after(query_step_count() + 200);
}

TEST_F(LocalDisks, AJobStopsIfNoHostCanReadTheTradeFile) {
  if (!can_run(make_read_wrapper(0))) GTEST_SKIP() << "cannot intercept system calls";
  for (int host = 0; host < kHostCount; ++host) start_host(host, "", make_read_wrapper(host));
  expect_failure_and_resume("trades.bin: Input/output error");
}

TEST_F(LocalDisks, AHostWhoseFsyncBlocksIsEvictedBeforeTheIoTimeout) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, 0);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  start_hosts("--io-timeout 1000s", wrapper);
  expect_eviction();
}

// At this rate the host's output would take five minutes.
TEST_F(LocalDisks, AHostWithASlowDiskIsEvicted) {
  const Command wrapper{get_program_path("throttle_writes"), "20000", get_output_path(kFaultyHost)};
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  start_hosts("", wrapper);
  expect_eviction();
}

TEST_F(LocalDisks, AHostWhoseDirectoryDisappearsIsEvicted) {
  workload = "--generate 400000 --steps 4000 --position-limit 5000 --surcharge-bps 1";
  start_hosts(fmt::format("{} {}", kSlowOptions, make_link_delay_option(4000)));
  wait_for_next_checkpoint(get_output_path(kFaultyHost));
  std::filesystem::rename(get_output_path(kFaultyHost), directory.get_path() / "moved");
  expect_eviction();
}

TEST_F(LocalDisks, APartFileThatIsRemovedDuringTheFinalTasksIsRestored) {
  ASSERT_NO_FATAL_FAILURE(run_with_fault_during_closing([&] {
    EXPECT_TRUE(std::filesystem::remove(fmt::format("{}/part-{:05}", get_output_path(kFaultyHost), 2 * kFaultyHost)));
  }));
  expect_all_records({0, 1, 2, 3});
}

TEST_F(LocalDisks, AHostWhoseDirectoryDisappearsDuringTheFinalTasksIsEvicted) {
  ASSERT_NO_FATAL_FAILURE(
      run_with_fault_during_closing([&] { std::filesystem::remove_all(get_output_path(kFaultyHost)); }));
  expect_eviction();
}

TEST_F(LocalDisks, AHostThatIsLostWithItsDiskAfterTheCommitCostsNoRecomputation) {
  ASSERT_NO_FATAL_FAILURE(run_with_fault_during_closing([&] {
    kill_process_tree(*hosts[kFaultyHost]);
    std::filesystem::remove_all(get_output_path(kFaultyHost));
  }));
  expect_all_records();
  EXPECT_THAT(errors, testing::Not(HasSubstr("recomputing")));
}

TEST_F(LocalDisks, OutputCopiesSetsHowManyDisksMayBeLost) {
  workload = "--generate 4000 --steps 20";
  start_hosts("--output-copies 1");
  for (const auto& [host, process] : hosts) EXPECT_EQ(process->wait().exit_status, 0);
  EXPECT_EQ(run_rankscan("records --check", {get_output_path(0), get_output_path(1), get_output_path(2)}).exit_status,
            1);
  start_hosts("--resume --output-copies 5");
  for (const auto& [host, process] : hosts) {
    const ProcessResult result = process->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    errors += result.standard_error;
  }
  EXPECT_THAT(errors, HasSubstr("needs copies on 5 machines, but the loop's ranks run on 4"));
  start_hosts("--resume --output-copies 3");
  expect_all_records({0, 1, 2, 3});
  for (int host = 1; host < kHostCount; ++host)
    EXPECT_EQ(run_rankscan("records --check", {get_output_path(0), get_output_path(host)}).exit_status, 0);
}

TEST_F(LocalDisks, AHostWithoutRanksWhoseClosingFileBlocksFailsAlone) {
  const std::string pipe_path = directory.get_path() / "unread-pipe";
  ASSERT_EQ(::mkfifo(pipe_path.c_str(), 0600), 0);
  ASSERT_NO_FATAL_FAILURE(run_with_fault_during_closing([&] { join_spare("--io-timeout 4s --closing " + pipe_path); }));
  expect_all_records({0, 1, 2, 3});
  const ProcessResult result = hosts[kSpare]->wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("unread-pipe has blocked for 4s (--io-timeout)"));
}

TEST_F(LocalDisks, AHostWithoutRanksKeepsAClosingFileThatAnotherJobHasWrittenSinceItsStart) {
  const std::string path = directory.get_path() / "spare.csv";
  std::string expected;
  ASSERT_NO_FATAL_FAILURE(run_with_fault_during_closing([&] {
    join_spare("--closing " + path);
    run_replay("-n 1 --generate 1000", {"--closing", path});
    expected = read_file(path);
  }));
  const ProcessResult result = hosts[kSpare]->wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("a later job may have written it"));
  EXPECT_EQ(read_file(path), expected);
}

TEST_F(LocalDisks, ARankThatPausesBeforeItInspectsTheClosingFileKeepsThatOfALaterJob) {
  const std::string path = directory.get_path() / "closing.csv";
  const std::filesystem::path marker_path = directory.get_path() / "blocked";
  const Command wrapper{get_program_path("block_worker_stat"), marker_path, path};
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  workload = "--generate 40000 --steps 100";
  start_hosts("--timeout 2s --takeover-after 1s --closing " + path, wrapper);
  ASSERT_TRUE(wait_until([&] { return exists(marker_path); }));
  Subprocess& paused_host = *hosts[kFaultyHost];
  signal_process_tree(paused_host, SIGSTOP);
  expect_all_records();
  run_replay("-n 1 --generate 1000", {"--closing", path});
  const std::string expected = read_file(path);
  remove(marker_path);
  // The ranks continue first, because the agent would terminate them.
  ::kill(paused_host.get_pid(), SIGCONT);
  for (const int rank : {2 * kFaultyHost, 2 * kFaultyHost + 1}) signal_rank(paused_host, rank, SIGCONT);
  EXPECT_FALSE(wait_until([&] { return read_file(path) != expected; }, std::chrono::milliseconds(500)));
  signal_process_tree(paused_host, SIGCONT);
  const ProcessResult result = paused_host.wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_EQ(read_file(path), expected);
}

TEST_F(LocalDisks, AJobWritesItsClosingFileAgainIfAnotherWriterIntervenes) {
  const std::string path = directory.get_path() / "closing.csv";
  const std::string expected_path = directory.get_path() / "expected.csv";
  ASSERT_NO_FATAL_FAILURE(run_with_fault_during_closing([&] {
    run_replay("-n 1 --generate 1000", {"--closing", path});
  }));
  for (const auto& [host, process] : hosts) EXPECT_EQ(process->wait().exit_status, 0);
  run_replay("-n 1 " + workload, {"--closing", expected_path});
  EXPECT_EQ(read_file(path), read_file(expected_path));
}

TEST_F(LocalDisks, AHostWithoutRanksDoesNotRecreateAFileThatWasMoved) {
  const std::filesystem::path path = directory.get_path() / "closing.csv";
  const std::filesystem::path moved_path = directory.get_path() / "opening.csv";
  const std::filesystem::path pipe_path = directory.get_path() / "closing-pipe";
  ASSERT_EQ(::mkfifo(pipe_path.c_str(), 0600), 0);
  workload = "--generate 40000 --steps 100";
  start_host(0, "--timeout 30s --closing " + pipe_path.string());
  start_host(1, "--timeout 30s --closing " + path.string());
  for (const int host : {2, 3}) start_host(host, "--timeout 30s");
  ASSERT_TRUE(wait_until([&] { return exists(path); }));
  join_spare("--closing " + path.string());
  ::kill(hosts[kSpare]->get_pid(), SIGSTOP);  // Its agent still learns the outcome.
  EXPECT_EQ(Subprocess({"cat", pipe_path}).wait().exit_status, 0);
  for (int host = 0; host < kHostCount; ++host) EXPECT_EQ(hosts[host]->wait().exit_status, 0);
  rename(path, moved_path);
  ::kill(hosts[kSpare]->get_pid(), SIGCONT);
  EXPECT_EQ(hosts[kSpare]->wait().exit_status, 0);
  EXPECT_FALSE(exists(path));
  run_replay("-n 1 " + workload, {"--closing", path});
  EXPECT_EQ(read_file(path), read_file(moved_path));
}

TEST_F(LocalDisks, TheDirectoryCheckTellsAHostWithoutRanksFromALostCommitRecord) {
  ASSERT_NO_FATAL_FAILURE(run_with_fault_during_closing([&] { join_spare(""); }));
  for (const auto& [host, process] : hosts) ASSERT_EQ(process->wait().exit_status, 0);
  const ProcessResult spare_check = run_rankscan("records --check-directory", {get_output_path(kSpare)});
  EXPECT_EQ(spare_check.exit_status, 0) << spare_check;
  EXPECT_THAT(spare_check.standard_output, HasSubstr("is unused"));

  // The resume gives that directory to a host with ranks.
  std::filesystem::remove_all(get_output_path(kFaultyHost));
  std::filesystem::rename(get_output_path(kSpare), get_output_path(kFaultyHost));
  start_hosts("--resume --timeout 30s --evict-slow-hosts never");
  expect_all_records({0, 1, 2, 3});
  for (const auto& entry : std::filesystem::directory_iterator(get_output_path(kFaultyHost))) {
    if (entry.path().filename().string().starts_with("commit-")) std::filesystem::remove(entry.path());
  }
  EXPECT_THAT(run_rankscan("records --check-directory", {get_output_path(kFaultyHost)}).standard_error,
              HasSubstr("has no intact commit record"));
}

TEST_F(LocalDisks, OnlyHostsWithAStoredRunNeedTheResumeOption) {
  workload = "--generate 40000 --steps 100";
  const auto run_hosts = [&](int expected_status) {
    for (int host = 0; host < kHostCount; ++host) start_host(host, host % 2 == 1 ? "--resume" : "");
    for (const auto& [host, process] : hosts) {
      const ProcessResult result = process->wait();
      EXPECT_EQ(result.exit_status, expected_status) << result;
      errors += result.standard_error;
    }
  };
  run_hosts(0);
  run_hosts(1);
  EXPECT_THAT(errors, HasSubstr("already holds a run"));
  for (const int host : {0, 2}) std::filesystem::remove_all(get_output_path(host));
  for (int host = 0; host < kHostCount; ++host) start_host(host, host % 2 == 1 ? "--resume" : "");
  expect_all_records({0, 1, 2, 3});
}

TEST_F(LocalDisks, AHostWithoutRanksReplacesTheClosingFileOfAnEarlierJob) {
  const std::string path = directory.get_path() / "spare.csv";
  run_replay("-n 1 --generate 1000", {"--closing", path});
  ASSERT_NO_FATAL_FAILURE(run_with_fault_during_closing([&] { join_spare("--closing " + path); }));
  const ProcessResult result = hosts[kSpare]->wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_file(path), read_file(directory.get_path() / "closing.csv"));
}

TEST_F(LocalDisks, TheOutputOfADrainedHostIsCopiedAndItsOwnCopyStaysValid) {
  workload = "--generate 400000 --steps 4000";
  start_hosts(fmt::format("{} {}", kSlowOptions, make_link_delay_option(4000)));
  wait_for_next_checkpoint(get_output_path(kFaultyHost));
  ::kill(hosts[kFaultyHost]->get_pid(), SIGTERM);
  EXPECT_EQ(hosts[kFaultyHost]->wait().exit_status, 128 + SIGTERM);
  const std::string digest = expect_all_records()["digest"];
  EXPECT_THAT(errors, testing::Not(HasSubstr("recomputing")));
  EXPECT_THAT(
      run_rankscan("records --check", {get_output_path(2), get_output_path(0), get_output_path(1), get_output_path(3)})
          .standard_output,
      HasSubstr(digest));
}

TEST_F(LocalDisks, AFailedDiskStopsAJobWhoseRanksCannotMove) {
  const Command wrapper = make_fsync_wrapper(kFaultyHost, EIO);
  if (!can_run(wrapper)) GTEST_SKIP() << "cannot intercept system calls";
  start_hosts("--takeover-after never", wrapper);
  expect_failure_and_resume("part-00005: Input/output error");
}

TEST_F(LocalDisks, AJobStopsIfAllDisksAreFull) {
  if (!can_run(make_fsync_wrapper(0, ENOSPC))) GTEST_SKIP() << "cannot intercept system calls";
  for (int host = 0; host < kHostCount; ++host) start_host(host, "", make_fsync_wrapper(host, ENOSPC));
  expect_failure_and_resume("No space left on device");
}

}  // namespace
}  // namespace rankscan::test
