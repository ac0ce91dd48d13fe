// The window, and the position limit that makes a step depend on earlier steps.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

TEST(ReplaySpeculation, TheSurchargeDependsOnThePositionAtTheStartOfAStep) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "trades.csv";
  // The positions before the trades are 0, 10, 11, -11, -10 and -9.
  std::ofstream(path) << "symbol,side,quantity,price\nA,buy,10,100\nA,buy,1,100\nA,sell,22,100\n"
                         "A,buy,1,100\nA,buy,1,100\nA,buy,1,100\n";
  for (const auto& [step_count, expected_fees] : {std::pair(6, "82"), {3, "82"}, {2, "42"}, {1, "36"}}) {
    const nlohmann::json result = run_replay(
        fmt::format("-n 3 --steps {} --window 6 --fee-bps 100 --position-limit 10 --surcharge-bps 200 --verify",
                    step_count),
        {"--trades", path});
    EXPECT_EQ(result["books"][0]["fees"], expected_fees) << step_count << " steps";
  }
}

TEST(ReplaySpeculation, EveryWindowAndLayoutGivesTheSameRecords) {
  for (const char* limit : {"500", "6000"}) {
    const TemporaryDirectory directory;
    const std::string input =
        fmt::format("--generate 200000 --steps 700 --position-limit {} --surcharge-bps 1.5 --timeout 30s ", limit);
    const nlohmann::json expected =
        run_replay(input + "-n 2 --window 1 --verify", {"--output", directory.get_path() / "1"});
    EXPECT_EQ(expected["mean_window"], 1);
    EXPECT_EQ(expected["rollback_count"], 0);
    EXPECT_EQ(expected["discarded_step_count"], 0);
    for (const char* window : {"3", "200", "auto"}) {
      const nlohmann::json result =
          run_replay(input + "-n 7 --virtual-nodes 3 --window " + window, {"--output", directory.get_path() / window});
      for (const char* key : {"digest", "books", "step_count", "parameter_change_count"}) {
        EXPECT_EQ(result.at(key), expected.at(key)) << key << ", window " << window;
      }
      EXPECT_GT(result["rollback_count"], 0);
      EXPECT_GE(result["discarded_step_count"], result["rollback_count"]);
      EXPECT_EQ(describe_records(directory.get_path() / window), describe_records(directory.get_path() / "1"));
    }
  }
}

TEST(ReplaySpeculation, TheDefaultStepCountOfASurchargeDoesNotDependOnTheRankCount) {
  const std::string input = " --generate 600000 --position-limit 500 --surcharge-bps 1";
  const nlohmann::json result = run_replay("-n 2" + input);
  EXPECT_EQ(result["digest"], run_replay("-n 5" + input)["digest"]);
  EXPECT_NE(result["digest"], run_replay("-n 2 --generate 600000")["digest"]);
}

TEST(ReplaySpeculation, AnOverflowNamesTheSameStepForEveryWindow) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "trades.csv";
  std::ofstream stream(path);
  stream << "symbol,side,quantity,price\n";
  for (int index = 0; index < 40; ++index) stream << (index < 20 ? "A,buy,1,1\n" : "A,buy,90000000000,90000000000\n");
  stream.close();
  for (const char* window : {"1", "16", "auto"}) {
    const ProcessResult result =
        run_rankscan(fmt::format("replay -n 2 --steps 20 --window {}", window), {"--trades", path});
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error,
                HasSubstr("step 11: apply failed on partition 0: overflow at event 22 of book A"));
  }
}

TEST(ReplaySpeculation, InvalidOptionsAreNamed) {
  for (const auto& [options, expected] : {std::pair("--window 0", "--window"),
                                          {"--window many", "--window"},
                                          {"--position-limit 5", "--surcharge-bps"},
                                          {"--surcharge-bps 5", "--position-limit"},
                                          {"--position-limit -1 --surcharge-bps 1", "--position-limit is '-1'"},
                                          {"--position-limit 1 --surcharge-bps 9999", "from 0 to 9997.5"}}) {
    const ProcessResult result = run_rankscan(fmt::format("replay -n 1 --generate 10 {}", options));
    EXPECT_NE(result.exit_status, 0) << options;
    EXPECT_THAT(result.standard_error, HasSubstr(expected));
  }
}

TEST(ReplaySpeculation, PausesOf200MillisecondsFailNothing) {
  Subprocess launcher(
      make_rankscan_command("replay --json -n 4 --virtual-nodes 2 --link-delay 25ms --generate 100000 --steps 50000"));
  for (const int rank : {3, 0, 2, 1}) {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    signal_rank(launcher, rank, SIGSTOP);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    signal_rank(launcher, rank, SIGCONT);
  }
  EXPECT_EQ(parse_replay_result(launcher.wait())["recovery_count"], 0);
}

TEST(ReplaySpeculation, MemoryDoesNotGrowWithTheStepCount) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: a sanitizer delays the reuse of freed memory";
#endif
  const auto measure_memory_bytes = [](const char* options) {
    const std::string input = "-n 1 --window 256 --generate 1000000 --position-limit 3000 --surcharge-bps 1 ";
    return run_replay(input + options)["private_memory_bytes"].get<std::int64_t>();
  };
  EXPECT_LT(measure_memory_bytes("--steps 1000000") - measure_memory_bytes("--steps 40000"), 512 << 10);
}

}  // namespace
}  // namespace rankscan::test
