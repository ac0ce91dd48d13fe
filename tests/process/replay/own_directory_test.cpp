// A job without --resume continues the directory that it has created, and no other.
#include <fmt/core.h>

#include <csignal>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

TEST(OwnDirectory, OutlivesAllLaunchersAndRanksOfItsJob) {
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  const std::filesystem::path output = directory.get_path() / "output";
  std::array<std::optional<Subprocess>, 2> hosts;
  const auto start_host = [&](int host) {
    hosts[host].emplace(make_rankscan_command(
        fmt::format("replay -n 2 --generate 20000000 --steps 10000000 --window 1 --checkpoint-interval 20ms --nodes 2 "
                    "--takeover-after never --node-rank {} --rendezvous {}",
                    host, make_rendezvous()),
        {"--key-file", key_file, "--output", output, "--state-directory", directory.get_path() / "state"}));
  };
  const auto wait_for_saved_step = [&](int host) {
    return wait_until([&] { return !find_matches(hosts[host]->read_standard_error(), "saved \\d+ of").empty(); });
  };
  for (const int host : {0, 1}) start_host(host);
  ASSERT_TRUE(wait_for_saved_step(0));
  for (const int host : {1, 0}) {
    kill_process_tree(*hosts[host]);
    hosts[host]->wait();
    start_host(host);
    ASSERT_TRUE(wait_for_saved_step(host)) << hosts[host]->read_standard_error();
  }
  for (const int signal : {SIGSTOP, SIGKILL}) {
    for (const int host : {0, 1}) signal_rank(*hosts[host], host, signal);
  }
  for (int count = 0; count < 2; ++count) ASSERT_NO_FATAL_FAILURE(wait_for_next_checkpoint(output));

  for (const int host : {0, 1}) ::kill(hosts[host]->get_pid(), SIGTERM);
  for (const int host : {0, 1}) hosts[host]->wait();
  for (const int host : {0, 1}) start_host(host);
  for (const int host : {0, 1})
    EXPECT_THAT(hosts[host]->wait().standard_error, testing::HasSubstr("already holds a run"));
}

}  // namespace
}  // namespace rankscan::test
