// Exit status 0 of a replay means, on every host, that its output, --verify and --closing are complete.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <map>
#include <memory>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"
#include "system/file_descriptor.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr int kHostCount = 3;
constexpr int kSpare = kHostCount;
constexpr int kStoppedStatus = 128 + SIGTERM;

// The launchers share the loopback interface. Each has its own directory for its output and its closing file.
class ReplayOutcome : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(int host, const std::string& name) const {
    const std::filesystem::path host_directory = directory_.get_path() / std::to_string(host);
    std::filesystem::create_directories(host_directory);
    return host_directory / name;
  }
  [[nodiscard]] std::filesystem::path get_closing_path(int host) const { return get_path(host, "closing.csv"); }

  void start_host(int host, const std::string& options = "", const std::string& input = kInput) {
    const std::string role = host == kSpare ? "--spare" : fmt::format("--node-rank {}", host);
    std::vector<std::string> command = wrappers_[host];
    std::ranges::copy(
        make_rankscan_command(fmt::format("replay -n 6 --nodes {} {} --rendezvous {} --cores 1 --no-pin --json {} {}",
                                          kHostCount, role, rendezvous_, input, options),
                              {"--key-file", key_file_, "--state-directory", get_path(host, "state"), "--output",
                               get_path(host, "output"), "--closing", get_closing_path(host)}),
        std::back_inserter(command));
    launchers_[host] = std::make_unique<Subprocess>(command);
  }
  // The host's launcher becomes the child of an interceptor. Returns false if the kernel refuses that.
  [[nodiscard]] bool block_state_writes(int host) {
    const std::filesystem::path state_directory = get_path(host, "state") / fmt::format("node-{}", host);
    std::filesystem::create_directories(state_directory);
    wrappers_[host] = {get_program_path("fail_fsync"), "0", state_directory};
    return Subprocess({wrappers_[host][0], "0", state_directory, "true"}).wait().exit_status == 0;
  }

  // Host 0 writes its closing file to a FIFO without a reader, so the job waits after its final checkpoint.
  void start_blocked_job(const std::string& options = "") {
    ASSERT_EQ(::mkfifo(get_closing_path(0).c_str(), S_IRUSR | S_IWUSR), 0);
    for (int host = 0; host < kHostCount; ++host) start_host(host, options);
    for (int host = 1; host < kHostCount; ++host) {
      ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_closing_path(host)); }));
    }
  }
  void start_spare(const std::string& options = "") {
    start_host(kSpare, options);
    ASSERT_TRUE(wait_for_log(kSpare, "waits as a spare"));
  }
  [[nodiscard]] std::string read_fifo() const {
    const FileDescriptor fifo(::open(get_closing_path(0).c_str(), O_RDONLY | O_NONBLOCK));
    std::string text(4096, '\0');
    ssize_t read_bytes = 0;
    EXPECT_TRUE(wait_until([&] { return (read_bytes = ::read(fifo.get(), text.data(), text.size())) > 0; }));
    return text.substr(0, std::max<ssize_t>(read_bytes, 0));
  }

  [[nodiscard]] std::string compute_expected_books() const {
    const std::filesystem::path path = directory_.get_path() / "expected.csv";
    run_replay(std::string("-n 1 ") + kInput, {"--closing", path});
    return read_file(path);
  }
  void stop_job() const {
    ASSERT_EQ(run_rankscan("stop --rendezvous " + rendezvous_, {"--key-file", key_file_}).exit_status, 0);
  }
  [[nodiscard]] bool wait_for_log(int host, const std::string& text) const {
    return wait_until([&] { return get_launcher(host).read_standard_error().find(text) != std::string::npos; });
  }
  [[nodiscard]] Subprocess& get_launcher(int host) const { return *launchers_.at(host); }
  void expect_exit_status(const std::vector<int>& hosts, int expected_status) const {
    for (const int host : hosts) {
      const ProcessResult result = get_launcher(host).wait();
      EXPECT_EQ(result.exit_status, expected_status) << "host " << host << ": " << result;
      if (expected_status != 0) {
        EXPECT_EQ(result.standard_output, "") << "host " << host;
      }
    }
  }

  static constexpr const char* kInput = "--generate 60000 --steps 20";

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::string rendezvous_ = make_rendezvous();
  std::map<int, std::vector<std::string>> wrappers_;
  std::map<int, std::unique_ptr<Subprocess>> launchers_;
};

