#include "protocol/view_change/report_summary.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace rankscan::protocol {
namespace {

// Few distinct values, so that ties are common.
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

TEST(ReportSummary, ListsEveryFailedRankOfALargeJob) {
  constexpr int kRankCount = 1 << 17;
  ReportSummary summary;
  std::vector<int> expected_ranks;
  for (int host = 0; host < 128; ++host) {
    HostReport report{.cause = {.code = StatusCode::kRankFailed}};
    for (int rank = host * 1024; rank < (host + 1) * 1024; rank += 7) report.cause.ranks.push_back(rank);
    expected_ranks.insert(expected_ranks.end(), report.cause.ranks.begin(), report.cause.ranks.end());
    merge_summary(summary, summarize_report(host, report));
  }
  const ReportSummary decoded = decode_fields<ReportSummary>(encode_fields(summary)).value_or(ReportSummary());
  EXPECT_EQ(decoded.cause_ranks.list_below(kRankCount), expected_ranks);
}

TEST(IndexSet, IgnoresIndicesFromTheEndOnwards) {
  const IndexSet indices(std::array{0, 63, 64, 65, 500});
  EXPECT_EQ(indices.count_below(64), 2);
  EXPECT_EQ(indices.count_below(65), 3);
  EXPECT_EQ(indices.count_below(9000), 5);
  EXPECT_THAT(indices.list_below(65), testing::ElementsAre(0, 63, 64));
}

TEST(TruncateText, KeepsUtf8CharactersWhole) {
  EXPECT_EQ(truncate_text("aéééé", 7), "aé...");
  EXPECT_EQ(truncate_text("abcdefg", 7), "abcdefg");
}

}  // namespace
}  // namespace rankscan::protocol
