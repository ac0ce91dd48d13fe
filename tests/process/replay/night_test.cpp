// One command on each host goes from delivered files to records, closing books and an export.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <csignal>
#include <fstream>
#include <memory>
#include <random>
#include <sstream>

#include "launcher/job_output.hpp"
#include "replay/path_fault.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr int kHostCount = 3;
constexpr int kFileCount = 6;
constexpr int kFileRowCount = 20'000;

std::string get_file_name(int file) { return fmt::format("part-{}.csv", file); }

// Every 500th row cancels a trade of the previous file.
std::string make_trades(int file) {
  const auto format_trade = [](int index) {
    std::minstd_rand random(index + 1);
    random.discard(3);
    return fmt::format("A{},S{},{},{},{}.{:02}", random() % 3, random() % 5, index % 3 == 0 ? "sell" : "buy",
                       1 + random() % 90, 10 + random() % 90, random() % 100);
  };
  std::string text = "trade id,exec type,account,symbol,side,quantity,price\n";
  for (int index = file * kFileRowCount; index < (file + 1) * kFileRowCount; ++index) {
    const bool cancels = file > 0 && index % 500 == 0;
    const int trade = cancels ? index - kFileRowCount + 1 : index;
    text += fmt::format("T{},{},{}\n", trade, cancels ? "Trade Cancel" : "", format_trade(trade));
  }
  return text;
}

// Each launcher has its own working directory, with two thirds of the files.
class Night : public testing::Test {
 protected:
  Night() {
    for (int file = 0; file < kFileCount; ++file) write_trades(file, make_trades(file));
  }

  [[nodiscard]] std::filesystem::path get_path(const std::string& host, const std::string& name = "") const {
    create_directories(directory_.get_path() / host);
    return directory_.get_path() / host / name;
  }
  [[nodiscard]] std::filesystem::path get_path(int host, const std::string& name = "") const {
    return get_path(std::to_string(host), name);
  }

  void write_trades(int file, const std::string& text) const {
    std::ofstream(get_path("all", get_file_name(file))) << text;
    for (const int host : {file, file + 1}) std::ofstream(get_path(host % kHostCount, get_file_name(file))) << text;
  }

  [[nodiscard]] std::vector<std::string> make_command(const std::string& host, const std::string& options) const {
    std::vector<std::string> command = make_rankscan_command(
        "replay --json --account-column account --fee-bps 1.5 --steps 40 --output output --closing closing.csv "
        "--export export --export-format csv " +
        options + " --trades");
    for (int file = 0; file < kFileCount; ++file) command.push_back(get_file_name(file));
    command.insert(command.begin(), {"env", "-C", get_path(host)});
    if (wrappers_.contains(host)) command.insert(command.begin(), wrappers_.at(host).begin(), wrappers_.at(host).end());
    return command;
  }

  void start_host(int host, const std::string& options = "") {
    launchers_[host] = std::make_unique<Subprocess>(make_command(
        std::to_string(host),
        fmt::format("-n 6 --nodes {} --node-rank {} --rendezvous {} --key-file {} --state-directory state --cores 2 "
                    "--no-pin --verify {}",
                    kHostCount, host, make_rendezvous(), key_file_, options)));
  }
  void start_hosts(const std::string& options = "") {
    for (int host = 0; host < kHostCount; ++host) start_host(host, options);
  }

  // By offset.
  static std::map<std::uint64_t, std::string> read_export(const std::vector<std::filesystem::path>& directories) {
    std::map<std::string, std::string> texts;  // By name.
    for (const std::filesystem::path& directory : directories) {
      EXPECT_TRUE(exists(directory / "_export.json")) << directory;
      for (const auto& entry : std::filesystem::directory_iterator(directory)) {
        if (entry.path().extension() != ".csv") continue;
        EXPECT_TRUE(texts.emplace(entry.path().filename(), read_file(entry.path())).second)
            << entry.path() << " is on two hosts";
      }
    }
    std::map<std::uint64_t, std::string> rows;
    for (const auto& [name, text] : texts) {
      std::istringstream stream(text);
      std::string line;
      for (std::getline(stream, line); std::getline(stream, line);) {
        EXPECT_TRUE(rows.emplace(std::stoull(line), line).second) << line << " is exported twice";
      }
    }
    return rows;
  }

