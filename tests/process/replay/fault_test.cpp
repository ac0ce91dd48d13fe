// Faults during a replay change neither its digest nor a byte of its records.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

constexpr int kRankCount = 6;

// The link delay makes a job last some seconds on any machine, so that each fault arrives while it runs.
struct Workload {
  std::string window;
  std::uint64_t step_count;
  std::string link_delay;
};

void PrintTo(const Workload& workload, std::ostream* stream) { *stream << "window_" << workload.window; }

class ReplayFaults : public testing::TestWithParam<Workload> {
 protected:
  static std::string get_job_options(bool has_link_delay) {
    return fmt::format("-n {} --virtual-nodes 3 --generate 300000 --steps {} --timeout 1s --window {}{}", kRankCount,
                       GetParam().step_count, GetParam().window,
                       has_link_delay ? " --link-delay " + GetParam().link_delay : "");
  }

  void SetUp() override {
    expected = run_replay(get_job_options(false) + " --verify", {"--output", directory.get_path() / "expected"});
  }

  [[nodiscard]] std::vector<std::string> make_command(const std::string& options = "") const {
    return make_rankscan_command("replay --json --checkpoint-interval 20ms " + get_job_options(true) + options,
                                 {"--output", output_directory});
  }

  nlohmann::json expect_fault_free_result(Subprocess& launcher) const {
    nlohmann::json result = parse_replay_result(launcher.wait());
    EXPECT_EQ(result["digest"], expected["digest"]);
    EXPECT_EQ(result["books"], expected["books"]);
    EXPECT_EQ(describe_records(output_directory), describe_records(directory.get_path() / "expected"));
    return result;
  }

  TemporaryDirectory directory;
  std::filesystem::path output_directory = directory.get_path() / "output";
  nlohmann::json expected;
};

TEST_P(ReplayFaults, SurvivesKilledRanks) {
  Subprocess launcher(make_command());
  for (const int rank : {3, 0, 5, 3}) {
    wait_for_next_checkpoint(output_directory);
    signal_rank(launcher, rank, SIGKILL);
  }
  const nlohmann::json result = expect_fault_free_result(launcher);
  EXPECT_GE(result["recovery_count"], 1);
  EXPECT_GT(result["recovery_seconds"], 0);
}

TEST_P(ReplayFaults, RestartsARankAfterTheInstalledCommandWasReplaced) {
  std::vector<std::string> command = make_command();
  const std::filesystem::path installed_path = directory.get_path() / "rankscan";
  std::filesystem::copy_file(command[0], installed_path);
  command[0] = installed_path;
  Subprocess launcher(command);
  wait_for_next_checkpoint(output_directory);
  EXPECT_EQ(read_file(fmt::format("/proc/{}/comm", find_rank_process(launcher, 3))), "rankscan\n");
  std::filesystem::remove(installed_path);
  std::filesystem::create_symlink("/bin/false", installed_path);
  signal_rank(launcher, 3, SIGKILL);
  EXPECT_GE(expect_fault_free_result(launcher)["recovery_count"], 1);
}

TEST_P(ReplayFaults, SurvivesTheLossOfAllRanksAtOnce) {
  Subprocess launcher(make_command());
  wait_for_next_checkpoint(output_directory);
  std::vector<pid_t> processes;
  for (int rank = 0; rank < kRankCount; ++rank) {
    processes.push_back(find_rank_process(launcher, rank));
    ASSERT_NE(processes.back(), 0);
  }
  for (const pid_t process : processes) {
    kill(process, SIGKILL);
  }
  EXPECT_GE(expect_fault_free_result(launcher)["recovery_count"], 1);
}

TEST_P(ReplayFaults, RecomputesTheOutputThatARestartedRankLost) {
  Subprocess launcher(make_command());
  wait_for_next_checkpoint(output_directory);
  std::filesystem::remove(output_directory / "part-00002");
  signal_rank(launcher, 2, SIGKILL);
  EXPECT_GE(expect_fault_free_result(launcher)["recovery_count"], 1);
}

TEST_P(ReplayFaults, SurvivesPausesShorterAndLongerThanTheTimeout) {
  Subprocess launcher(make_command());
  for (const int pause_ms : {200, 1500}) {
    wait_for_next_checkpoint(output_directory);
    signal_rank(launcher, 4, SIGSTOP);
    std::this_thread::sleep_for(std::chrono::milliseconds(pause_ms));
    signal_rank(launcher, 4, SIGCONT);
  }
  EXPECT_GE(expect_fault_free_result(launcher)["recovery_count"], 1);
}

TEST_P(ReplayFaults, SurvivesAPauseOfTheWholeJob) {
  Subprocess launcher(make_command());
  wait_for_next_checkpoint(output_directory);
  const std::vector<pid_t> processes = find_descendants(launcher.get_pid());
  for (const pid_t process : processes) {
    kill(process, SIGSTOP);
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(1500));
  for (const pid_t process : processes) {
    kill(process, SIGCONT);
  }
  expect_fault_free_result(launcher);
}

