// A replay on three hosts, and a spare that has a resource limit.
#include <fmt/format.h>

#include <memory>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

class UnequalHost : public testing::Test {
 protected:
  static constexpr int kSpare = 3;

  void start_host(int host, const std::string& options = "", std::vector<std::string> wrapper = {}) {
    const std::vector<std::string> command = make_rankscan_command(
        fmt::format("replay -n 6 --generate 16000000 --steps 16000000 --window 1 --cores 1 --no-pin --nodes 3 {} "
                    "--rendezvous {} --key-file {} {}",
                    host == kSpare ? "--spare" : fmt::format("--node-rank {}", host), rendezvous, key_file, options));
    wrapper.insert(wrapper.end(), command.begin(), command.end());
    hosts.at(host) = std::make_unique<Subprocess>(
        wrapper, std::vector{fmt::format("XDG_STATE_HOME={}/state-{}", directory.get_path().string(), host)});
  }

  TemporaryDirectory directory;
  std::string rendezvous = make_rendezvous();
  std::string key_file = create_key_file(directory);
  std::array<std::unique_ptr<Subprocess>, kSpare + 1> hosts;
};

TEST_F(UnequalHost, SpareThatCannotCreateSharedMemoryIsRefused) {
  for (const int host : {0, 1, 2}) start_host(host);
  start_host(kSpare, "", {"prlimit", "--fsize=1000000000"});
  const auto has_logged = [this](const char* text) {
    return hosts[kSpare]->read_standard_error().find(text) != std::string::npos;
  };
  ASSERT_TRUE(wait_until([&] { return has_logged("ulimit -f") || has_logged("waits as a spare"); }));
  ASSERT_FALSE(has_logged("waits as a spare"));
  EXPECT_EQ(hosts[kSpare]->wait().exit_status, 1);
}

TEST_F(UnequalHost, SpareWithASufficientLimitJoins) {
  for (const int host : {0, 1, 2}) start_host(host);
  start_host(kSpare, "", {"prlimit", "--fsize=11000000000"});
  EXPECT_TRUE(
      wait_until([&] { return hosts[kSpare]->read_standard_error().find("waits as a spare") != std::string::npos; }));
}

}  // namespace
}  // namespace rankscan::test
