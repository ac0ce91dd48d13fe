// The default of --steps in a resumed job whose hosts have different directories.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <csignal>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

// Only host 0 has a directory, from a run with other ranks.
class ResumedStepCount : public testing::Test {
 protected:
  [[nodiscard]] auto make_command(const std::string& options, const std::string& disk) const {
    return make_rankscan_command(
        fmt::format("replay -n 2 --generate 200000 --resume --json --nodes 2 --rendezvous {} {}", make_rendezvous(),
                    options),
        {"--key-file", key_file, "--output", directory.get_path() / disk, "--state-directory",
         directory.get_path() / "state"});
  }

  TemporaryDirectory directory;
  std::string key_file = create_key_file(directory);
};

TEST_F(ResumedStepCount, AHostWithAnEmptyDirectoryTakesTheStoredStepCount) {
  run_replay("-n 4 --generate 200000", {"--output", directory.get_path() / "0"});
  Subprocess first_host(make_command("--node-rank 0", "0"));
  Subprocess second_host(make_command("--node-rank 1 --verify", "1"));
  for (Subprocess* host : {&first_host, &second_host}) {
    const ProcessResult result = host->wait();
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_output, testing::ContainsRegex("\"step_count\": ?13,"));
  }
}

using KnownIssueResumedStepCount = ResumedStepCount;

TEST_F(KnownIssueResumedStepCount, AReplacementWithAnEmptyDirectoryTakesTheStoredStepCount) {
  run_replay("-n 4 --generate 200000", {"--output", directory.get_path() / "0"});
  // Nothing reads the closing file of host 0, so the job waits at its end.
  const std::filesystem::path closing_path = directory.get_path() / "closing";
  ASSERT_EQ(::mkfifo(closing_path.c_str(), 0600), 0);
  Subprocess first_host(
      make_command("--node-rank 0 --takeover-after never --io-timeout 20s --closing " + closing_path.string(), "0"));
  Subprocess second_host(make_command("--node-rank 1 --takeover-after never --io-timeout 20s", "1"));
  ASSERT_TRUE(wait_until([&] { return exists(directory.get_path() / "1/manifest.json"); }));
  ::kill(second_host.get_pid(), SIGKILL);
  second_host.wait();
  Subprocess replacement(make_command("--node-rank 1 --takeover-after never --io-timeout 20s", "2"));
  const std::string errors = replacement.wait().standard_error;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(errors, testing::Not(testing::HasSubstr("the ranks belong to different runs"))),
                          "the --steps is 13 on rank 0, but 25 on rank 1");
}

}  // namespace
}  // namespace rankscan::test