  [[nodiscard]] std::string read_marker(int host) const { return read_file(get_path(host, "export/_export.json")); }

  // Compares what the remaining launchers have written with the night of one rank. Returns the result of the first.
  nlohmann::json expect_complete_night() {
    const nlohmann::json expected = parse_replay_result(Subprocess(make_command("all", "-n 1")).wait());
    nlohmann::json first_result;
    std::vector<std::filesystem::path> exports;
    std::map<int, ProcessResult> results;
    for (const auto& [host, launcher] : launchers_) results[host] = launcher->wait();
    const std::string marker = read_marker(results.rbegin()->first);
    for (const auto& [host, result] : results) {
      EXPECT_EQ(result.exit_status, 0) << result;
      const std::filesystem::path closing_path = get_path(host, "closing.csv");
      EXPECT_EQ(is_fifo(closing_path) ? fifo_reader_.value().wait().standard_output : read_file(closing_path),
                read_file(get_path("all", "closing.csv")))
          << host;
      EXPECT_EQ(read_marker(host), marker) << host;
      exports.push_back(get_path(host, "export"));
      if (host == faulty_host_) continue;  // It has the result of an earlier attempt, or none.
      if (first_result.is_null()) first_result = parse_replay_result(result);
      EXPECT_EQ(parse_replay_result(result)["digest"], expected["digest"]);
    }
    const std::map<std::uint64_t, std::string> rows = read_export(exports);
    EXPECT_EQ(rows.size(), expected["record_count"]);
    EXPECT_TRUE(rows == read_export({get_path("all", "export")}));
    return first_result;
  }

  // All launchers fail with this message, and none writes books.
  void expect_failed_night(const std::string& message) {
    for (const auto& [host, launcher] : launchers_) {
      const ProcessResult result = launcher->wait();
      EXPECT_EQ(result.exit_status, 1) << host << result;
      EXPECT_THAT(result.standard_error, HasSubstr(message)) << host;
      EXPECT_FALSE(is_regular_file(get_path(host, "closing.csv"))) << host;
    }
  }

  [[nodiscard]] bool wait_for_message(int host, const std::string& text) const {
    return wait_until([&] { return launchers_.at(host)->read_standard_error().find(text) != std::string::npos; });
  }

  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::map<int, std::unique_ptr<Subprocess>> launchers_;
  std::map<std::string, std::vector<std::string>> wrappers_;  // By host.
  std::optional<Subprocess> fifo_reader_;
  std::optional<int> faulty_host_;
};

TEST_F(Night, HostsWithSomeOfTheFilesGiveTheResultOfOneRank) {
  start_hosts("--partitions 50");
  const nlohmann::json result = expect_complete_night();
  EXPECT_EQ(result["trade_count"], kFileCount * kFileRowCount - 2 * (kFileCount - 1) * kFileRowCount / 500);
  EXPECT_EQ(result["partition_count"], 50);
  EXPECT_EQ(result["verified"], true);
  for (const char* stage : {"start", "parse", "steps", "verify", "export", "closing"}) {
    EXPECT_TRUE(result["stage_seconds"].contains(stage)) << stage << " " << result["stage_seconds"];
  }
  for (int host = 0; host < kHostCount; ++host) EXPECT_FALSE(exists(get_path(host, "output/events.tmp")));
}

TEST_F(Night, VirtualNodesGiveTheResultOfOneRank) {
  for (int file = 0; file < kFileCount; ++file) std::ofstream(get_path(0, get_file_name(file))) << make_trades(file);
  launchers_[0] = std::make_unique<Subprocess>(make_command("0", "-n 7 --virtual-nodes 3 --verify"));
  expect_complete_night();
}

