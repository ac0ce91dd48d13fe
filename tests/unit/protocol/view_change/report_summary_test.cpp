#include "protocol/view_change/report_summary.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace rankscan::protocol {
namespace {

// Few distinct values, so that ties are common; and ranks in many blocks, so that sets are truncated.
ReportSummary draw_summary(int host, std::mt19937& random) {
  const auto draw_ranks = [&] {
    std::vector<int> ranks(random() % 3 * 30);
    for (int& rank : ranks) rank = static_cast<int>(random() % 20'000);
    return ranks;
  };
  const std::array codes = {StatusCode::kOk, StatusCode::kTimeout, StatusCode::kRankFailed, StatusCode::kMismatch};
  HostReport report{random() % 2,
                    random() % 2,
                    {codes[random() % (random() % 3 == 0 ? 4 : 2)], std::to_string(host), draw_ranks(), random() % 3},
                    random() % 2,
                    random() % 3,
                    draw_ranks(),
                    draw_ranks(),
                    draw_ranks()};
  if (random() % 4 != 0) report.prepared_call = LaneCall{.rank = host * 5 % 7, .hash = random() % 3};
  return summarize_report(host, report);
}

// Hosts that have all reports propose without a coordinator, so their summaries must be equal.
TEST(ReportSummary, DoesNotDependOnTheOrderOrRepetitionOfMerges) {
  constexpr int kHostCount = 7;
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::array<ReportSummary, kHostCount> summaries;
    for (int host = 0; host < kHostCount; ++host) summaries[host] = draw_summary(host, random);
    ReportSummary expected = summaries[0];
    for (const ReportSummary& summary : summaries) merge_summary(expected, summary);
    ReportSummary* summary = summaries.data();
    while (summary->hosts != expected.hosts) {
      summary = &summaries[random() % kHostCount];
      merge_summary(*summary, ReportSummary(summaries[random() % kHostCount]));
    }
    ASSERT_TRUE(*summary == expected) << "seed " << seed;
  }
}

TEST(KnownIssueReportSummary, ListsEveryFailedRankOfMoreThan4096) {
  const auto count_listed_ranks = [](int rank_count) {
    HostReport report{};
    report.cause.code = StatusCode::kRankFailed;
    report.cause.ranks.resize(rank_count);
    std::iota(report.cause.ranks.begin(), report.cause.ranks.end(), 0);
    return summarize_report(0, report).cause_ranks.count_below(rank_count);
  };
  ASSERT_EQ(count_listed_ranks(4096), 4096);
  const int listed_count = count_listed_ranks(4097);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(listed_count, 4097), "Which is: 4096");
}

TEST(IndexSet, IgnoresIndicesFromTheEndOnwards) {
  const IndexSet indices(std::array{0, 63, 64, 65, 500});
  EXPECT_EQ(indices.count_below(64), 2);
  EXPECT_EQ(indices.count_below(65), 3);
  EXPECT_EQ(indices.count_below(9000), 5);
  EXPECT_THAT(indices.list_below(65), testing::ElementsAre(0, 63, 64));
}

TEST(IndexSet, TruncationKeepsTheLowestNonemptyBlocks) {
  IndexSet indices(std::array{70, 71, 900, 5000});
  indices.truncate(2);
  EXPECT_TRUE(indices == IndexSet(std::array{70, 71, 900}));
}

TEST(TruncateText, KeepsUtf8CharactersWhole) {
  EXPECT_EQ(truncate_text("aéééé", 7), "aé...");
  EXPECT_EQ(truncate_text("abcdefg", 7), "abcdefg");
}

}  // namespace
}  // namespace rankscan::protocol
