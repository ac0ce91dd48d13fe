// With default options, a replay finishes on the hosts that survive.
#include <fmt/core.h>

#include <csignal>
#include <memory>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

TEST(ReplayTakeover, KeepsTheDigestAndTheRecordsWhenHostZeroIsLost) {
  const TemporaryDirectory directory;
  const std::string options = "-n 7 --generate 300000 --steps 20000";
  const std::filesystem::path output_directory = directory.get_path() / "output";
  const nlohmann::json expected = run_replay(options, {"--output", directory.get_path() / "expected"});
  const std::string key_file = create_key_file(directory);
  std::vector<std::unique_ptr<Subprocess>> hosts;
  for (const int host : {0, 1, 2}) {
    hosts.push_back(std::make_unique<Subprocess>(make_rankscan_command(
        fmt::format("replay --json --window 1 --checkpoint-interval 20ms {} --nodes 3 --node-rank {} --rendezvous {}",
                    options, host, make_rendezvous()),
        {"--key-file", key_file, "--output", output_directory})));
  }
  wait_for_next_checkpoint(output_directory);
  signal_process_tree(*hosts[0], SIGKILL);
  for (const int host : {1, 2}) {
    const nlohmann::json result = parse_replay_result(hosts[host]->wait());
    EXPECT_EQ(result["digest"], expected["digest"]);
    EXPECT_GE(result["recovery_count"], 1);
  }
  EXPECT_EQ(describe_records(output_directory), describe_records(directory.get_path() / "expected"));
}

}  // namespace
}  // namespace rankscan::test
