// A job that starts on one machine stores two copies once another has joined it.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

TEST(GrowingJob, EachOfTwoHostsHasAllSavedRecords) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  const std::string job = fmt::format("--rendezvous {} --key-file {}", make_rendezvous(), create_key_file(directory));
  const auto make_command = [&](const char* role, const char* name) {
    return make_rankscan_command(
        fmt::format("replay -n 2 --nodes 1 {} {} --generate 16000000 --steps 16000000 --window 1 "
                    "--checkpoint-interval 20ms",
                    role, job),
        {"--output", path / name, "--state-directory", path / "state"});
  };
  Subprocess first_host(make_command("--node-rank 0", "0"));
  ASSERT_TRUE(wait_until([&] { return exists(path / "0/manifest.json"); })) << first_host.read_standard_error();
  Subprocess second_host(make_command("--join", "1"));
  ASSERT_TRUE(wait_until([&] { return exists(path / "1/manifest.json"); })) << second_host.read_standard_error();
  wait_for_next_checkpoint(path / "1");
  ASSERT_EQ(run_rankscan("stop " + job).exit_status, 0);
  first_host.wait();
  second_host.wait();
  for (const char* name : {"0", "1"}) {
    const ProcessResult result = run_rankscan("records --check --partial", {path / name});
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

}  // namespace
}  // namespace rankscan::test