TEST_F(Night, AResumeRepeatsNeitherTheConversionNorTheSteps) {
  start_hosts();
  for (const auto& [host, launcher] : launchers_) ASSERT_EQ(launcher->wait().exit_status, 0);
  const auto hashes = hash_files(get_path(0, "output/events"));
  start_hosts("--resume");
  const nlohmann::json result = expect_complete_night();
  EXPECT_EQ(result["first_step"], 40);
  EXPECT_FALSE(result["stage_seconds"].contains("parse")) << result["stage_seconds"];
  EXPECT_EQ(hash_files(get_path(0, "output/events")), hashes);
}

TEST_F(Night, BadInputGivesItsEarliestErrorOnAllHostsAndCommitsNothing) {
  write_trades(2, make_trades(2) + "X1,,A0,S0,buy,many,1\n");
  write_trades(4, "trade id,exec type,account,symbol,side,quantity,price\nX2,,A0,S0,hold,1,1\n");
  start_hosts();
  for (const auto& [host, launcher] : launchers_) {
    const ProcessResult result = launcher->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("part-2.csv: line 20002"));
    for (const char* name : {"output/manifest.json", "output/events", "export/_export.json", "closing.csv"}) {
      EXPECT_FALSE(exists(get_path(host, name))) << name;
    }
  }
  for (const int file : {2, 4}) write_trades(file, make_trades(file));
  start_hosts();
  expect_complete_night();
}

TEST_F(Night, TheJobWaitsForTheOnlyHostWithAFileAndNamesIt) {
  ASSERT_TRUE(remove(get_path(1, "part-1.csv")));
  for (const int host : {0, 1}) start_host(host, "--start-timeout 1s");
  ASSERT_TRUE(wait_until([&] { return launchers_[0]->read_standard_error().find("part-1.csv") != std::string::npos; }));
  start_host(2, "--start-timeout 1s");
  expect_complete_night();
}

TEST_F(Night, HostsDoNotStartWithoutOneWhoseListHasAFurtherFile) {
  const std::string options = "--recover-timeout 2s";
  for (int file = 0; file < kFileCount; ++file) std::ofstream(get_path(0, get_file_name(file))) << make_trades(file);
  start_host(2, options + " --trades extra.csv");
  for (const int host : {0, 1}) start_host(host, options);
  for (const auto& [host, launcher] : launchers_) {
    const ProcessResult result = launcher->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_FALSE(exists(get_path(host, "closing.csv")));
  }
}

class NightWithOtherInput : public Night, public testing::WithParamInterface<bool> {
 protected:
  // Host 2 gets `options`. It starts with the others, or after the job has started without it.
  void start_with_other_host(const std::string& common_options, const std::string& options) {
    block_closing_file(get_path(0));
    const bool is_late = GetParam();
    if (is_late) block_closing_file(get_path(1));  // It could write its books before host 2 arrives.
    const std::string timeout = "--start-timeout 1s ";
    if (!is_late) start_host(2, timeout + options);
    for (const int host : {1, 0}) start_host(host, timeout + common_options);
    if (!is_late) return;
    ASSERT_TRUE(wait_for_message(0, "starting without host 2"));
    start_host(2, timeout + options);
  }
};

INSTANTIATE_TEST_SUITE_P(Arrivals, NightWithOtherInput, testing::Bool(),
                         [](const auto& arrival) { return arrival.param ? "Late" : "Early"; });

TEST_P(NightWithOtherInput, AnotherListFailsTheJobDespiteAStartTimeout) {
  start_with_other_host("", "--trades extra.csv");
  expect_failed_night("the hosts disagree about their job: the list of trade files is");
}

TEST_P(NightWithOtherInput, OtherOpeningBooksFailTheJobDespiteAStartTimeout) {
  for (int host = 0; host < kHostCount; ++host) {
    std::ofstream(get_path(host, "opening.csv")) << "account,symbol,position\nA0,S0," << (host == 2 ? 7 : 5) << '\n';
  }
  start_with_other_host("--opening opening.csv", "--opening opening.csv");
  expect_failed_night("the hosts disagree about their job: --opening is");
}