TEST_P(ReplayFaults, ResumesAfterTheWholeJobWasKilledAndUnsavedBytesWereLost) {
  Subprocess killed(make_command());
  wait_for_next_checkpoint(output_directory);
  wait_for_next_checkpoint(output_directory);
  kill_process_tree(killed);
  ASSERT_EQ(killed.wait().exit_status, 128 + SIGKILL);
  // After a power loss, a file can end in zeros.
  const std::filesystem::path part_path = output_directory / "part-00001";
  std::filesystem::resize_file(part_path, std::filesystem::file_size(part_path) + 10'000'000);
  const std::uint64_t saved_step = read_saved_step(output_directory);
  ASSERT_LT(saved_step, GetParam().step_count);
  EXPECT_EQ(run_rankscan("records --check --partial", {output_directory}).exit_status, 0);

  Subprocess resumed(make_command(" --resume"));
  EXPECT_GE(expect_fault_free_result(resumed)["first_step"], saved_step);
}

TEST_P(ReplayFaults, SurvivesKilledRanksWithoutOutput) {
  Subprocess launcher(make_rankscan_command("replay --json " + get_job_options(true)));
  // A restart before the first epoch is no recovery. A rank maps the launcher's monitor, and then that epoch's memory.
  ASSERT_TRUE(wait_until([&] {
    const std::string mappings = read_file(fmt::format("/proc/{}/maps", find_rank_process(launcher, 1)));
    return find_matches(mappings, " 00000000 .*memfd:rankscan").size() >= 2;
  }));
  for (const int rank : {1, 0, 4}) {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    signal_rank(launcher, rank, SIGKILL);
  }
  const nlohmann::json result = parse_replay_result(launcher.wait());
  EXPECT_GE(result["recovery_count"], 1);
  EXPECT_EQ(result["digest"], expected["digest"]);
  EXPECT_EQ(result["books"], expected["books"]);
}

TEST_P(ReplayFaults, SavesACheckpointOnSigtermAndResumesFromIt) {
  Subprocess stopped(make_rankscan_command("replay --checkpoint-interval 1000s " + get_job_options(true),
                                           {"--output", output_directory}));
  // After a timeout, the name has a suffix.
  ASSERT_TRUE(wait_until([&] {
    std::error_code ignored;
    return std::ranges::any_of(std::filesystem::directory_iterator(output_directory, ignored), [](const auto& entry) {
      return entry.path().filename().native().starts_with("part-00000");
    });
  }));
  ASSERT_EQ(kill(stopped.get_pid(), SIGTERM), 0);
  const ProcessResult result = stopped.wait();
  const std::uint64_t saved_step = read_saved_step(output_directory);
  EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
  EXPECT_GT(saved_step, 0U);
  EXPECT_THAT(result.standard_error, testing::HasSubstr(fmt::format("after {} of {} steps, which are saved", saved_step,
                                                                    GetParam().step_count)));

  Subprocess resumed(make_command(" --resume"));
  EXPECT_EQ(expect_fault_free_result(resumed)["first_step"], saved_step);
}

INSTANTIATE_TEST_SUITE_P(Windows, ReplayFaults,
                         testing::Values(Workload{"1", 1500, "1ms"}, Workload{"auto", 40'000, "25ms"}));

// getpid() names another process in the /proc of an outer PID namespace.
TEST(BenchExecutable, StartsItsRanksWithTheProcOfAnOuterNamespace) {
  if (!can_isolate("true")) GTEST_SKIP() << "the kernel refuses user namespaces";
  std::vector<std::string> command = make_rankscan_command("bench -n 2 --timeout 30s --no-pin", {});
  command.insert(command.begin(), {"unshare", "--map-current-user", "--pid", "--fork"});
  // LeakSanitizer needs its own process's entry in /proc.
  const ProcessResult result = Subprocess(command, {"LSAN_OPTIONS=detect_leaks=0"}).wait();
  EXPECT_EQ(result.exit_status, 0) << result;
}

// Under Valgrind, /proc/self/exe is Valgrind's own executable.
TEST(ReplayExecutable, StartsItsRanksUnderValgrind) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: Valgrind cannot run a program with a sanitizer";
#endif
  if (Subprocess({"sh", "-c", "command -v valgrind"}).wait().exit_status != 0)
    GTEST_SKIP() << "valgrind is not in PATH";
  std::vector<std::string> command =
      make_rankscan_command("replay -n 2 --generate 10000 --steps 10 --timeout 30s --no-pin", {});
  command.insert(command.begin(), {"valgrind", "--quiet", "--tool=none", "--vgdb=no"});
  const ProcessResult result = Subprocess(command).wait();
  EXPECT_EQ(result.exit_status, 0) << result;
}

}  // namespace
}  // namespace rankscan::test
