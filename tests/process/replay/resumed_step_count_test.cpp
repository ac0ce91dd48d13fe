// The default of --steps in a resumed job whose hosts have different directories.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

// Only host 0 has a directory, from a run with other ranks.
class ResumedStepCount : public testing::Test {
 protected:
  [[nodiscard]] auto make_command(const std::string& options, const std::string& disk,
                                  const std::string& input = "--generate 200000") const {
    return make_rankscan_command(
        fmt::format("replay -n 2 {} --json --nodes 2 --rendezvous {} {}", input, make_rendezvous(), options),
        {"--key-file", key_file, "--output", directory.get_path() / disk, "--state-directory",
         directory.get_path() / "state"});
  }

  TemporaryDirectory directory;
  std::string key_file = create_key_file(directory);
};

TEST_F(ResumedStepCount, AHostWithAnEmptyDirectoryTakesTheStoredStepCount) {
  run_replay("-n 4 --generate 200000", {"--output", directory.get_path() / "0"});
  Subprocess first_host(make_command("--node-rank 0 --resume", "0"));
  Subprocess second_host(make_command("--node-rank 1 --resume --verify", "1"));
  for (Subprocess* host : {&first_host, &second_host}) {
    const ProcessResult result = host->wait();
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_output, testing::ContainsRegex("\"step_count\": ?13,"));
  }
}

TEST_F(ResumedStepCount, ADirectoryWithoutItsManifestKeepsItsStepCount) {
  const std::filesystem::path path = directory.get_path() / "0";
  run_replay("-n 4 --generate 200000", {"--output", path});
  ASSERT_TRUE(remove(path / "manifest.json"));
  EXPECT_EQ(run_replay("-n 2 --generate 200000 --resume --verify", {"--output", path})["first_step"], 13);
}

TEST_F(ResumedStepCount, ADirectoryWithoutItsManifestMayHaveMillionsOfUnsavedSteps) {
  const std::filesystem::path path = directory.get_path() / "0";
  for (const std::string options : {"--steps 8000000", "--resume"}) {
    remove(path / "manifest.json");
    Subprocess job(make_rankscan_command(
        "replay -n 1 --generate 8000000 --window 1 --checkpoint-interval 20ms --io-timeout 300s " + options,
        {"--output", path}));
    ASSERT_TRUE(wait_until([&] { return exists(path / "manifest.json"); })) << job.read_standard_error();
    wait_for_next_checkpoint(path);
    ::kill(job.get_pid(), SIGTERM);
    const ProcessResult result = job.wait();
    EXPECT_THAT(result.standard_error, testing::HasSubstr("of 8000000 steps")) << result;
  }
}

TEST_F(ResumedStepCount, AHostWithShardsIsRefusedByAJobOfATradeFile) {
  const std::string file = directory.get_path() / "trades.bin";
  const std::string shards = directory.get_path() / "shards";
  ASSERT_EQ(run_rankscan("convert --generate 200000", {file}).exit_status, 0);
  ASSERT_EQ(run_rankscan("convert -n 2 --steps 3", {file, shards}).exit_status, 0);
  Subprocess first_host(make_command("--node-rank 0 --verify", "0", "--trades " + file));
  Subprocess second_host(make_command("--node-rank 1", "1", "--trades " + shards));
  const ProcessResult result = second_host.wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error,
              testing::HasSubstr("--trades is 'a binary trade file' on host 0 and 'shards' on host 1"));
}

class ReplacementStepCount : public ResumedStepCount, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasResumeOption, ReplacementStepCount, testing::Bool());