TEST_F(Night, AHostOfAnotherNightFailsOnlyItself) {
  block_closing_file(get_path(0));
  for (const int host : {0, 1}) start_host(host, "--start-timeout 1s");
  ASSERT_TRUE(wait_for_message(0, "starting without host 2"));
  std::ofstream(get_path(2, "tuesday.csv")) << make_trades(0);
  const ProcessResult result = run_rankscan(
      fmt::format("replay -n 6 --nodes 3 --node-rank 2 --rendezvous {} --key-file {}", make_rendezvous(), key_file_),
      {"--trades", get_path(2, "tuesday.csv"), "--state-directory", get_path(2, "state")});
  EXPECT_THAT(result.standard_error, HasSubstr("host 2 belongs to another job"));
  fifo_reader_.emplace(std::vector<std::string>{"cat", get_path(0, "closing.csv")});
  expect_complete_night();
}

// Either host may survey the file, and the other's copy must be compared.
TEST_F(Night, AResumeWithConvertedEventsRefusesACorrectedCopyOnAnyHost) {
  start_hosts();
  for (const auto& [host, launcher] : launchers_) ASSERT_EQ(launcher->wait().exit_status, 0);
  const std::string trades = make_trades(5);
  std::string changed_trades = trades;
  changed_trades[trades.size() - 2] ^= 1;
  for (const int changed_host : {2, 0}) {
    write_trades(5, trades);
    std::ofstream(get_path(changed_host, "part-5.csv")) << changed_trades;
    for (int host = 0; host < kHostCount; ++host) remove(get_path(host, "closing.csv"));
    start_hosts("--resume");
    expect_failed_night("part-5.csv has changed while it was read, or its copies");
  }
}

TEST_F(Night, AHostThatMayNotReadItsCopiesWarnsOfEach) {
  // Without capabilities, the modes also apply to root.
  wrappers_["1"] = {"unshare", "--map-user=1", "--map-group=1"};
  permissions(get_path(1, "part-0.csv"), std::filesystem::perms::none);
  create_directory(get_path(1, "private"));
  rename(get_path(1, "part-1.csv"), get_path(1, "private/part-1.csv"));
  create_symlink(get_path(1, "private/part-1.csv"), get_path(1, "part-1.csv"));
  permissions(get_path(1, "private"), std::filesystem::perms::none);
  start_hosts();
  expect_complete_night();
  permissions(get_path(1, "private"), std::filesystem::perms::owner_all);
  for (const int file : {0, 1}) {
    EXPECT_THAT(launchers_[1]->read_standard_error(),
                HasSubstr(fmt::format("copy of part-{}.csv is not compared: Permission denied", file)));
  }
}

// The hosts of the last file take turns, so in one round its tasks get the incomplete copy.
TEST_F(Night, ACopyThatEndsAfterAnEarlierRowIsRefusedOnAnyHost) {
  const std::string trades = make_trades(5);
  for (const int incomplete_host : {2, 0}) {
    write_trades(5, trades);
    resize_file(get_path(incomplete_host, "part-5.csv"), trades.find('\n', trades.size() / 2) + 1);
    start_hosts();
    for (const auto& [host, launcher] : launchers_) {
      const ProcessResult result = launcher->wait();
      ASSERT_EQ(result.exit_status, 1) << result;
      EXPECT_THAT(result.standard_error, HasSubstr("part-5.csv has changed while it was read, or its copies"));
    }
  }
}