TEST_F(ReplayOutcome, EveryHostWritesTheClosingFileEvenASpare) {
  start_blocked_job("--verify");
  start_spare("--verify");
  const std::string expected_books = compute_expected_books();
  EXPECT_EQ(read_fifo(), expected_books);
  expect_exit_status({0, 1, 2, kSpare}, 0);
  for (const int host : {1, 2, kSpare}) EXPECT_EQ(read_file(get_closing_path(host)), expected_books) << host;
}

TEST_F(ReplayOutcome, ASpareGetsTheBooksFromTheJob) {
  start_blocked_job();
  start_spare();
  const std::string books = read_fifo();
  expect_exit_status({0, 1, 2, kSpare}, 0);
  EXPECT_EQ(read_file(get_closing_path(kSpare)), books);
  EXPECT_THAT(get_launcher(kSpare).read_standard_error(), testing::Not(HasSubstr("recomputing the books")));
}

TEST_F(ReplayOutcome, ASpareRecomputesTheBooksIfOnlyItVerifies) {
  start_blocked_job();
  start_spare("--verify");
  const std::string books = read_fifo();
  expect_exit_status({0, 1, 2, kSpare}, 0);
  EXPECT_EQ(read_file(get_closing_path(kSpare)), books);
  EXPECT_THAT(get_launcher(kSpare).read_standard_error(), HasSubstr("recomputing the books"));
}

TEST_F(ReplayOutcome, ALauncherWithoutRanksSaysThatItsDirectoryMayBeNeeded) {
  start_blocked_job();
  start_spare();
  EXPECT_NE(read_fifo(), "");
  EXPECT_THAT(get_launcher(kSpare).wait().standard_error, HasSubstr("keep " + get_path(kSpare, "output").string()));
}

TEST_F(ReplayOutcome, ASpareThatCannotWriteItsClosingFileFailsAlone) {
  start_blocked_job();
  start_spare();
  std::filesystem::create_directory(get_closing_path(kSpare));
  EXPECT_NE(read_fifo(), "");
  expect_exit_status({0, 1, 2}, 0);
  expect_exit_status({kSpare}, 1);
}

TEST_F(ReplayOutcome, AClosingFileThatOneHostCannotWriteFailsOnlyThatHost) {
  std::filesystem::create_symlink("/dev/full", get_closing_path(1));
  for (int host = 0; host < kHostCount; ++host) start_host(host);
  const ProcessResult result = get_launcher(1).wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_EQ(result.standard_output, "");
  EXPECT_THAT(result.standard_error, testing::ContainsRegex("the job is complete, but .*No space left on device"));
  expect_exit_status({0, 2}, 0);
  const std::string expected_books = compute_expected_books();
  for (const int host : {0, 2}) EXPECT_EQ(read_file(get_closing_path(host)), expected_books) << host;
}

TEST_F(ReplayOutcome, AClosingFileThatNoHostCanWriteFailsAllHosts) {
  for (int host = 0; host < kHostCount; ++host) std::filesystem::create_symlink("/dev/full", get_closing_path(host));
  for (int host = 0; host < kHostCount; ++host) start_host(host);
  const ProcessResult result = get_launcher(0).wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("No space left on device"));
  EXPECT_THAT(result.standard_error, testing::Not(HasSubstr("the job is complete")));
  expect_exit_status({1, 2}, 1);
}

