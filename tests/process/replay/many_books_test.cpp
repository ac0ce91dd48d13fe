// With more than 256 books, the replay handles only those that a step touches.
#include <gtest/gtest.h>

#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

TEST(ReplayManyBooks, EqualsTheSequentialReplay) {
  for (const char* const layout : {"-n 7 --cores 1", "-n 12 --virtual-nodes 3 --cores 1"}) {
    for (const char* const rules : {"", " --position-limit 3000 --surcharge-bps 1.5"}) {
      const std::string options = std::string(layout) + rules;
      EXPECT_EQ(run_replay(options + " --books 700 --generate 100000 --steps 300 --timeout 30s --verify")["verified"],
                true)
          << options;
    }
  }
}

// 400,000 events are 3 standard steps, but 1 step of 4,000 books and 128 partitions.
TEST(ReplayManyBooks, ConvertLengthensTheStepsWithoutChangingTheFeesOfAPositionLimit) {
  const TemporaryDirectory directory;
  const auto convert_events = [&](const char* name, const std::string& options) {
    std::string path = directory.get_path() / name;
    EXPECT_EQ(run_rankscan("convert --generate 400000 --books 4000 --ranks 128" + options, {path}).exit_status, 0);
    return path;
  };
  const std::string lengthened = convert_events("lengthened", "");
  const std::string declared = convert_events("declared", " --steps 1");
  const std::string limit = " --fee-bps 2.5 --position-limit 300 --surcharge-bps 1.5 --timeout 30s";

  EXPECT_EQ(run_replay("-n 2 --timeout 30s", {"--trades", lengthened})["step_count"], 1);
  const nlohmann::json expected = run_replay("-n 2 --generate 400000 --books 4000" + limit);
  const nlohmann::json limited = run_replay("-n 2" + limit, {"--trades", lengthened});
  EXPECT_EQ(limited["step_count"], 3);
  EXPECT_EQ(limited["digest"], expected["digest"]);
  const nlohmann::json single_step = run_replay("-n 2" + limit, {"--trades", declared});
  EXPECT_EQ(single_step["step_count"], 1);
  EXPECT_NE(single_step["digest"], expected["digest"]);
}

// The default of a replay without a limit depends on its rank count.
TEST(ReplayManyBooks, TheEventsOfAnEarlierReplayGiveTheFeesOfTheirTradeFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::ofstream trades(path / "trades.csv");
  trades << "symbol,side,quantity,price\n";
  for (int row = 0; row < 30'000; ++row) trades << "ACME,buy," << row % 997 + 1 << ',' << row % 991 + 1 << '\n';
  trades.close();
  ASSERT_GT(run_replay("-n 2", {"--trades", path / "trades.csv", "--output", path / "default"})["step_count"], 1);
  run_replay("-n 2 --steps 7", {"--trades", path / "trades.csv", "--output", path / "given"});

  const std::string limit = "-n 2 --position-limit 300 --surcharge-bps 1.5";
  EXPECT_EQ(run_replay(limit, {"--trades", path / "default/events"})["digest"],
            run_replay(limit, {"--trades", path / "trades.csv"})["digest"]);
  EXPECT_EQ(run_replay(limit, {"--trades", path / "given/events"})["step_count"], 7);
}

TEST(ReplayManyBooks, ResumeRecomputesLostOutput) {
  const TemporaryDirectory directory;
  const std::filesystem::path output = directory.get_path() / "output";
  const std::string options =
      "-n 12 --virtual-nodes 3 --cores 1 --position-limit 3000 --surcharge-bps 1.5 --books 700 "
      "--generate 100000 --steps 300 --timeout 30s";
  run_replay(options, {"--output", output});
  const std::string expected = describe_records(output);
  ASSERT_TRUE(std::filesystem::remove(output / "part-00005"));
  run_replay(options, {"--output", output, "--resume"});
  EXPECT_EQ(describe_records(output), expected);
}

}  // namespace
}  // namespace rankscan::test
