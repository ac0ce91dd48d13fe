// examples/own_night.cpp needs no launch option to survive a lost host, and its rounding does not depend on the ranks.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <random>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

constexpr int kFileCount = 300;
constexpr int kHostCount = 4;

// Omits the header.
std::multiset<std::string> split_rows(const std::string& text) {
  std::istringstream stream(text.substr(text.find('\n') + 1));
  std::multiset<std::string> rows;
  for (std::string row; std::getline(stream, row);) rows.insert(row);
  return rows;
}

class OwnNightExample : public testing::Test {
 protected:
  struct Record {
    int account = 0;
    long position = 0;
    double cash = 0;
  };

  void SetUp() override {
    std::mt19937 random(7);
    std::map<int, Record> accounts;
    for (int file = 0; file < kFileCount; ++file) {
      std::ofstream stream(paths_.emplace_back(get_path(fmt::format("{}.txt", file))));
      for (auto row_count = random() % 600; row_count > 0; --row_count) {
        const auto account = static_cast<int>(random() % (1 + random() % 64));
        const int quantity = static_cast<int>(random() % 199) - 99;
        const auto price_cents = static_cast<int>(random() % 9999);
        stream << account << ' ' << quantity << ' ' << price_cents << '\n';
        const Record& previous = accounts[account];
        const double cash = previous.cash * (1 - 1e-7) - quantity * price_cents / 100.0;
        expected_records_.push_back(accounts[account] = {account, previous.position + quantity, cash});
      }
    }
  }

  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() / name; }

  // Each host runs one command in its own working directory. Host 2 writes its output too slowly to finish.
  std::unique_ptr<Subprocess> start_launcher(const std::string& name, const std::string& options) const {
    std::filesystem::create_directory(get_path(name));
    std::vector<std::string> arguments{get_program_path("example_own_night"), "night"};
    arguments.insert(arguments.end(), paths_.begin(), paths_.end());
    std::vector<std::string> command = make_rankscan_command("run " + options + " --", arguments);
    command.insert(command.begin(), {"/usr/bin/env", "--chdir", get_path(name)});
    if (name == "2") {
      command.insert(command.begin(), {get_program_path("throttle_writes"), "2000", get_path("2/night/output")});
    }
    return std::make_unique<Subprocess>(command);
  }

  std::string print_records(std::vector<std::string> names) const {
    for (std::string& name : names) name = get_path(name.append("/night/output"));
    const ProcessResult result = Subprocess(make_rankscan_command("records", names)).wait();
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    return result.standard_output;
  }

  // The sequential program rounds in another order.
  void expect_sequential_records(const std::string& text) const {
    std::istringstream stream(text);
    std::string line;
    std::getline(stream, line);
    ASSERT_EQ(line, "_step,_partition,_index,account,position,cash");
    for (const Record& expected : expected_records_) {
      ASSERT_TRUE(std::getline(stream, line));
      ASSERT_THAT(line, testing::ContainsRegex(fmt::format(",{},{},[^,]+$", expected.account, expected.position)));
      ASSERT_NEAR(std::stod(line.substr(line.rfind(',') + 1)), expected.cash, 1) << line;
    }
    EXPECT_FALSE(std::getline(stream, line));
  }

  TemporaryDirectory directory_;
  std::vector<std::string> paths_;
  std::vector<Record> expected_records_;
};

TEST_F(OwnNightExample, AHostThatIsLostWithItsDiskChangesNoRecord) {
  const ProcessResult reference = start_launcher("reference", "-n 3")->wait();
  ASSERT_EQ(reference.exit_status, 0) << reference;
  const std::string expected_text = print_records({"reference"});
  expect_sequential_records(expected_text);

  const std::string options =
      fmt::format("-n 11 --nodes {} --rendezvous {} --key-file {} --state-directory {}", kHostCount,
                  make_rendezvous(9000), create_key_file(directory_), get_path("state"));
  std::vector<std::unique_ptr<Subprocess>> hosts(kHostCount);
  for (int host = 0; host < kHostCount; ++host) {
    hosts[host] = start_launcher(std::to_string(host), fmt::format("{} --node-rank {}", options, host));
  }
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("2/night/output/manifest.json")); }));
  kill_process_tree(*hosts[2]);
  ASSERT_EQ(hosts[2]->wait().exit_status, 128 + SIGKILL);
  std::filesystem::remove_all(get_path("2"));
  for (const int host : {0, 1, 3}) {
    const ProcessResult result = hosts[host]->wait();
    ASSERT_EQ(result.exit_status, 0) << result;
  }
  // The remaining hosts have two copies again.
  EXPECT_TRUE(print_records({"0", "3"}) == expected_text);
  const ProcessResult exported =
      Subprocess(make_rankscan_command(
                     "records --export-format csv",
                     {"--export", get_path("export"), get_path("1/night/output"), get_path("3/night/output")}))
          .wait();
  ASSERT_EQ(exported.exit_status, 0) << exported;
  std::multiset<std::string> exported_lines;
  for (const auto& entry : std::filesystem::directory_iterator(get_path("export"))) {
    if (entry.path().extension() == ".csv") exported_lines.merge(split_rows(read_file(entry.path())));
  }
  EXPECT_TRUE(exported_lines == split_rows(expected_text));
}

TEST_F(OwnNightExample, AnInvalidFileIsNamed) {
  std::ofstream(paths_[5]) << "1 2 3\n1 2";
  const ProcessResult result = start_launcher("invalid", "-n 3")->wait();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, testing::HasSubstr("5.txt: trade 2 is invalid"));
}

}  // namespace
}  // namespace rankscan::test