// One task parses the file, and the difference is beyond the head that the survey hashes.
TEST_F(Night, ACopyOfEqualSizeThatDiffersIsRefusedOnAnyHost) {
  const std::string trades = make_trades(5);
  std::string changed_trades = trades;
  changed_trades[trades.size() - 2] ^= 1;  // The last digit of the last price.
  for (const auto& [changed_host, options] : {std::pair{2, ""}, {0, ""}, {2, "--resume"}}) {
    write_trades(5, trades);
    std::ofstream(get_path(changed_host, "part-5.csv")) << changed_trades;
    start_hosts(options);
    for (const auto& [host, launcher] : launchers_) {
      const ProcessResult result = launcher->wait();
      ASSERT_EQ(result.exit_status, 1) << result;
      EXPECT_THAT(result.standard_error, HasSubstr("part-5.csv has changed while it was read, or its copies"));
      for (const char* name : {"output/manifest.json", "output/events", "export/_export.json", "closing.csv"}) {
        EXPECT_FALSE(exists(get_path(host, name))) << name;
      }
    }
  }
}

TEST_F(Night, AResumeRefusesFilesThatDifferOnlyInAKey) {
  const auto resume_night = [&] { return Subprocess(make_command("all", "-n 1 --resume")).wait(); };
  ASSERT_EQ(resume_night().exit_status, 0);
  std::string trades = make_trades(0);
  write_trades(0, trades.replace(trades.find("T7,"), 1, "U"));
  const ProcessResult result = resume_night();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("belongs to another run: its hash of the source rows, keys, times"));

  remove_all(get_path("all", "output"));
  EXPECT_THAT(resume_night().standard_error, HasSubstr("holds the export of another run"));
}

TEST_F(Night, StatusNamesTheStageAndAStopInItCanBeResumed) {
  ASSERT_TRUE(remove(get_path(1, "part-1.csv")));
  for (const int host : {0, 1}) start_host(host, "--start-timeout 1s");
  const std::string job = fmt::format("--rendezvous {} --key-file {}", make_rendezvous(), key_file_);
  ASSERT_TRUE(wait_until(
      [&] { return run_rankscan("status " + job).standard_output.find("part-1.csv") != std::string::npos; }));
  EXPECT_THAT(run_rankscan("status " + job).standard_output, HasSubstr("survey"));
  ASSERT_EQ(run_rankscan("stop " + job).exit_status, 0);
  for (const auto& [host, launcher] : launchers_) {
    const ProcessResult result = launcher->wait();
    EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("stopped the replay in the stage 'survey'"));
  }
  start_hosts("--resume");
  expect_complete_night();
}

TEST_F(Night, ExportFilesThatAreLostWhileTheBooksAreWrittenAreWrittenAgain) {
  block_closing_file(get_path(2));
  start_hosts();
  ASSERT_TRUE(wait_until([&] { return exists(get_path(0, "closing.csv")); }));
  for (int host = 0; host < kHostCount; ++host) {
    EXPECT_FALSE(exists(get_path(host, "export/_export.json"))) << "the marker must follow the books of all hosts";
    remove_all(get_path(host, "export"));
  }
  fifo_reader_.emplace(std::vector<std::string>{"cat", get_path(2, "closing.csv")});
  expect_complete_night();
}

TEST_F(Night, AClosingFileThatIsRemovedBeforeTheEndIsWrittenAgain) {
  block_closing_file(get_path(2));
  start_hosts();
  ASSERT_TRUE(wait_until([&] { return exists(get_path(0, "closing.csv")); }));
  remove(get_path(0, "closing.csv"));
  fifo_reader_.emplace(std::vector<std::string>{"cat", get_path(2, "closing.csv")});
  expect_complete_night();
}

// Host 2 starts with a corrected copy, after the other two have converted the files.
class NightWithLateCopy : public Night {
 protected:
  void start_late_host(const std::string& options = "") {
    for (int file = 0; file < kFileCount; ++file) std::ofstream(get_path(0, get_file_name(file))) << make_trades(file);
    std::string trades = make_trades(5);
    trades[trades.size() - 2] ^= 1;
    std::ofstream(get_path(2, "part-5.csv")) << trades;
    block_closing_file(get_path(0));
    for (const int host : {0, 1}) start_host(host, "--start-timeout 1s");
    ASSERT_TRUE(wait_until([&] { return exists(get_path(1, "closing.csv")); }));
    start_host(2, "--start-timeout 1s " + options);
    ASSERT_TRUE(wait_for_message(2, "waits as a spare"));
  }
};

