// A rank can outlive its launcher by milliseconds.
#include <fmt/core.h>

#include <csignal>

#include "launcher/job_output.hpp"

namespace rankscan::test {
namespace {

TEST(OrphanedRank, ItsErrorDoesNotFailTheJob) {
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  const auto start_host = [&](int host) {
    return Subprocess(make_rankscan_command(
        fmt::format("run -n 2 --nodes 2 --takeover-after 0 --node-rank {} --rendezvous {}", host, make_rendezvous()),
        {"--key-file", key_file, "--state-directory", directory.get_path(), "--", get_program_path("orphaned_rank")}));
  };
  std::array hosts{start_host(0), start_host(1)};
  const ProcessResult result = hosts[0].wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(hosts[1].wait().exit_status, 128 + SIGKILL);
}

}  // namespace
}  // namespace rankscan::test