TEST_P(ReplacementStepCount, AReplacementWithAnEmptyDirectoryTakesTheStoredStepCount) {
  run_replay("-n 4 --generate 200000", {"--output", directory.get_path() / "0"});
  // Until the test reads the closing file of host 0, the job waits at its end.
  const std::filesystem::path closing_path = directory.get_path() / "closing";
  ASSERT_EQ(::mkfifo(closing_path.c_str(), 0600), 0);
  const std::string options = "--takeover-after never --io-timeout 50s ";
  Subprocess first_host(make_command(options + "--node-rank 0 --resume --closing " + closing_path.string(), "0"));
  Subprocess second_host(make_command(options + "--node-rank 1 --resume", "1"));
  ASSERT_TRUE(wait_until([&] { return exists(directory.get_path() / "1/manifest.json"); }));
  kill_process_tree(second_host);  // A rank that outlived its launcher could complete the job.
  second_host.wait();
  Subprocess replacement(make_command(options + "--node-rank 1 --verify" + (GetParam() ? " --resume" : ""), "2"));
  const Subprocess reader({"sh", "-c", R"(while cat "$0"; do :; done)", closing_path});
  for (Subprocess* host : {&replacement, &first_host}) {
    const ProcessResult result = host->wait();
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_output, testing::ContainsRegex("\"step_count\": ?13,")) << result;
  }
}

// With a position limit the books depend on the step count.
TEST_F(ResumedStepCount, AnEmptyDirectoryAndASpareTakeTheStoredStepCountOfARunWithAPositionLimit) {
  const std::string limit = "--position-limit 500 --surcharge-bps 1 ";
  const std::filesystem::path path = directory.get_path();
  run_replay(limit + "-n 2 --generate 200000 --steps 50", {"--output", path / "0", "--closing", path / "expected"});
  // Until the test reads the closing file of host 0, the job waits at its end.
  ASSERT_EQ(::mkfifo((path / "fifo").c_str(), 0600), 0);
  const std::string options = limit + "--resume --io-timeout 50s --closing " + path.string();
  Subprocess first_host(make_command(options + "/fifo --node-rank 0", "0"));
  Subprocess second_host(make_command(options + "/second --node-rank 1", "1"));
  Subprocess spare(make_command(options + "/spare --spare", "2"));
  ASSERT_TRUE(wait_until([&] { return spare.read_standard_error().find("waits as a spare") != std::string::npos; }));
  const Subprocess reader({"sh", "-c", R"(while cat "$0"; do :; done)", path / "fifo"});
  for (Subprocess* host : {&first_host, &second_host, &spare}) {
    const ProcessResult result = host->wait();
    ASSERT_EQ(result.exit_status, 0) << result;
  }
  for (const char* const name : {"second", "spare"}) EXPECT_EQ(read_file(path / name), read_file(path / "expected"));
}

// The full disk of host 2 evicts it in the conversion, before the step loop could refuse its directory.
TEST_F(ResumedStepCount, AnotherRunOnAHostThatLosesItsRanksIsRefused) {
  const std::string limit = "--position-limit 500 --surcharge-bps 1 ";
  const std::filesystem::path path = directory.get_path();
  run_replay(limit + "-n 2 --generate 2000 --steps 50", {"--output", path / "earlier"});
  std::ofstream trades(path / "trades.csv");
  trades << "symbol,side,quantity,price\n";
  for (int row = 0; row < 100'000; ++row)
    trades << fmt::format("S{},buy,{},{}\n", row % 7, row % 997 + 1, row % 991 + 1);
  trades.close();
  create_directory(path / "2");
  std::deque<Subprocess> hosts;
  for (int host = 0; host < 3; ++host) {
    std::vector<std::string> command = make_rankscan_command(
        fmt::format("replay -n 3 --nodes 3 --node-rank {} --rendezvous {} --resume {}", host, make_rendezvous(), limit),
        {"--trades", path / "trades.csv", "--key-file", key_file, "--output", path / std::to_string(host),
         "--state-directory", path / "state", "--closing", path / fmt::format("closing-{}.csv", host)});
    const char* const script =
        R"(mount -t tmpfs -o size=4k tmpfs "$0/2" && cp "$0/earlier/manifest.json" "$0/2" && exec "$@")";
    if (host == 2) command.insert(command.begin(), {"unshare", "--map-root-user", "--mount", "sh", "-c", script, path});
    hosts.emplace_back(command);
  }
  for (int host = 0; host < 2; ++host) {
    const ProcessResult result = hosts[host].wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error,
                testing::HasSubstr((path / "2").string() + " belongs to another run: its event"));
    EXPECT_FALSE(exists(path / fmt::format("closing-{}.csv", host)));
  }
}

}  // namespace
}  // namespace rankscan::test
