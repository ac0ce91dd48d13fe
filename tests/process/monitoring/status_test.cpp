#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "launcher/job_output.hpp"

namespace rankscan::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;

// The hosts take TCP ports from 9000 on for themselves.
constexpr int kMetricsPort = 8000;

// Three hosts of two ranks each. Host i serves metrics at kMetricsPort + i.
class RunningJob : public testing::Test {
 protected:
  void start_job(const std::string& subcommand, const std::vector<std::string>& arguments = {}) {
    for (int host = 0; host < 3; ++host) {
      const std::string options =
          fmt::format("{} -n 6 --nodes 3 --node-rank {} --timeout {} --rendezvous {} --key-file {} --metrics {}",
                      subcommand, host, timeout, make_rendezvous(), key_file, make_rendezvous(kMetricsPort + host));
      hosts.push_back(std::make_unique<Subprocess>(make_rankscan_command(options, arguments)));
      if (host == 0) {
        EXPECT_EQ(query_status(0).at("state"), "starting");
      }
    }
    ASSERT_TRUE(wait_until([&] { return query_status(0).at("state") == "running"; }));
    const json status = query_status(0);
    EXPECT_EQ(status.at("rank_count"), 6);
    for (const int host : {1, 2}) addresses.push_back(status.at("hosts").at(host).at("address"));
  }

  [[nodiscard]] ProcessResult run_status(int host, const std::string& options) const {
    return run_rankscan(fmt::format("status --rendezvous {} --key-file {} {}", addresses.at(host), key_file, options));
  }
  [[nodiscard]] json query_status(int host) const { return json::parse(run_status(host, "--json").standard_output); }

  static std::string fetch_metrics(int host) {
    const std::string script =
        "import http.client, sys\nclient = http.client.HTTPConnection(sys.argv[1])\n"
        "client.request('GET', '/metrics')\nprint(client.getresponse().read().decode())";
    return Subprocess({"python3", "-c", script, make_rendezvous(kMetricsPort + host)}).wait().standard_output;
  }

  std::string timeout = "8s";
  TemporaryDirectory directory;
  std::string key_file = create_key_file(directory);
  std::vector<std::string> addresses = {make_rendezvous()};
  std::vector<std::unique_ptr<Subprocess>> hosts;
};

TEST_F(RunningJob, EveryHostNamesTheSlowHostAndItsLateRank) {
  start_job("run", {"--", get_program_path("late_rank"), "3", "400", "100000"});
  for (int host = 0; host < 3; ++host) {
    ASSERT_TRUE(
        wait_until([&] { return hosts[host]->read_standard_error().find("host 1 is slow") != std::string::npos; }));
    const json status = query_status(host);
    EXPECT_EQ(status.at("slow_hosts").at(0).at("host"), 1) << status;
    EXPECT_EQ(status.at("late_ranks").at(0).at("rank"), 3) << status;
    EXPECT_EQ(status.at("hosts").at(1).at("rank_ranges"), json::parse("[[2, 3]]"));
    EXPECT_THAT(fetch_metrics(host), HasSubstr(R"(rankscan_slow_host{host="1",cause="compute"} 1)"));
  }
  EXPECT_THAT(run_status(0, "").standard_output, HasSubstr("late rank    3 on host 1"));
}

TEST_F(RunningJob, ReportsProgressAcrossATakeover) {
  start_job("replay --generate 16000000 --steps 16000000 --window 1 --log-format json");
  ASSERT_TRUE(wait_until([&] { return query_status(1).at("remaining_seconds").is_number(); }));
  const json before = query_status(1);
  EXPECT_EQ(before.at("step_count"), 16'000'000);
  hosts[2].reset();
  EXPECT_TRUE(wait_until([&] { return query_status(1).at("hosts").back().at("state") == "silent"; }));
  ASSERT_TRUE(wait_until([&] { return query_status(1).at("recovery_count") == 1; }));
  const json after = query_status(1);
  EXPECT_GE(after.at("call_count"), before.at("call_count"));
  EXPECT_GT(before.at("call_count"), 0);
  EXPECT_EQ(after.at("lost_hosts"), json::array({2}));
  EXPECT_THAT(fetch_metrics(0), HasSubstr("\nrankscan_ranks 6\n"));

  const std::string log = hosts[0]->read_standard_error();
  EXPECT_THAT(log, testing::ContainsRegex(R"("message":"step [0-9]+/16000000 .* ETA)"));
  for (const std::string& line : find_matches(log, ".+\n")) {
    EXPECT_THAT(json::parse(line).at("time").get<std::string>(), testing::MatchesRegex("[-0-9]{10}T[0-9:.]{12}Z"));
  }
}

TEST_F(RunningJob, NamesTheHostThatACallWaitsFor) {
  timeout = "5min";
  start_job("run", {"--", get_program_path("late_rank"), "0", "1", "100000"});
  hosts[2].reset();
  EXPECT_TRUE(wait_until([&] { return query_status(1).at("waiting_for") == "host 2, which does not answer"; }));
  EXPECT_TRUE(wait_until([&] { return fetch_metrics(0).find("rankscan_waiting{for=\"host 2") != std::string::npos; }));
}

TEST_F(RunningJob, NamesTheHostThatARecoveryWaitsFor) {
  timeout = "1s";
  start_job("replay --generate 16000000 --steps 16000000 --window 1 --takeover-after never");
  ASSERT_TRUE(wait_until([&] { return query_status(1).at("remaining_seconds").is_number(); }));
  hosts[2].reset();
  EXPECT_TRUE(wait_until([&] { return query_status(1).at("waiting_for") == "host 2"; }));
  EXPECT_TRUE(
      wait_until([&] { return fetch_metrics(0).find(R"(rankscan_waiting{for="host 2"} 1)") != std::string::npos; }));
}

TEST_F(RunningJob, ASpareReportsThatTheJobRuns) {
  const std::string replay = "replay --generate 16000000 --steps 16000000 --window 1";
  start_job(replay);
  const Subprocess spare(make_rankscan_command(
      fmt::format("{} -n 6 --nodes 3 --spare --timeout 8s --rendezvous {} --key-file {} --metrics {}", replay,
                  make_rendezvous(), key_file, make_rendezvous(kMetricsPort + 3))));
  ASSERT_TRUE(wait_until([&] { return fetch_metrics(3).find("\nrankscan_hosts 3\n") != std::string::npos; }));
  EXPECT_TRUE(wait_until([&] { return fetch_metrics(3).find("\nrankscan_running 1\n") != std::string::npos; }));
  EXPECT_THAT(fetch_metrics(0),
              testing::AllOf(HasSubstr("\nrankscan_running 1\n"), HasSubstr("\nrankscan_calls_total ")));
}

TEST_F(RunningJob, RefusesAnotherKey) {
  start_job("run", {"--", get_program_path("late_rank"), "0", "100", "100000"});
  key_file = create_key_file(directory, "other.key");
  const ProcessResult result = run_status(0, "");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("uses a different job key"));
}

TEST_F(RunningJob, SaysThatNoJobRuns) {
  EXPECT_THAT(run_status(0, "--timeout 200ms").standard_error, HasSubstr("no job runs there"));
}

}  // namespace
}  // namespace rankscan::test
