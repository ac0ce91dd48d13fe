#include "collectives/rank_job.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

constexpr const char* kLaunchVariable = "RANKSCAN_TEST_LAUNCH";

[[noreturn]] void run_rank(const std::function<void()>& body) {
  // Line buffering keeps the output of a rank that is killed.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  EXPECT_NO_THROW(body());
  std::exit(::testing::Test::HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
}

Records parse_records(const std::string& output) {
  Records records;
  const std::regex record_pattern(R"(\[ *(\d+)\] record: (.*))");
  std::istringstream stream(output);
  for (std::string line; std::getline(stream, line);) {
    if (std::smatch match; std::regex_match(line, match, record_pattern)) {
      records[std::stoi(match[1])].push_back(match[2]);
    }
  }
  return records;
}

}  // namespace

Records run_processes(const std::string& launch, const std::function<void()>& body, std::vector<std::string> wrapper) {
  if (const char* rank_launch = std::getenv(kLaunchVariable)) {
    if (launch == rank_launch) run_rank(body);
    return {};
  }
  const ::testing::TestInfo& test = *::testing::UnitTest::GetInstance()->current_test_info();
  const std::vector<std::string> program{std::filesystem::read_symlink("/proc/self/exe"), "--gtest_brief=1",
                                         "--gtest_also_run_disabled_tests",
                                         fmt::format("--gtest_filter={}.{}", test.test_suite_name(), test.name())};
  std::ranges::copy(make_rankscan_command("run " + launch + " --", program), std::back_inserter(wrapper));
  // A rank must run the test even if this process is one shard of many.
  const ProcessResult result =
      Subprocess(wrapper, {kLaunchVariable + ("=" + launch), "GTEST_TOTAL_SHARDS=1", "GTEST_SHARD_INDEX=0"}).wait();
  // A rank that is killed after a failed assertion reports it only in its output.
  EXPECT_TRUE(result.exit_status == 0 && result.standard_output.find(": Failure") == std::string::npos)
      << "rankscan run " << launch << ": " << result;
  return parse_records(result.standard_output);
}

Records run_on_ranks(const std::string& launch, const std::function<void(Communicator&)>& body) {
  return run_processes(launch, [&] {
    Communicator communicator = Communicator::connect();
    body(communicator);
  });
}

bool is_rank_process() { return std::getenv(kLaunchVariable) != nullptr; }

Status catch_error(const std::function<void()>& function) {
  try {
    function();
    return {};
  } catch (const Error& error) {
    return error.status();
  }
}

std::vector<std::string> make_failing_job_wrapper(const std::string& setup) {
  return {"sh", "-c", setup + R"(; "$@"; true)", "sh"};
}

void print_record(const std::string& text) { fmt::print("record: {}\n", text); }

std::string describe_status(const Status& status) {
  return fmt::format("{}, sequence {}, ranks {}: {}", get_code_name(status.code()), status.sequence(),
                     status.failed_ranks(), status.message());
}

void expect_equal_records(const Records& records, int rank_count) {
  ASSERT_EQ(std::ssize(records), rank_count);
  for (const auto& [rank, rank_records] : records) {
    EXPECT_EQ(rank_records, records.begin()->second) << "rank " << rank;
  }
}

std::string make_layout_name(const ::testing::TestParamInfo<std::string>& info) {
  const std::string name = std::regex_replace(info.param, std::regex("^[- ]+"), "");
  return name.empty() ? "one_host" : std::regex_replace(name, std::regex("[^0-9A-Za-z]+"), "_");
}

std::vector<std::string> list_layouts() {
  return {"", "--cores 1", "--flat", "--virtual-nodes 3",
          "--virtual-nodes 3 --link-delay 50us --link-jitter 300us --link-loss 3"};
}

}  // namespace rankscan::test
