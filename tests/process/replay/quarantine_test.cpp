// Which repeated faults of one host cost it its ranks, and what `rankscan status` then shows.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <csignal>
#include <memory>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;

// Three hosts of one rank each, in a replay that does not end by itself.
class Quarantine : public testing::Test {
 protected:
  void SetUp() override {
    for (const int host : {0, 1, 2}) start_host(host);
    ASSERT_TRUE(wait_for_recovery(0));
  }

  void start_host(int host) {
    hosts.at(host) = std::make_unique<Subprocess>(make_rankscan_command(
        fmt::format("replay -n 3 --generate 16000000 --steps 16000000 --window 1 --no-pin --takeover-after 60s "
                    "--kill-after 60s --nodes 3 --node-rank {} {}",
                    host, job_options)));
  }
  [[nodiscard]] json query_status() const {
    return json::parse(run_rankscan("status --json " + job_options).standard_output);
  }
  [[nodiscard]] bool wait_for_recovery(int recovery_count) const {
    return wait_until([&] {
      const json status = query_status();
      return status.at("state") == "running" && status.at("recovery_count") >= recovery_count;
    });
  }

  void expect_job_to_continue_without_last_host() const {
    ASSERT_TRUE(wait_until([&] { return query_status().at("spares").size() == 1; }));
    const json status = query_status();
    EXPECT_EQ(status.at("hosts").size(), 2) << status;
    EXPECT_EQ(status.at("spares").at(0).at("host"), 2) << status;
    EXPECT_EQ(status.at("quarantined_hosts").at(0).at("cause"), "crash loop") << status;
    EXPECT_THAT(run_rankscan("status " + job_options).standard_output,
                testing::AllOf(HasSubstr("spare        host 2 at "), HasSubstr("quarantined  host 2 for ")));
    EXPECT_THAT(hosts[0]->read_standard_error(), HasSubstr("quarantine: host 2 keeps crashing; moving rank 2"));
    EXPECT_TRUE(
        wait_until([&] { return query_status().at("completed_step_count") > status.at("completed_step_count"); }));
  }

  TemporaryDirectory directory;
  std::string job_options = fmt::format("--rendezvous {} --key-file {}", make_rendezvous(), create_key_file(directory));
  std::array<std::unique_ptr<Subprocess>, 3> hosts;
};

TEST_F(Quarantine, HostLosesItsRanksAtItsThirdRestart) {
  for (int count = 1; count <= 3; ++count) {
    EXPECT_EQ(query_status().at("hosts").size(), 3);
    kill_process_tree(*hosts[2]);
    hosts[2]->wait();
    start_host(2);
    ASSERT_TRUE(wait_for_recovery(count));
  }
  expect_job_to_continue_without_last_host();
}

TEST_F(Quarantine, HostLosesItsRanksAtTheThirdCrashOfARank) {
  for (int count = 1; count <= 3; ++count) {
    signal_rank(*hosts[2], 2, SIGKILL);
    ASSERT_TRUE(wait_for_recovery(count));
  }
  expect_job_to_continue_without_last_host();
}

using KnownIssueQuarantine = Quarantine;

TEST_F(KnownIssueQuarantine, CrashOfARankStillCountsAfterARestartOfItsHost) {
  signal_rank(*hosts[2], 2, SIGKILL);
  ASSERT_TRUE(wait_for_recovery(1));
  for (int count = 2; count <= 3; ++count) {
    kill_process_tree(*hosts[2]);
    hosts[2]->wait();
    start_host(2);
    ASSERT_TRUE(wait_for_recovery(count));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(hosts[0]->read_standard_error(), HasSubstr("keeps crashing")), "keeps crashing");
}

TEST_F(Quarantine, RankThatCausesRepeatedTimeoutsIsNoBrokenLink) {
  for (int count = 1; count <= 2; ++count) {
    signal_rank(*hosts[2], 2, SIGSTOP);
    ASSERT_TRUE(wait_until([&] { return query_status().at("state") == "recovering"; }));
    signal_rank(*hosts[2], 2, SIGCONT);
    ASSERT_TRUE(wait_for_recovery(count));
  }
  EXPECT_EQ(query_status().at("hosts").size(), 3);
  EXPECT_THAT(hosts[0]->read_standard_error(), testing::Not(HasSubstr("broken")));
}

}  // namespace
}  // namespace rankscan::test
