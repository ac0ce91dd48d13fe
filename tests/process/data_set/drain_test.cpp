// A host that exits with 143 after SIGTERM has nothing that the job needs, wherever the signal finds the job.
#include <numeric>

#include "data_set/data_set_job.hpp"
#include "rankscan/output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr int kHostCount = 3;
constexpr int kFileCount = 6;
constexpr int kRecordCount = 18;
constexpr int kDrainedStatus = 128 + SIGTERM;

class DrainJob : public DataSetJob {
 protected:
  // Each host then has the only copy of a third of the set "given" and of the files.
  void SetUp() override {
    program_ = "drain_rank";
    timeout_options_ = "--takeover-after auto --recover-timeout 20s";
    settings_ = {{"PREPARE", "1"}};
    start_job(kHostCount);
    wait_for_job(0);
    settings_.clear();
    for (int file = 0; file < kFileCount; ++file) {
      std::ofstream(get_host_path(file % kHostCount, fmt::format("file-{}", file))) << 1000;
    }
  }

  [[nodiscard]] std::filesystem::path get_host_path(int host, const std::string& name) const {
    return get_directory(host).replace_filename(name);
  }

  // A host that has fewer points is signalled in the last stage.
  void signal_at_point(int host, const std::string& point, bool kills_rank) {
    settings_ = {{"POINT_HOST", std::to_string(host)}, {"POINT", point}};
    start_job(kHostCount);
    ASSERT_TRUE(wait_until([&] { return exists(get_path("reached")) || !list_runs("gate").empty(); }));
    ::kill(hosts_.at(host)->get_pid(), SIGTERM);
    const int other_host = (host + 1) % kHostCount;
    if (kills_rank) signal_rank(*hosts_.at(other_host), 2 * other_host, SIGKILL);
    create_file("signalled");
  }

  void finish_without_host(int drained_host) {
    ASSERT_EQ(wait_for_host(drained_host).exit_status, kDrainedStatus);
    std::filesystem::remove_all(get_directory(drained_host).parent_path());
    std::vector<std::filesystem::path> directories;
    directories.reserve(hosts_.size());
    for (const auto& [host, launcher] : hosts_) directories.push_back(get_host_path(host, "output"));
    open_gate();
    wait_for_job(0);
    ASSERT_FALSE(HasFailure());
    std::vector<std::uint64_t> expected(kRecordCount);
    std::iota(expected.begin(), expected.end(), 1000);
    std::vector<std::uint64_t> records(kRecordCount + 1);
    records.resize(OutputReader(directories).read(std::as_writable_bytes(std::span(records))) / sizeof(std::uint64_t));
    EXPECT_EQ(records, expected);
  }
};

struct SweepCase {
  int host = 0;
  std::string point;
  bool kills_rank = false;
};

// With RANKSCAN_WHOLE_SWEEP, every point of every host. Otherwise one case for each way in which a drain has lost data.
std::vector<SweepCase> list_sweep_cases() {
  if (std::getenv("RANKSCAN_WHOLE_SWEEP") == nullptr) {
    return {{2, "start"},
            {1, "before match"},
            {0, "plan", true},
            {2, "loop without input step"},
            {0, "last loop step", true},
            {0, "on_finish"}};
  }
  constexpr int kPointCount = 48;
  std::vector<SweepCase> cases;
  for (int point = 0; point < kPointCount; ++point) {
    for (int host = 0; host < kHostCount; ++host) {
      for (const bool kills_rank : {false, true}) cases.push_back({host, std::to_string(point), kills_rank});
    }
  }
  return cases;
}

std::string format_case_name(const testing::TestParamInfo<SweepCase>& info) {
  std::string point = info.param.point;
  std::ranges::replace(point, ' ', '_');
  return fmt::format("host_{}_at_{}{}", info.param.host, point, info.param.kills_rank ? "_with_a_killed_rank" : "");
}

void PrintTo(const SweepCase& sweep_case, std::ostream* stream) {  // NOLINT(readability-identifier-naming)
  *stream << sweep_case.point;
}

class DrainSweep : public DrainJob, public testing::WithParamInterface<SweepCase> {};

TEST_P(DrainSweep, TheJobFinishesWithoutTheDirectoriesOfTheDrainedHost) {
  ASSERT_NO_FATAL_FAILURE(signal_at_point(GetParam().host, GetParam().point, GetParam().kills_rank));
  finish_without_host(GetParam().host);
}

INSTANTIATE_TEST_SUITE_P(, DrainSweep, testing::ValuesIn(list_sweep_cases()), format_case_name);

// The gate never opens, so the stage with the files never ends.
TEST_F(DrainJob, TheJobStopsIfItNeedsAFileOfTheHostForLongerThanTheGracePeriodAllows) {
  program_ = "data_set_rank";
  settings_["FILE_HOSTS"] = "3";
  options_ = "--grace-period 8s";
  start_job_until_gate(kHostCount, "parse", 12);
  ::kill(hosts_.at(1)->get_pid(), SIGTERM);
  const ProcessResult result = wait_for_host(1);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("keep this host's directories"));
  wait_for_job(kDrainedStatus);
}

// The stage needs the files of both hosts, so host 3 can be released only after host 4 has got ranks again.
TEST_F(DrainJob, AReturnedHostGetsRanksWhileADrainWaitsForTheStage) {
  for (int host = 0; host < kHostCount; ++host) std::filesystem::remove_all(get_directory(host).parent_path());
  program_ = "data_set_rank";
  settings_["FILE_HOSTS"] = "5";
  settings_["HOLDS_END"] = "1";  // Otherwise host 3 could learn that the job is complete before it leaves.
  timeout_options_ = "--timeout 1s --takeover-after 1s --recover-timeout 40s";
  options_ = "--grace-period 60s";
  start_job_until_gate(5, "parse", 10);
  ::kill(hosts_.at(3)->get_pid(), SIGTERM);
  signal_host(4, SIGSTOP);
  wait_for_message(0, "takeover");
  signal_host(4, SIGCONT);
  wait_for_message(4, "spare");
  open_gate();
  EXPECT_THAT(wait_for_host(3).standard_error, HasSubstr("has drained"));
  create_file("end");
  expect_success();
}

// The job of five hosts starts without host 3, which has the only copy of what host 0 had.
TEST_F(DrainJob, AHostHandsOverASetThatIsStillBeingOpened) {
  std::filesystem::rename(get_directory(0).parent_path(), get_directory(3).parent_path());
  for (const int file : {1, 4}) std::ofstream(get_host_path(2, fmt::format("file-{}", file))) << 1000;
  options_ = "--start-timeout 1s";
  ++job_count_;
  host_count_ = 5;
  for (const int host : {0, 1, 2, 4}) start_host(host);
  wait_for_message(0, "no reachable host has all of partition 0");
  ::kill(hosts_.at(1)->get_pid(), SIGTERM);
  wait_for_message(1, "has drained");
  std::filesystem::remove_all(get_directory(1).parent_path());
  start_host(3);
  finish_without_host(1);
}

}  // namespace
}  // namespace rankscan::test
