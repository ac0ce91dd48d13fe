// With default options, a replay finishes on the hosts that survive.
#include <fmt/core.h>

#include <csignal>
#include <memory>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

constexpr int kStepCount = 4000;

TEST(ReplayTakeover, KeepsTheDigestAndTheRecordsWhenHostZeroIsLost) {
  const TemporaryDirectory directory;
  const std::string options = fmt::format("-n 7 --generate 300000 --steps {}", kStepCount);
  const std::filesystem::path output_directory = directory.get_path() / "output";
  const nlohmann::json expected = run_replay(options, {"--output", directory.get_path() / "expected"});
  const std::string key_file = create_key_file(directory);
  std::vector<std::unique_ptr<Subprocess>> hosts;
  for (const int host : {0, 1, 2}) {
    hosts.push_back(std::make_unique<Subprocess>(make_rankscan_command(
        fmt::format(
            "replay --json --window 1 --checkpoint-interval 20ms {} {} --nodes 3 --node-rank {} --rendezvous {}",
            make_link_delay_option(kStepCount), options, host, make_rendezvous()),
        {"--key-file", key_file, "--output", output_directory})));
  }
  wait_for_next_checkpoint(output_directory);
  kill_process_tree(*hosts[0]);
  for (const int host : {1, 2}) {
    const nlohmann::json result = parse_replay_result(hosts[host]->wait());
    EXPECT_EQ(result["digest"], expected["digest"]);
    EXPECT_GE(result["recovery_count"], 1);
  }
  EXPECT_EQ(describe_records(output_directory), describe_records(directory.get_path() / "expected"));
}

TEST(ReplayTakeover, SurvivorsReadTheirSecondCopiesWhenAHostAndItsShardsAreLost) {
  constexpr int kHostCount = 4;
  const TemporaryDirectory directory;
  const std::string events = fmt::format("-n 9 --generate 300000 --steps {}", kStepCount);
  const nlohmann::json expected = run_replay(events);
  const std::filesystem::path output_directory = directory.get_path() / "output";
  const std::string key_file = create_key_file(directory);
  convert_on_hosts(events, kHostCount, directory.get_path());
  std::vector<std::unique_ptr<Subprocess>> hosts;
  for (int host = 0; host < kHostCount; ++host) {
    const std::string node = fmt::format("--nodes {} --node-rank {}", kHostCount, host);
    const std::filesystem::path shards = directory.get_path() / fmt::format("host-{}", host);
    hosts.push_back(std::make_unique<Subprocess>(make_rankscan_command(
        fmt::format("replay -n 9 --fee-bps 2.5 --json --window 1 --checkpoint-interval 20ms {} {} --rendezvous {}",
                    make_link_delay_option(kStepCount), node, make_rendezvous()),
        {"--trades", shards, "--closing", directory.get_path() / "closing.csv", "--key-file", key_file, "--output",
         output_directory})));
  }
  wait_for_next_checkpoint(output_directory);
  kill_process_tree(*hosts.back());
  std::filesystem::remove_all(directory.get_path() / fmt::format("host-{}", kHostCount - 1));
  hosts.pop_back();
  for (const auto& host : hosts) {
    const nlohmann::json result = parse_replay_result(host->wait());
    EXPECT_EQ(result["digest"], expected["digest"]);
    EXPECT_GE(result["recovery_count"], 1);
  }
  EXPECT_THAT(read_file(directory.get_path() / "closing.csv"),
              testing::HasSubstr(expected["books"][0]["cash"].get<std::string>()));
}

}  // namespace
}  // namespace rankscan::test
