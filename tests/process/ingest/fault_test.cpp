// The stages of an ingest on several hosts, each of which has its own directory and some of the files.
#include <fmt/format.h>

#include <array>
#include <csignal>
#include <fstream>
#include <map>
#include <memory>

#include "launcher/job_output.hpp"
#include "rankscan/data_set.hpp"
#include "replay/replay_job.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr int kHostCount = 3;
constexpr int kFileCount = 6;
constexpr int kFileRowCount = 1200;

std::string get_file_name(int file) { return fmt::format("part-{}.csv", file); }

// Each file cancels trades of the previous one, corrects its corrections, and has a dividend without a key. Only the
// odd files are long enough to be divided.
std::string make_trades(int file) {
  std::string text = "id,ref,status,time,symbol,side,quantity,price\n";
  for (int row = file * kFileRowCount; row < (file + 1) * kFileRowCount; ++row) {
    const std::string time = fmt::format("2031-03-14 {:02}:{:02}:{:02}", 10 + row / 3600, row / 60 % 60, row % 60);
    const auto format_values = [](int trade) { return fmt::format("S{},buy,{},2.5", trade % 5, 1 + trade % 97); };
    const int earlier_row = row - kFileRowCount;
    if (row % kFileRowCount == 7) {
      text += fmt::format(",,,{},S1,dividend,,0.{}\n", time, 1 + file);
    } else if (file > 0 && row % 100 == 0) {
      text += fmt::format("T{},T{},Trade Cancel,{},{}\n", row, earlier_row + 1, time, format_values(earlier_row + 1));
    } else if (file > 0 && row % 100 == 50) {
      text += fmt::format("T{},T{},Trade Correct,{},{}\n", row, earlier_row, time, format_values(row));
    } else {
      text += fmt::format("T{},,,{},{}\n", row, time, format_values(row));
    }
  }
  return text + std::string(file % 2 * 30'000, '\n');
}

class IngestJob : public testing::Test {
 protected:
  static constexpr int kReferenceHost = kHostCount;  // It has all files, and runs a job of its own.

  IngestJob() {
    for (int file = 0; file < kFileCount; ++file) {
      write_trades(file, make_trades(file));
      for (int host = 0; host <= kReferenceHost; ++host) {
        std::ofstream(get_path(host, "list"), std::ios::app) << get_file_name(file) << "\n";
      }
    }
  }
  void TearDown() override {
    while (!launchers_.empty()) kill_host(launchers_.begin()->first);
  }

  [[nodiscard]] std::filesystem::path get_path(int host, const std::string& name = "") const {
    create_directories(directory_.get_path() / std::to_string(host));
    return directory_.get_path() / std::to_string(host) / name;
  }

  void write_trades(int file, const std::string& text) const {
    for (const int host : {file % kHostCount, (file + 1) % kHostCount, kReferenceHost}) {
      std::ofstream(get_path(host, get_file_name(file))) << text;
    }
  }

  // Without dividends, and with corrections under the keys of their trades, the tasks of the blocks join the keys.
  void write_direct_amendments() const {
    for (int file = 0; file < kFileCount; ++file) {
      std::string text = "id,ref,status,time,symbol,side,quantity,price\n";
      for (int row = file * 100; row < (file + 1) * 100; ++row) {
        const char* const status = file == 0 || row % 10 != 0 ? "" : row % 20 == 0 ? "Trade Cancel" : "Trade Correct";
        const int trade = *status == '\0' ? row : row - 99;
        text += fmt::format("T{},,{},2031-03-14 10:0{}:00,S{},buy,{},2.5\n", trade, status, file, trade % 5,
                            1 + (row % 20 == 10 ? row : trade));
      }
      write_trades(file, text);
    }
  }

  [[nodiscard]] std::vector<std::string> make_command(int host, const std::string& words) const {
    std::vector<std::string> command = make_rankscan_command(words);
    command.insert(command.begin(), {"env", "-C", get_path(host)});
    return command;
  }
  [[nodiscard]] std::string get_node_options(int host) const {
    return fmt::format("--nodes {} --node-rank {} --rendezvous {} --key-file {} --state-directory state --no-pin",
                       kHostCount, host, make_rendezvous(9000 + 100 * job_count_), key_file_);
  }

  void start_host(int host, const std::string& paused_stage = "") {
    const std::vector<std::string> command =
        make_command(host, fmt::format("run -n {} {} --timeout 1s --takeover-after 1s -- {}", kHostCount,
                                       get_node_options(host), get_program_path("ingest_rank")));
    launchers_[host] = std::make_unique<Subprocess>(command, std::vector{"PAUSED_STAGE=" + paused_stage});
  }

  // With `paused_stage`, it returns once host 1 has stopped in that stage.
  void start_job(const std::string& paused_stage = "") {
    if (++job_count_ > 1) std::ofstream{directory_.get_path() / "resume"};
    for (int host = 0; host < kHostCount; ++host) {
      std::filesystem::remove(get_path(host, "stages"));
      start_host(host, host == 1 ? paused_stage : "");
    }
    if (paused_stage.empty()) return;
    // The file precedes the SIGSTOP, and a SIGCONT between the two would be lost.
    ASSERT_TRUE(wait_until([&] {
      const pid_t process = std::atoi(read_file(get_path(1, "paused")).c_str());
      return process > 0 && (is_process_stopped(process) || ::kill(process, 0) != 0);
    }));
  }

  void kill_host(int host) {
    kill_process_tree(*launchers_.at(host));
    launchers_.extract(host).mapped()->wait();
  }

  // Returns the result that all ranks have printed.
  std::string wait_for_result() {
    std::set<std::string> results;
    while (!launchers_.empty()) {
      const ProcessResult result = launchers_.extract(launchers_.begin()).mapped()->wait();
      EXPECT_EQ(result.exit_status, 0) << result;
      for (const std::string& line : find_matches(result.standard_output, "result ([^\n]*)")) results.insert(line);
    }
    EXPECT_EQ(results.size(), 1) << testing::PrintToString(results);
    return results.empty() ? "" : *results.begin();
  }

  std::string run_reference() {
    std::filesystem::remove_all(get_path(kReferenceHost, "events"));
    launchers_[kReferenceHost] =
        std::make_unique<Subprocess>(make_command(kReferenceHost, "run -n 1 -- " + get_program_path("ingest_rank")));
    return wait_for_result();
  }

  void expect_no_commit() const {
    for (int host = 0; host < kHostCount; ++host) EXPECT_FALSE(DataSet::is_committed(get_path(host, "events")));
  }

  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::map<int, std::unique_ptr<Subprocess>> launchers_;
  int job_count_ = 0;
};

constexpr std::array<std::string_view, 3> kMergeStages{"sample times", "send events", "merge"};

class IngestStage : public IngestJob, public testing::WithParamInterface<std::string_view> {};

TEST_P(IngestStage, AHostThatIsLostWithItsDiskChangesNoEvent) {
  if (std::ranges::count(kMergeStages, GetParam()) > 0) std::ofstream{directory_.get_path() / "merge"};
  const std::string expected = run_reference();
  ASSERT_THAT(expected, testing::StartsWith(std::to_string(kFileCount * kFileRowCount - (kFileCount - 1) * 36) + " "));
  start_job(std::string(GetParam()));
  kill_host(1);
  std::filesystem::remove_all(get_path(1));
  EXPECT_EQ(wait_for_result(), expected);
}

std::string make_test_name(const testing::TestParamInfo<std::string_view>& stage) {
  std::string name(stage.param);
  std::ranges::replace(name, ' ', '_');
  return name;
}

INSTANTIATE_TEST_SUITE_P(Stages, IngestStage,
                         testing::Values("survey", "scan", "parse", "hash rows", "match", "fetch", "join",
                                         "follow corrections", "fetch corrections", "amend", "send files",
                                         "compare files", "summarize", "check order", "pack"),
                         make_test_name);
INSTANTIATE_TEST_SUITE_P(MergeStages, IngestStage, testing::ValuesIn(kMergeStages), make_test_name);

class FilterStage : public IngestStage {};

// The excluded symbol has all corrections. A lost key would refuse one of them.
TEST_P(FilterStage, AHostThatIsLostWithItsDiskRefusesNoOmittedCorrection) {
  const bool is_joined_by_block = GetParam() == "send amendments";
  if (is_joined_by_block) write_direct_amendments();
  std::ofstream(directory_.get_path() / "excluded") << (is_joined_by_block ? "S1" : "S0");
  const std::string expected = run_reference();
  ASSERT_THAT(expected, testing::MatchesRegex("[0-9]+ [0-9a-f]+ [0-9a-f]+"));
  start_job(std::string(GetParam()));
  kill_host(1);
  std::filesystem::remove_all(get_path(1));
  EXPECT_EQ(wait_for_result(), expected);
}

INSTANTIATE_TEST_SUITE_P(Stages, FilterStage,
                         testing::Values("send amendments", "list amended keys", "find omitted trades",
                                         "match omitted trades"),
                         make_test_name);

TEST_F(IngestJob, BlocksThatJoinTheirOwnKeysSurviveALostHost) {
  write_direct_amendments();
  const std::string expected = run_reference();
  ASSERT_THAT(expected, testing::StartsWith(std::to_string(kFileCount * 100 - (kFileCount - 1) * 15) + " "));
  start_job("summarize");
  kill_host(1);
  std::filesystem::remove_all(get_path(1));
  EXPECT_EQ(wait_for_result(), expected);
  EXPECT_THAT(read_file(get_path(0, "stages")), testing::AllOf(HasSubstr("match"), testing::Not(HasSubstr("fetch"))));
}

TEST_F(IngestJob, AllHostsGetTheEarliestErrorAndCommitNothing) {
  const auto replace_text = [&](int file, const std::string& old_text, const std::string& new_text) {
    std::string text = make_trades(file);
    write_trades(file, text.replace(text.find(old_text), old_text.size(), new_text));
  };
  replace_text(5, ",buy,", ",bye,");
  replace_text(4, "T4901,", "T3,");
  replace_text(3, "T3602,,,2031-03-14", "T3602,,,2031-03-13");
  const std::string expected = run_reference();
  ASSERT_THAT(expected, testing::StartsWith("part-3.csv: line 4: the time"));
  start_job();
  EXPECT_EQ(wait_for_result(), expected);
  expect_no_commit();
}

TEST_F(IngestJob, CopiesThatDifferDoNotMix) {
  start_job("summarize");
  kill_host(1);
  // The hosts' own rows, and the copies from which they would parse those of host 1 again, no longer agree.
  for (const auto& [host, file] : {std::pair{0, 0}, {0, 3}, {2, 1}, {2, 4}}) {
    std::string text = make_trades(file);
    std::ofstream(get_path(host, get_file_name(file))) << text.replace(text.rfind("2.5"), 3, "3.5");
    std::filesystem::remove_all(get_path(host, "scratch/rows"));
  }
  EXPECT_THAT(wait_for_result(), HasSubstr(".csv has changed while it was read, or its copies on two hosts differ"));
  expect_no_commit();
}

TEST_F(IngestJob, DamagedRowsAreParsedAgain) {
  const std::string expected = run_reference();
  start_job("summarize");
  for (int host = 0; host < kHostCount; ++host) {
    for (const auto& entry : std::filesystem::directory_iterator(get_path(host, "scratch/rows"))) {
      corrupt_file(entry.path(), 10);
    }
  }
  signal_process_tree(*launchers_.at(1), SIGCONT);
  EXPECT_EQ(wait_for_result(), expected);
}

TEST_F(IngestJob, TheJobWaitsForTheOnlyHostOfAFile) {
  const std::string expected = run_reference();
  std::filesystem::remove(get_path(2, get_file_name(4)));
  start_job("parse");
  kill_host(1);
  ASSERT_TRUE(
      wait_until([&] { return launchers_.at(0)->read_standard_error().find("part-4.csv") != std::string::npos; }));
  start_host(1);
  EXPECT_EQ(wait_for_result(), expected);
}

TEST_F(IngestJob, ALaterJobReusesTheEventsOnlyIfNoFileHasChanged) {
  start_job();
  const std::string expected = wait_for_result();
  start_job();
  EXPECT_EQ(wait_for_result(), expected);
  EXPECT_THAT(read_file(get_path(0, "stages")), testing::Not(HasSubstr("parse")));

  std::string text = make_trades(2);
  const auto time = last_write_time(get_path(0, get_file_name(2)));
  write_trades(2, text.replace(text.find("2.5\nT3003"), 3, "3.5"));
  last_write_time(get_path(0, get_file_name(2)), time);
  start_job();
  EXPECT_THAT(wait_for_result(), HasSubstr("contents of the trade files"));
}

TEST_F(IngestJob, ALaterJobRepeatsNoStageBeforeTheLastCheckpoint) {
  const std::string expected = run_reference();
  for (const auto& [paused_stage, finished_stage] :
       {std::pair{"fetch", "match"}, {"amend", "join"}, {"check order", "summarize"}, {"pack", "check order"}}) {
    std::filesystem::remove(get_path(1, "paused"));
    start_job(paused_stage);
    EXPECT_THAT(read_file(get_path(1, "stages")), HasSubstr(finished_stage));
    EXPECT_EQ(read_file(get_path(1, "stages")).find("parse") != std::string::npos, job_count_ == 1);
    for (int host = 0; host < kHostCount; ++host) signal_process_tree(*launchers_.at(host), SIGSTOP);
    for (int host = 0; host < kHostCount; ++host) kill_host(host);
  }
  std::filesystem::remove_all(get_path(2, "scratch"));
  start_job();
  EXPECT_EQ(wait_for_result(), expected);
  const std::vector<std::string> stages = find_matches(read_file(get_path(0, "stages")), "([^\n]+)");
  EXPECT_EQ(std::set(stages.begin(), stages.end()), (std::set<std::string>{"survey", "scan", "check order", "pack"}));
}

TEST_F(IngestJob, ConvertGivesTheSameEventsOnAnyHosts) {
  std::ofstream(directory_.get_path() / "schema.json") << R"({"columns": {"id": "key", "ref": "reference"}})";
  const std::string words = "convert --schema ../schema.json --trades-from list ";
  const ProcessResult expected = Subprocess(make_command(kReferenceHost, words + "all.bin")).wait();
  ASSERT_THAT(expected.standard_output, HasSubstr("books: 5")) << expected;
  for (int host = 0; host < kHostCount; ++host) {
    launchers_[host] =
        std::make_unique<Subprocess>(make_command(host, words + "shards -n 10 --copies 2 " + get_node_options(host)));
  }
  launchers_[kReferenceHost] =
      std::make_unique<Subprocess>(make_command(kReferenceHost, words + "shards -n 10 --virtual-nodes 4"));
  std::vector<std::filesystem::path> directories;
  while (!launchers_.empty()) {
    directories.push_back(get_path(launchers_.begin()->first, "shards"));
    const ProcessResult result = launchers_.extract(launchers_.begin()).mapped()->wait();
    EXPECT_EQ(result.standard_output, expected.standard_output) << result;
  }
  const DataSet reference = DataSet::open_local(directories.back());
  const DataSet two_hosts = DataSet::open_local(std::span(directories).first(2));
  EXPECT_EQ(two_hosts.get_fingerprint(), reference.get_fingerprint());
  for (std::uint64_t partition = 0; partition < 10; ++partition) EXPECT_TRUE(two_hosts.is_local(partition));
}

}  // namespace
}  // namespace rankscan::test
