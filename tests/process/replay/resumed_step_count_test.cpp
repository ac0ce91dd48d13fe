// The default of --steps in a resumed job whose hosts have different directories.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

TEST(KnownIssueResumedStepCount, AHostWithAnEmptyDirectoryTakesTheStoredStepCount) {
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  run_replay("-n 4 --generate 200000", {"--output", directory.get_path() / "0"});
  const auto make_command = [&](int host) {
    return make_rankscan_command(
        fmt::format("replay -n 2 --generate 200000 --resume --nodes 2 --node-rank {} --rendezvous {}", host,
                    make_rendezvous()),
        {"--key-file", key_file, "--output", directory.get_path() / std::to_string(host), "--state-directory",
         directory.get_path() / "state"});
  };
  Subprocess first_host(make_command(0));
  Subprocess second_host(make_command(1));
  const std::string errors = first_host.wait().standard_error + second_host.wait().standard_error;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(errors, testing::Not(testing::HasSubstr("the ranks belong to different runs"))),
                          "the --steps is 13 on rank 0, but 25 on rank 1");
}

}  // namespace
}  // namespace rankscan::test
