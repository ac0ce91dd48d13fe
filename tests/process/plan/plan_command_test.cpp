// `rankscan plan`, as a user runs it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using ::testing::HasSubstr;

TEST(PlanCommand, PrintsTheCountsOfTheTwoPhaseSchedule) {
  const ProcessResult result = run_rankscan("plan -n 1000 --flat --agreement none --algorithm two-phase --json");
  ASSERT_EQ(result.exit_status, 0) << result;
  const nlohmann::json json = nlohmann::json::parse(result.standard_output);
  EXPECT_EQ(json.at("algorithm"), "two-phase");
  EXPECT_EQ(json.at("rounds"), 10);
  EXPECT_EQ(json.at("ports"), 1);
  EXPECT_EQ(json.at("max_applications"), 14);
  EXPECT_EQ(json.at("schedule").size(), 10);
}

TEST(PlanCommand, ShowsEachRoundAndTheAlternatives) {
  const ProcessResult result = run_rankscan("plan -n 8 --flat --agreement none --max-ports 1");
  EXPECT_THAT(result.standard_output, HasSubstr("7 <- 6 (rank 6)"));
  EXPECT_THAT(result.standard_output, HasSubstr("chosen"));
  EXPECT_THAT(result.standard_output, HasSubstr("exceeds the round bound"));
}

TEST(PlanCommand, SaysWhenThePortLimitBreaksTheRoundBound) {
  EXPECT_THAT(run_rankscan("plan -n 64 --flat --max-ports 1").standard_output, HasSubstr("raise --max-ports"));
}

TEST(PlanCommand, ChainsABatchOfAnExactCostlyOperator) {
  const auto plan_batch = [](const std::string& options) {
    const std::string command = "plan -n 32 --nodes 16 --cores 2 --batch 128 --operator-cost 1ms --json ";
    return nlohmann::json::parse(run_rankscan(command + options).standard_output);
  };
  const nlohmann::json chained = plan_batch("");
  const nlohmann::json unchained = plan_batch("--algorithm sliced-tree");
  EXPECT_EQ(chained.at("is_chained"), true);
  EXPECT_EQ(unchained.at("is_chained"), false);
  EXPECT_LT(chained.at("max_sent_bytes").get<double>(), 0.75 * unchained.at("max_sent_bytes").get<double>());
  EXPECT_EQ(plan_batch("--parenthesisation canonical").at("is_chained"), false);
}

TEST(PlanCommand, DrawsAnArrowForEachMessage) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "schedule.svg";
  ASSERT_EQ(run_rankscan("plan -n 4 --flat --agreement none --algorithm doubling --svg", {path}).exit_status, 0);
  const std::string svg = read_file(path);
  int arrow_count = 0;
  for (auto offset = svg.find("<line "); offset != std::string::npos; offset = svg.find("<line ", offset + 1)) {
    ++arrow_count;
  }
  EXPECT_EQ(arrow_count, 3 + 2);
}

TEST(PlanCommand, OnlyTheFullHelpShowsExpertOptions) {
  for (const std::string command : {"run", "replay", "bench", "plan"}) {
    const std::string ordinary = run_rankscan(command + " --help").standard_output;
    const ProcessResult full = run_rankscan(command + " --help-all");
    EXPECT_EQ(full.exit_status, 0) << full;
    EXPECT_THAT(ordinary, ::testing::AllOf(HasSubstr("--agreement"), HasSubstr("--help-all")));
    for (const char* option : {"--algorithm", "--radix", "--lane-shape", "--segment-bytes", "--parenthesisation"}) {
      EXPECT_THAT(ordinary, ::testing::Not(HasSubstr(option)));
      EXPECT_THAT(full.standard_output, HasSubstr(option));
    }
  }
}

TEST(PlanCommand, RefusesInvalidOptionsAndNamesTheCause) {
  for (const auto& [words, cause] : {std::pair{"plan -n 4 --nodes 5", "--nodes"},
                                     {"plan -n 4 --algorithm fastest", "two-phase"},
                                     {"plan -n 4 --collective reduce --root 4", "root 4"},
                                     {"plan -n 4 --elements 9223372036854775807", "exceeds the limit"},
                                     {"plan -n 100000 --flat", "lanes"},
                                     {"plan -n 300 --flat --svg unused.svg", "--svg"}}) {
    const ProcessResult result = run_rankscan(words);
    EXPECT_EQ(result.exit_status, 2) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
  }
}

}  // namespace
}  // namespace rankscan::test
