// `rankscan bench` verifies its results, and measures the counts that `rankscan plan` predicts.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

constexpr std::array kCollectives{"exclusive-scan", "exclusive-scan-with-total", "inclusive-scan", "reduce",
                                  "all-reduce"};

nlohmann::json run_for_json(const std::string& words) {
  const ProcessResult result = run_rankscan(words + " --json");
  EXPECT_EQ(result.exit_status, 0) << words << ": " << result;
  return nlohmann::json::parse(result.standard_output);
}

nlohmann::json run_bench(const std::string& options) {
  nlohmann::json report = run_for_json("bench --timeout 20s --iterations 6 " + options);
  EXPECT_EQ(report.at("verified"), true) << options;
  return report;
}

using Bench = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Options, Bench,
                         ::testing::Values("--commit blocking", "--commit deferred", "--elements 0",
                                           "--elements 9001 --commit deferred", "--operator rounding-affine",
                                           "--operator sum --elements 200003", "--operator-cost 10us --root 3"),
                         make_layout_name);

TEST_P(Bench, VerifiesEveryCollective) {
  for (const char* collective : kCollectives) {
    const nlohmann::json report =
        run_bench(fmt::format("-n 5 --virtual-nodes 2 --collective {} {}", collective, GetParam()));
    EXPECT_GT(report.at("p50_us"), 0);
    EXPECT_GE(report.at("p99_us"), report.at("p50_us"));
    EXPECT_GT(report.at("startup_seconds"), 0);
    EXPECT_GT(report.at("private_memory_bytes"), 0);
  }
}

TEST(BenchOptions, InvalidValuesAreRefusedByName) {
  for (const std::string option : {"--root 2", "--elements -1", "--elements 999999999999", "--iterations 0",
                                   "--collective gather", "--operator-cost 10"}) {
    const ProcessResult result = run_rankscan("bench -n 2 " + option);
    EXPECT_EQ(result.exit_status, 2) << option;
    EXPECT_THAT(result.standard_error, ::testing::HasSubstr(option.substr(0, option.find(' '))));
  }
}

TEST(BenchReport, NamesNoAlgorithmOnOneHost) {
  EXPECT_THAT(run_rankscan("bench -n 2 --iterations 3").standard_output, ::testing::HasSubstr("shared memory only"));
}

std::vector<std::string> list_flat_plans() {
  std::vector<std::string> plans{"-n 2", "-n 12", "-n 9 --max-ports 1"};
  for (const std::string algorithm : {"two-phase", "shift-doubling", "circulant", "doubling"}) {
    plans.push_back("-n 11 --max-ports 1 --agreement none --algorithm " + algorithm);
    plans.push_back("-n 7 --algorithm " + algorithm);
  }
  return plans;
}

using MeasuredCounts = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Plans, MeasuredCounts, ::testing::ValuesIn(list_flat_plans()), make_layout_name);

TEST_P(MeasuredCounts, EqualThePlannedCounts) {
  for (const char* collective : kCollectives) {
    const std::string options = fmt::format("--flat --collective {} {}", collective, GetParam());
    const nlohmann::json planned = run_for_json("plan " + options);
    const nlohmann::json measured = run_bench(options);
    for (const char* key : {"algorithm", "rounds", "ports", "max_applications", "total_applications"}) {
      EXPECT_EQ(measured.at(key), planned.at(key)) << key << " of " << options;
    }
    EXPECT_LE(measured.at("hops"), measured.at("rounds")) << options;
  }
}

}  // namespace
}  // namespace rankscan::test
