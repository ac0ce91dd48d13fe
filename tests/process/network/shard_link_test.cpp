// Shards travel between hosts that have their own addresses, in network namespaces of the test's own. See create-hosts.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

TEST(ShardLinks, EachHostReadsItsShardFromAnotherOverIpv4AndLinkLocalIpv6) {
  const std::string setup = RANKSCAN_SOURCE_DIRECTORY "/tests/process/network/create-hosts 3";
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot create bridges in a user namespace";
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  const std::filesystem::path shards = directory.get_path() / "shards";
  convert_on_hosts("--generate 100000 --steps 50 -n 3 --copies 1", 3, shards);
  const std::string digest = run_replay("-n 1 --generate 100000 --fee-bps 0").at("digest");
  // Each host gets the only copy of another host's shard.
  rename(shards / "host-0", shards / "host-3");
  for (const int host : {0, 1, 2})
    rename(shards / fmt::format("host-{}", host + 1), shards / fmt::format("host-{}", host));
  const std::string script =
      R"(seq 0 2 | xargs -P 3 -I NODE ip netns exec hostNODE "$0" replay -n 3 --nodes 3 --node-rank NODE --json )"
      R"(--rendezvous "$1" --key-file "$2" --trades "$3/shards/host-NODE" --state-directory "$3/state-$4")";
  int run_index = 0;
  for (const char* rendezvous : {"10.9.0.1:9000", "[fe80::1%eth0]:9000"}) {
    const ProcessResult result =
        Subprocess(make_isolated_command(setup, {"sh", "-c", script, get_program_path("rankscan"), rendezvous, key_file,
                                                 directory.get_path(), std::to_string(run_index++)}))
            .wait();
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_output, testing::HasSubstr(digest));
  }
}

}  // namespace
}  // namespace rankscan::test
