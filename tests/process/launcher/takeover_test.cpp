// Each host is a launcher of its own on this machine.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <csignal>
#include <memory>

#include "job_output.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

class HostTakeover : public testing::Test {
 protected:
  std::unique_ptr<Subprocess> start_host(const std::string& options, const std::vector<std::string>& arguments = {}) {
    return std::make_unique<Subprocess>(make_run_command(
        fmt::format("-n 6 --nodes 3 --rendezvous {} --key-file {} {}", make_rendezvous(), key_file_, options),
        arguments));
  }
  void start_job(const std::string& options, const std::vector<std::string>& arguments) {
    for (const int host : {0, 1, 2})
      hosts.push_back(start_host(fmt::format("--node-rank {} {}", host, options), arguments));
    for (const auto& host : hosts) ASSERT_TRUE(wait_for_matches(*host, "connected", 2));
  }
  static std::vector<std::string> list_connected_ranks(const ProcessResult& result) {
    return find_matches(result.standard_output, R"(connected rank=(\d+))");
  }
  static bool wait_until_spare(const Subprocess& host) {
    return wait_until([&] { return host.read_standard_error().find("waits as a spare") != std::string::npos; });
  }

  std::vector<std::unique_ptr<Subprocess>> hosts;

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
};

TEST_F(HostTakeover, SurvivorsTakeOverTwiceAndKeepTheirOwnProcesses) {
  start_job("--takeover-after 0", {"recoveries=2", "split=2"});
  hosts[0].reset();
  ASSERT_TRUE(wait_for_matches(*hosts[1], "connected", 3));
  hosts[2].reset();
  const ProcessResult result = hosts[1]->wait();
  expect_finished(result, 6, 2);
  EXPECT_THAT(list_connected_ranks(result), UnorderedElementsAre("0", "1", "2", "3", "4", "5"));
  EXPECT_THAT(result.standard_error, HasSubstr("takeover: moving ranks 0-1 from lost host 0 to hosts 1-2"));
}

// See journal/bugs/membership/crashing-rank-quarantined-all-hosts.md.
using KnownIssueRestartCount = HostTakeover;

TEST_F(KnownIssueRestartCount, MovesToASpareWithItsRank) {
  const auto kill_rank_four = [](const Subprocess& host) {
    const std::string pattern = R"(connected rank=4 .* pid=(\d+))";
    ASSERT_TRUE(wait_for_matches(host, pattern, 1));
    ::kill(std::stoi(find_matches(host.read_standard_output(), pattern).at(0)), SIGKILL);
  };
  const auto spare = start_host("--spare --max-restarts 1", {"recoveries=1000"});
  start_job("--max-restarts 1", {"recoveries=1000"});
  ASSERT_TRUE(wait_until_spare(*spare));
  kill_rank_four(*hosts[2]);
  ASSERT_TRUE(wait_for_matches(*hosts[2], "connected", 3));
  hosts[2].reset();
  kill_rank_four(*spare);
  const auto is_restarted = [&] { return find_matches(spare->read_standard_output(), "connected rank=4").size() > 1; };
  ASSERT_TRUE(wait_until([&] { return is_restarted() || has_process_exited(hosts[0]->get_pid()); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_restarted()), "is_restarted");
}

TEST_F(HostTakeover, SpareTakesAllRanksOfALostHostAndAnUnusedSpareSucceeds) {
  const std::array spares = {start_host("--spare", {"recoveries=1"}), start_host("--spare", {"recoveries=1"})};
  start_job("", {"recoveries=1"});
  for (const auto& spare : spares) ASSERT_TRUE(wait_until_spare(*spare));
  hosts[0].reset();
  for (const int host : {1, 2}) expect_finished(hosts[host]->wait(), 2, 1);
  std::array results = {spares[0]->wait(), spares[1]->wait()};
  if (results[0].standard_output.empty()) std::swap(results[0], results[1]);
  expect_finished(results[0], 2, 1);
  EXPECT_THAT(list_connected_ranks(results[0]), UnorderedElementsAre("0", "1"));
  expect_finished(results[1], 0, 1);
}

TEST_F(HostTakeover, HostThatReturnsWithTheSameCommandBecomesASpare) {
  start_job("--takeover-after 0", {"recoveries=2"});
  hosts[0].reset();
  ASSERT_TRUE(wait_for_matches(*hosts[1], "connected", 3));
  hosts[0] = start_host("--node-rank 0 --takeover-after 0", {"recoveries=2"});
  ASSERT_TRUE(wait_until_spare(*hosts[0]));
  hosts[2].reset();
  expect_finished(hosts[1]->wait(), 3, 2);
  const ProcessResult result = hosts[0]->wait();
  expect_finished(result, 3, 2);
  EXPECT_THAT(list_connected_ranks(result), UnorderedElementsAre("1", "4", "5"));
}

TEST_F(HostTakeover, StoppedHostKillsItsRanksWhenItContinues) {
  start_job("--takeover-after 0 --kill-after never --max-restarts 1", {"recoveries=2"});
  const auto get_process = [this](int host, const std::string& pattern) {
    return std::stoi(find_matches(hosts[host]->read_standard_output(), pattern).front());
  };
  const pid_t agent = get_process(2, R"(agent=(\d+))");
  ::kill(-agent, SIGSTOP);
  const bool is_taken_over = wait_for_matches(*hosts[1], "connected", 3);
  ::kill(-agent, SIGCONT);
  ASSERT_TRUE(is_taken_over);
  ASSERT_TRUE(wait_until_spare(*hosts[2]));
  EXPECT_TRUE(wait_until([&] { return ::kill(get_process(2, R"(pid=(\d+))"), 0) != 0; }));
  ::kill(get_process(0, R"(pid=(\d+))"), SIGKILL);
  for (const int host : {0, 1}) expect_finished(hosts[host]->wait(), 3, 2);
  expect_finished(hosts[2]->wait(), 0, 2);
}

TEST_F(HostTakeover, MinorityDoesNotContinue) {
  start_job("--takeover-after 0 --recover-timeout 4s", {"recoveries=1"});
  hosts.resize(1);
  const ProcessResult result = hosts[0]->wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_output, HasSubstr("for hosts 1-2; a takeover needs a majority of the last 3 hosts"));
}