TEST_F(NightWithLateCopy, ItFailsTheJobOnceItsHostHasRanks) {
  start_late_host();
  kill_process_tree(*launchers_[1]);
  launchers_.extract(1).mapped()->wait();
  expect_failed_night("part-5.csv has changed while it was read, or its copies");
}

TEST_F(NightWithLateCopy, ItFailsTheJobAlthoughItsHostNeverHasRanks) {
  start_late_host();
  fifo_reader_.emplace(std::vector<std::string>{"cat", get_path(0, "closing.csv")});
  for (const auto& [host, launcher] : launchers_) {
    const ProcessResult result = launcher->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("part-5.csv has changed while it was read, or its copies")) << host;
    EXPECT_FALSE(exists(get_path(host, "export/_export.json"))) << host;
  }
}

TEST_F(NightWithLateCopy, ABlockedReadOfItDelaysTheJobOnlyForTheIoTimeout) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  wrappers_["2"] = PathFault{"block", "pread", "part-5.csv"}.make_wrapper(get_path("fault", "marker"));
  start_late_host("--io-timeout 1s");
  fifo_reader_.emplace(std::vector<std::string>{"cat", get_path(0, "closing.csv")});
  EXPECT_EQ(launchers_[0]->wait().exit_status, 0);
  EXPECT_TRUE(wait_for_message(2, "a read of this host's trade files has blocked for 1"));
  remove(get_path("fault", "marker"));
}

// After a complete night, hosts 0 and 1 run a further job, which host 2 joins only as a spare.
class NightWithLateHost : public Night {
 protected:
  void SetUp() override {
    start_hosts();
    for (const auto& [host, launcher] : launchers_) ASSERT_EQ(launcher->wait().exit_status, 0);
    for (const int host : {0, 1}) {
      remove_all(get_path(host, "export"));
      remove(get_path(host, "closing.csv"));
    }
  }

  void run_without_host_2() {
    block_closing_file(get_path(0));
    const std::string options = "--resume --start-timeout 1s";
    for (const int host : {0, 1}) start_host(host, options);
    // During the conversion or the steps, host 2 could get ranks.
    ASSERT_TRUE(wait_until([&] { return exists(get_path(1, "closing.csv")); }));
    start_host(2, options);
    ASSERT_TRUE(wait_for_message(2, "waits as a spare"));
    fifo_reader_.emplace(std::vector<std::string>{"cat", get_path(0, "closing.csv")});
    faulty_host_ = 2;
  }

  // Hosts 0 and 1 start again, with a corrected key.
  void correct_trades() {
    std::string trades = make_trades(0);
    write_trades(0, trades.replace(trades.find("T7,"), 1, "U"));
    for (const int host : {0, 1}) remove_all(get_path(host, "output"));
  }

  void expect_failure_of_host_2(const std::string& cause) {
    const ProcessResult result = launchers_.extract(2).mapped()->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, testing::ContainsRegex("the job is complete, but .*" + cause));
    expect_complete_night();
  }
};

TEST_F(NightWithLateHost, ItGetsTheMarkerOfTheJob) {
  const std::string earlier_marker = read_marker(2);
  run_without_host_2();
  expect_complete_night();
  EXPECT_NE(read_marker(2), earlier_marker);
}

TEST_F(NightWithLateHost, ItFailsAloneWithTheRecordsOfAnotherRun) {
  correct_trades();
  remove_all(get_path(2, "export"));
  run_without_host_2();
  expect_failure_of_host_2("belongs to another run");
}

TEST_F(NightWithLateHost, ItFailsAloneWithTheExportOfAnotherRun) {
  correct_trades();
  remove_all(get_path(2, "output"));
  const std::string earlier_marker = read_marker(2);
  run_without_host_2();
  expect_failure_of_host_2("holds the export of another run");
  EXPECT_EQ(read_marker(2), earlier_marker);
}