// A resume of a complete run reads no event, so only --verify meets the damage.
TEST_F(ReplayOutcome, AVerificationThatFailsOnOneHostFailsAllHostsBeforeAnyClosingFile) {
  const std::filesystem::path shards = get_path(0, "shards");
  ASSERT_EQ(run_rankscan("convert --generate 60000 --steps 20 -n 6", {shards}).exit_status, 0);
  const std::string input = "--steps 20 --trades " + shards.string();
  for (int host = 0; host < kHostCount; ++host) start_host(host, "", input);
  expect_exit_status({0, 1, 2}, 0);
  for (int host = 0; host < kHostCount; ++host) ASSERT_TRUE(std::filesystem::remove(get_closing_path(host)));
  for (const auto& entry : std::filesystem::directory_iterator(shards)) {
    if (entry.path().extension() == ".cells") corrupt_file(entry.path(), 8192);
  }

  for (int host = 0; host < kHostCount; ++host) start_host(host, host == 1 ? "--resume --verify" : "--resume", input);
  ASSERT_TRUE(wait_for_log(0, ".cells is damaged"));
  expect_exit_status({0, 1, 2}, 1);
  for (int host = 0; host < kHostCount; ++host) EXPECT_FALSE(std::filesystem::exists(get_closing_path(host)));
}

// The FIFO keeps the job running until host 2 has left.
TEST_F(ReplayOutcome, TheOtherHostsVerifyAlsoAfterTheOnlyHostWithTheOptionHasLeft) {
  ASSERT_EQ(::mkfifo(get_closing_path(0).c_str(), S_IRUSR | S_IWUSR), 0);
  for (int host = 0; host < kHostCount; ++host) start_host(host, host == 2 ? "--verify" : "");
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_closing_path(2)); }));
  ::kill(get_launcher(2).get_pid(), SIGTERM);
  expect_exit_status({2}, kStoppedStatus);
  const FileDescriptor reader(::open(get_closing_path(0).c_str(), O_RDONLY | O_NONBLOCK));
  for (const int host : {0, 1}) {
    const nlohmann::json result = parse_replay_result(get_launcher(host).wait());
    EXPECT_TRUE(result["stage_seconds"].contains("verify")) << host;
    EXPECT_EQ(result["verified"], true) << host;
  }
}

TEST_F(ReplayOutcome, ASpareWritesItsClosingFileDespiteTheReceiptOfAnEarlierJob) {
  const std::string expected_books = compute_expected_books();
  const std::filesystem::path path = get_closing_path(kSpare);
  // The killed launcher leaves its staged file, which the next job renames to a receipt.
  start_host(kSpare);
  ASSERT_TRUE(wait_for_log(kSpare, "still missing"));
  kill_process_tree(get_launcher(kSpare));
  get_launcher(kSpare).wait();
  run_replay(std::string("-n 1 ") + kInput, {"--closing", path});
  start_blocked_job();
  start_spare();
  ASSERT_TRUE(std::filesystem::remove(path));
  EXPECT_EQ(read_fifo(), expected_books);
  expect_exit_status({0, 1, 2, kSpare}, 0);
  EXPECT_EQ(read_file(path), expected_books);
}

TEST_F(ReplayOutcome, ABlockedClosingFileFailsOnlyItsHostAtTheIoTimeout) {
  start_blocked_job("--io-timeout 5s");
  expect_exit_status({1, 2}, 0);
  const std::string expected_books = compute_expected_books();
  for (const int host : {1, 2}) EXPECT_EQ(read_file(get_closing_path(host)), expected_books) << host;
  ASSERT_TRUE(wait_for_log(0, "has blocked for 5s (--io-timeout)"));
  expect_exit_status({0}, 1);
}

TEST_F(ReplayOutcome, ABlockedClosingFileOfEveryHostFailsAllHostsAtTheIoTimeout) {
  for (int host = 0; host < kHostCount; ++host)
    ASSERT_EQ(::mkfifo(get_closing_path(host).c_str(), S_IRUSR | S_IWUSR), 0);
  for (int host = 0; host < kHostCount; ++host) start_host(host, "--io-timeout 5s");
  ASSERT_TRUE(wait_for_log(2, "has blocked for 5s (--io-timeout)"));
  expect_exit_status({0, 1, 2}, 1);
}