TEST_F(HostTakeover, SpareWithOtherSettingsIsRefused) {
  start_job("", {"recoveries=1"});
  const ProcessResult result = start_host("--spare --flat", {"recoveries=1"})->wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("--flat is unset on the running job and set on this host"));
}

TEST_F(HostTakeover, SpareWithoutAJobFailsAtTheRecoverTimeout) {
  const ProcessResult result = start_host("--spare --recover-timeout 200ms")->wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("host 0, which does not answer"));
}

TEST_F(HostTakeover, LocalRanksGivesUnequalBlocks) {
  for (const char* options : {"--node-rank 0 --local-ranks 1", "--node-rank 1 --local-ranks 4", "--node-rank 2"}) {
    hosts.push_back(start_host(options));
  }
  const std::array results = {hosts[0]->wait(), hosts[1]->wait(), hosts[2]->wait()};
  expect_finished(results[0], 1);
  expect_finished(results[1], 4);
  expect_finished(results[2], 1);
  EXPECT_THAT(list_connected_ranks(results[1]), UnorderedElementsAre("1", "2", "3", "4"));
}

TEST_F(HostTakeover, LocalRanksThatDoNotAddUpFailEveryHost) {
  for (const int host : {0, 1, 2}) hosts.push_back(start_host(fmt::format("--node-rank {} --local-ranks 3", host)));
  for (const auto& host : hosts) {
    const ProcessResult result = host->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("-n is 6, but --local-ranks adds up to 9"));
  }
}

TEST_F(HostTakeover, RefusesContradictoryOptions) {
  for (const auto& [options, message] :
       {std::pair{"--timeout 2s", "--nodes requires --node-rank or --spare"},
        std::pair{"--spare --node-rank 1", "excludes"}, std::pair{"--spare --local-ranks 1", "excludes"},
        std::pair{"--node-rank 0 --local-ranks 5", "each of the 3 hosts needs a rank"}}) {
    const ProcessResult result = start_host(options)->wait();
    EXPECT_EQ(result.exit_status, 2) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }
}

TEST(VirtualNodeTakeover, JobEndsWithoutItsStoppedHost) {
  Subprocess job(make_run_command("-n 3 --virtual-nodes 3 --takeover-after 0 --recover-timeout 1h", {"recoveries=1"}));
  ASSERT_TRUE(wait_for_matches(job, "connected", 3));
  ::kill(-std::stoi(find_matches(job.read_standard_output(), R"(rank=0 .*agent=(\d+))").front()), SIGSTOP);
  expect_finished(job.wait(), 3, 1);
}

}  // namespace
}  // namespace rankscan::test
