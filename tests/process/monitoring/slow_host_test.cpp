// Slow hosts lose their ranks and returned hosts get them back, with one launcher for each host.
#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "launcher/job_output.hpp"

namespace rankscan::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

// Four hosts of three ranks each.
class DegradedJob : public testing::Test {
 protected:
  static constexpr int kHostCount = 4;

  void TearDown() override {
    if (!HasFailure()) return;
    for (const auto& [host, launcher] : hosts) fmt::print("host {}:\n{}", host, launcher->read_standard_error());
  }

  void start_host(int host, const std::string& fault = "none") {
    const std::string words = fmt::format(
        "run --job-name degraded -n 12 --nodes {} {} --rendezvous {} --key-file {} --cores 1 --no-pin {} --",
        kHostCount, host < kHostCount ? fmt::format("--node-rank {}", host) : "--join", make_rendezvous(), key_file,
        options);
    hosts[host] = std::make_unique<Subprocess>(
        make_rankscan_command(words,
                              {get_program_path("degraded_rank"), directory.get_path(), std::to_string(host), fault}),
        std::vector<std::string>{"RANKSCAN_LOG_LOAD=1", "XDG_STATE_HOME=" + directory.get_path().string()});
  }
  void start_job(const std::array<const char*, kHostCount>& faults) {
    for (int host = 0; host < kHostCount; ++host) start_host(host, faults.at(host));
  }

  [[nodiscard]] bool wait_for_log(const std::string& text) const {
    return wait_until([&] { return hosts.at(0)->read_standard_error().find(text) != std::string::npos; });
  }
  [[nodiscard]] nlohmann::json query_status() const {
    return nlohmann::json::parse(
        run_rankscan(fmt::format("status --json --rendezvous {} --key-file {}", make_rendezvous(), key_file))
            .standard_output);
  }

  // Host 3 must still have ranks.
  void expect_completion(int eviction_count) {
    std::filesystem::create_directory(directory.get_path() / "gate");
    for (const auto& [host, launcher] : hosts) EXPECT_EQ(launcher->wait().exit_status, 0) << "host " << host;
    EXPECT_THAT(hosts.at(3)->read_standard_output(), HasSubstr(fmt::format("finished evictions={}", eviction_count)));
  }

  TemporaryDirectory directory;
  std::string key_file = create_key_file(directory);
  std::string options = "--takeover-after 1s";
  std::map<int, std::unique_ptr<Subprocess>> hosts;
};

TEST_F(DegradedJob, EvictsAHostThatComputesSlowly) {
  start_job({"none", "compute", "none", "none"});
  ASSERT_TRUE(
      wait_for_log("quarantine: the job waits for host 1 (slow compute or input); moving ranks 3-5 from host 1"));
  const nlohmann::json status = query_status();
  EXPECT_EQ(status.at("eviction_count"), 1);
  EXPECT_EQ(status.at("quarantined_hosts").at(0).at("cause"), "slow compute or input");
  EXPECT_THAT(hosts.at(1)->read_standard_error(), ContainsRegex("load of host 1: .* cause=compute ratio="));
  expect_completion(1);
}

TEST_F(DegradedJob, EvictsTheRendezvousHostIfItsDiskIsSlow) {
  start_job({"slow-disk", "none", "none", "none"});
  ASSERT_TRUE(wait_for_log("the job waits for host 0 (slow disk)"));
  expect_completion(1);
}

TEST_F(DegradedJob, EvictsAHostWhoseDiskIsFull) {
  start_job({"none", "none", "full-disk", "none"});
  ASSERT_TRUE(wait_for_log("quarantine: host 2 cannot write the output"));
  expect_completion(1);
}

TEST_F(DegradedJob, FailsIfAllDisksAreFull) {
  start_job({"full-disk", "full-disk", "full-disk", "full-disk"});
  std::string output;
  for (const auto& [host, launcher] : hosts) {
    const ProcessResult result = launcher->wait();
    EXPECT_EQ(result.exit_status, 1) << "host " << host;
    output += result.standard_output;
  }
  EXPECT_THAT(output, HasSubstr("No space left on device"));
}

TEST_F(DegradedJob, OnlyNamesASlowHostIfEvictionIsDisabled) {
  options += " --evict-slow-hosts never";
  start_job({"none", "compute", "none", "none"});
  ASSERT_TRUE(wait_for_log("host 1 is slow"));
  const int step = query_status().at("completed_step_count");
  ASSERT_TRUE(wait_until([&] { return query_status().at("completed_step_count") > step + 25; }));
  expect_completion(0);
}

TEST_F(DegradedJob, MovesARankThatIsSlowEverywhereOnce) {
  start_job({"rank", "rank", "rank", "rank"});
  ASSERT_TRUE(wait_for_log("the job waits for host 1"));
  ASSERT_TRUE(wait_until([&] { return !query_status().at("slow_hosts").empty(); }));
  const int step = query_status().at("completed_step_count");
  ASSERT_TRUE(wait_until([&] { return query_status().at("completed_step_count") > step + 25; }));
  expect_completion(1);
}

TEST_F(DegradedJob, GivesAnAddedHostAShareOfTheRanks) {
  options += " --evict-slow-hosts never";
  start_job({"none", "none", "none", "none"});
  ASSERT_TRUE(wait_for_matches(*hosts.at(2), "started", 3));
  start_host(kHostCount);
  ASSERT_TRUE(wait_for_matches(*hosts.at(kHostCount), "started rank=[23] hosts=5", 2));
  expect_completion(0);
}

TEST_F(DegradedJob, GivesARebootedHostItsRanksBack) {
  start_job({"none", "none", "none", "none"});
  ASSERT_TRUE(wait_for_matches(*hosts.at(2), "started", 3));
  hosts.erase(2);
  ASSERT_TRUE(wait_for_matches(*hosts.at(0), "hosts=3", 1));
  start_host(2);
  ASSERT_TRUE(wait_for_log("rebalance: moving ranks 6-8 from hosts 0-1, 3 to host 2"));
  ASSERT_TRUE(wait_for_matches(*hosts.at(2), "started rank=[678] hosts=4", 3));
  expect_completion(0);
}

}  // namespace
}  // namespace rankscan::test