TEST_F(ReplayOutcome, AStopAfterTheFinalCheckpointAndALostDiskIsNoSuccess) {
  start_blocked_job("--takeover-after 100ms");
  signal_process_tree(get_launcher(2), SIGKILL);
  ASSERT_TRUE(wait_for_log(0, "takeover"));
  stop_job();
  expect_exit_status({0, 1}, kStoppedStatus);
}

TEST_F(ReplayOutcome, AFailedRepairAfterTheFinalCheckpointIsNoSuccess) {
  start_blocked_job("--takeover-after 100ms");
  for (const int host : {0, 1}) {
    std::filesystem::rename(get_path(host, "output"), get_path(host, "moved"));
    std::ofstream(get_path(host, "output")) << "not a directory";
  }
  signal_process_tree(get_launcher(2), SIGKILL);
  expect_exit_status({0, 1}, 1);
}

TEST_F(ReplayOutcome, OutputThatIsLostDuringTheLastTasksIsRecomputed) {
  start_blocked_job("--takeover-after 100ms --verify");
  signal_process_tree(get_launcher(2), SIGKILL);
  ASSERT_TRUE(wait_for_log(0, "takeover"));
  EXPECT_EQ(read_fifo(), compute_expected_books());
  expect_exit_status({0, 1}, 0);
  const ProcessResult check = run_rankscan("records --check", {get_path(0, "output"), get_path(1, "output")});
  EXPECT_EQ(check.exit_status, 0) << check;
  EXPECT_THAT(check.standard_output, HasSubstr("20 of 20 steps"));
}

// The launcher cannot tell this from the loss of its agent after the job's last call, which no repair follows.
class AgentLossInADrain : public ReplayOutcome {
 protected:
  void expect_no_drain_status() const {
    const pid_t agent = ::getpgid(find_rank_process(get_launcher(2), 4));
    ASSERT_TRUE(agent > 1 && agent != ::getpgrp());
    const pid_t launcher = read_parent_process(agent);
    ASSERT_TRUE(is_descendant(launcher, get_launcher(2).get_pid()));
    ::kill(agent, SIGSTOP);
    ASSERT_TRUE(wait_until([&] { return is_process_stopped(agent); }));
    // The launcher reads SIGTERM before SIGCHLD, so it does not restart the agent.
    ::kill(launcher, SIGTERM);
    ::kill(agent, SIGKILL);
    expect_exit_status({2}, 1);
    EXPECT_THAT(get_launcher(2).read_standard_error(), HasSubstr("may have the only copy"));
  }
};

TEST_F(AgentLossInADrain, TheHostDoesNotReportThatItHasDrained) {
  start_blocked_job("--takeover-after 100ms");
  expect_no_drain_status();
}

TEST_F(AgentLossInADrain, NorDoesAHostThatHasNotStoredTheCopySetsYet) {
  if (!block_state_writes(2)) GTEST_SKIP() << "cannot intercept system calls";
  start_blocked_job("--takeover-after 100ms --kill-after 6s");  // The first write times out after half of that.
  expect_no_drain_status();
}

TEST_F(ReplayOutcome, ADrainDuringTheLastTasksMovesTheRanks) {
  start_blocked_job();
  ::kill(get_launcher(2).get_pid(), SIGTERM);
  expect_exit_status({2}, kStoppedStatus);
  const FileDescriptor reader(::open(get_closing_path(0).c_str(), O_RDONLY | O_NONBLOCK));
  expect_exit_status({0, 1}, 0);
}

TEST_F(ReplayOutcome, AllHostsExitWithTheStatusOfAKilledRank) {
  const std::string input = "--generate 20000000 --steps 10000000 --window 1";
  for (int host = 0; host < kHostCount; ++host) start_host(host, "--max-restarts 0 --checkpoint-interval 10ms", input);
  ASSERT_TRUE(wait_for_log(2, "saved"));
  signal_rank(get_launcher(2), 5, SIGKILL);
  expect_exit_status({0, 1, 2}, 128 + SIGKILL);
}

}  // namespace
}  // namespace rankscan::test
