// The result of a replay without faults.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

// Returns the book of a file with one symbol, after checking that the layout changes neither it nor the digest.
nlohmann::json replay_file_in_several_layouts(const std::filesystem::path& path, const std::string& options) {
  const nlohmann::json expected = run_replay("-n 1 --verify " + options, {"--trades", path});
  EXPECT_EQ(expected["verified"], true);
  for (const char* layout : {"-n 7 --steps 13 --virtual-nodes 3 ", "-n 131 --steps 5 --timeout 30s "}) {
    const nlohmann::json result = run_replay(layout + options, {"--trades", path});
    EXPECT_EQ(result["digest"], expected["digest"]) << layout;
    EXPECT_EQ(result["books"], expected["books"]) << layout;
  }
  return expected["books"].at(0);
}

TEST(ReplayResult, BitcoinTradesGiveTheExactState) {
  const auto path = std::filesystem::path(RANKSCAN_SOURCE_DIRECTORY) / "../shared/data/btc_trades.csv";
  if (!std::filesystem::exists(path)) {
    GTEST_SKIP() << path << " is not part of the repository";
  }
  const nlohmann::json expected{
      {"symbol", "BTC-USD"}, {"position", "-85.59277477"}, {"cash", "2205703.6052629904"}, {"fees", "0"}};
  EXPECT_EQ(replay_file_in_several_layouts(path, ""), expected);
}

TEST(ReplayResult, CsvFileGivesTheExactStateWithFees) {
  const TemporaryDirectory directory;
  std::ofstream stream(directory.get_path() / "trades.csv");
  stream << "symbol,side,quantity,price\n";
  for (int index = 0; index < 500; ++index) {
    stream << "ABC,buy,0.3,100.1\nABC,sell,0.1,100.2\n";
  }
  stream.close();
  const nlohmann::json expected{{"symbol", "ABC"}, {"position", "100"}, {"cash", "-10005"}, {"fees", "3.00375"}};
  EXPECT_EQ(replay_file_in_several_layouts(directory.get_path() / "trades.csv", "--fee-bps 1.5"), expected);
}

TEST(ReplayResult, GeneratedEventsGiveOneDigestInEveryLayout) {
  const std::string input = " --generate 200000 --seed 5 --books 64";
  const nlohmann::json expected = run_replay("-n 1 --verify" + input);
  EXPECT_EQ(expected["verified"], true);
  for (const char* layout : {"-n 5 --steps 70", "-n 6 --steps 33 --flat", "-n 9 --steps 40 --virtual-nodes 4",
                             "-n 4 --steps 40 --virtual-nodes 2 --commit blocking"}) {
    EXPECT_EQ(run_replay(layout + input)["digest"], expected["digest"]) << layout;
  }
}

TEST(ReplayResult, HandlesNoEventsAndThousandsOfBooks) {
  for (const char* options : {"--generate 0", "--generate 3 --steps 10 --books 1", "--generate 50000 --books 4096"}) {
    EXPECT_EQ(run_replay(fmt::format("-n 3 --virtual-nodes 2 --verify {}", options))["verified"], true) << options;
  }
}

TEST(ReplayResult, DeferredStepsNeedNoBarrier) {
  const nlohmann::json result = run_replay("-n 8 --flat --max-ports 1 --generate 10000 --steps 100 --window 1");
  EXPECT_EQ(result["rounds"], 3);
  EXPECT_EQ(result["barrier_count"], 0);
  for (const char* key : {"algorithm", "ports", "max_applications", "total_applications", "element_bytes", "mean_us",
                          "p50_us", "p99_us", "verified", "trade_count", "step_count", "startup_seconds",
                          "replay_seconds", "digest", "recovery_count", "recovery_seconds", "books"}) {
    EXPECT_TRUE(result.contains(key)) << key;
  }
}

TEST(ReplayResult, PrintsATableWithoutJson) {
  const ProcessResult result = run_rankscan("replay -n 2 --generate 1000 --verify");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, testing::AllOf(HasSubstr("BOOK-7"), HasSubstr("equal to the sequential replay")));
}

TEST(ReplayResult, NamesAnAlgorithmOnlyIfThereAreRounds) {
  EXPECT_THAT(run_rankscan("replay -n 2 --generate 1000").standard_output, HasSubstr("us; shared memory only\n"));
  EXPECT_THAT(run_rankscan("replay -n 2 --generate 1000 --flat --algorithm circulant").standard_output,
              HasSubstr("us; 1 round (circulant)\n"));
}

TEST(ReplayResult, OverflowStopsTheJob) {
  const TemporaryDirectory directory;
  std::ofstream stream(directory.get_path() / "trades.csv");
  stream << "symbol,side,quantity,price\n";
  for (int index = 0; index < 6; ++index) {
    stream << "ABC,buy,90000000000,90000000000\n";
  }
  stream.close();
  // Three of these trades overflow: in a rank's fold, in the scan's operator, and in the carried state.
  for (const char* layout : {"-n 2", "-n 6", "-n 2 --steps 6"}) {
    const ProcessResult result =
        run_rankscan(fmt::format("replay {}", layout), {"--trades", directory.get_path() / "trades.csv"});
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("overflow")) << layout;
    EXPECT_EQ(result.standard_output, "");
  }
}

}  // namespace
}  // namespace rankscan::test