// The conversion waits for a file that only host 2 has, so that host gets its ranks before the events are written.
TEST_F(NightWithLateHost, ItKeepsTheEventsOfAnotherRunIfItJoinsTheConversion) {
  correct_trades();
  ASSERT_TRUE(remove(get_path(1, "part-1.csv")));
  const auto hashes = hash_files(get_path(2, "output/events"));
  const std::string options = "--resume --start-timeout 1s";
  for (const int host : {0, 1}) start_host(host, options);
  ASSERT_TRUE(wait_for_message(0, "part-1.csv"));
  start_host(2, options);
  for (const auto& [host, launcher] : launchers_) {
    const ProcessResult result = launcher->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("output/events on host 2 has another data set"));
  }
  EXPECT_EQ(hash_files(get_path(2, "output/events")), hashes);
}

class NightWithFullDirectory : public Night, public testing::WithParamInterface<const char*> {};

// In "output", the first file that does not fit is that of a parsing task.
INSTANTIATE_TEST_SUITE_P(Directories, NightWithFullDirectory, testing::Values("output", "export"));

TEST_P(NightWithFullDirectory, ItsHostIsEvicted) {
  const std::filesystem::path path = get_path(1, GetParam());
  create_directory(path);
  wrappers_["1"] = {
      "unshare", "--map-root-user",
      "--mount", "sh",
      "-c",      R"(mount -t tmpfs -o size=64k tmpfs "$0" && "$@" && cp -a "$0" "$0.tmp" && mv "$0.tmp" "$0.copy")",
      path};
  faulty_host_ = 1;
  start_hosts();
  // The mount ends with the launcher.
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(path.string() + ".copy"); }))
      << launchers_[1]->read_standard_error();
  rename(path.string() + ".copy", path);
  EXPECT_EQ(expect_complete_night()["eviction_count"], 1);
}

struct StageFault {
  const char* name;
  const char* file_prefix;  // The fault follows the creation of such a file in the output directory.
  int signal;

  friend std::ostream& operator<<(std::ostream& stream, const StageFault& fault) { return stream << fault.name; }
};

class NightFault : public Night, public testing::WithParamInterface<StageFault> {};

INSTANTIATE_TEST_SUITE_P(Stages, NightFault,
                         testing::Values(StageFault{"KillInTheConversion", "events", SIGKILL},
                                         StageFault{"KillInTheSteps", "manifest", SIGKILL},
                                         StageFault{"KillAfterTheSteps", "commit", SIGKILL},
                                         StageFault{"PauseInTheConversion", "events", SIGSTOP},
                                         StageFault{"PauseAfterTheSteps", "commit", SIGSTOP}),
                         testing::PrintToStringParamName());

TEST_P(NightFault, TheLossOfAHostChangesNoResult) {
  const StageFault fault = GetParam();
  block_closing_file(get_path(2));
  start_hosts("--takeover-after 300ms");
  ASSERT_TRUE(wait_until([&] {
    std::error_code ignored;
    return std::ranges::any_of(
        std::filesystem::directory_iterator(get_path(0, "output"), ignored),
        [&](const auto& entry) { return entry.path().filename().native().starts_with(fault.file_prefix); });
  }));
  if (fault.signal == SIGKILL) {
    kill_process_tree(*launchers_[0]);
    launchers_.extract(0).mapped()->wait();
    remove_all(get_path(0));
  } else {
    signal_process_tree(*launchers_[0], SIGSTOP);
    ASSERT_TRUE(wait_until([&] { return launchers_[1]->read_standard_error().find("takeover") != std::string::npos; }));
    signal_process_tree(*launchers_[0], SIGCONT);
    faulty_host_ = 0;
  }
  fifo_reader_.emplace(std::vector<std::string>{"cat", get_path(2, "closing.csv")});
  EXPECT_GE(expect_complete_night()["recovery_count"], 1);
}

}  // namespace
}  // namespace rankscan::test
