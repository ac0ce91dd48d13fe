// The flat plans at every size, against the counts of the papers' schedules and the documented bounds.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "plan/generators/generators.hpp"
#include "plan/limits.hpp"
#include "plan/verifier.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

constexpr std::array kIntervalSchedules{Algorithm::kTwoPhase, Algorithm::kShiftDoubling, Algorithm::k123Doubling,
                                        Algorithm::kDoubling, Algorithm::kCirculant};

std::vector<int> list_rank_counts() {
  std::vector<int> rank_counts(600);
  std::iota(rank_counts.begin(), rank_counts.end(), 1);
  rank_counts.insert(rank_counts.end(), {1000, 2049, 3000, 4095, 4096, 4097, 16384});
  return rank_counts;
}

PlanCounts count_flat_plan(int rank_count, const PlanSettings& settings, const CallShape& shape) {
  const std::vector<EndpointLayout> layouts = make_flat_layouts(rank_count);
  return verify_plan({layouts}, choose_plan({{layouts}, settings}, shape), shape).counts;
}

PlanCounts count_one_ported_plan(int rank_count, Algorithm algorithm, Collective collective, int root = 0) {
  return count_flat_plan(rank_count, {algorithm, Agreement::kNone, 1}, make_shape(collective, root));
}

// The applications on each rank when a one-ported schedule is executed literally.
std::vector<int> count_reference_applications(int rank_count, const std::vector<int>& bits) {
  std::vector<int> applications(rank_count);
  int width = 0;
  for (const int bit : bits) {
    const int skip = width + bit;
    for (int sender = 1 - bit; sender + skip < rank_count; ++sender) {
      applications[sender] += width > 0 && bit == 1 && sender > 0 ? 1 : 0;
      applications[sender + skip] += width > 0 ? 1 : 0;
    }
    width += skip;
  }
  return applications;
}

class IntervalSchedule : public ::testing::TestWithParam<Algorithm> {};

TEST_P(IntervalSchedule, IsExactAndNoWorseThanTheReferenceAtEverySize) {
  for (const int rank_count : list_rank_counts()) {
    SCOPED_TRACE(rank_count);
    const std::vector<int> bits = build_interval_schedule(GetParam(), rank_count, 2);
    const std::vector<int> reference = count_reference_applications(rank_count, bits);
    const PlanCounts counts = count_one_ported_plan(rank_count, GetParam(), Collective::kExclusiveScan);
    EXPECT_EQ(counts.rounds, std::ssize(bits));
    EXPECT_LE(counts.rounds, compute_round_bound(Collective::kExclusiveScan, rank_count));
    EXPECT_LE(counts.ports, 1);
    EXPECT_LE(counts.max_applications, std::ranges::max(reference));
    EXPECT_LE(counts.total_applications, std::accumulate(reference.begin(), reference.end(), 0));
  }
}

TEST_P(IntervalSchedule, MeetsTheApplicationBoundWithSeveralPorts) {
  for (int radix = 2; radix <= 8; ++radix) {
    for (int rank_count = 2; rank_count <= 80; ++rank_count) {
      const std::vector<int> digits = build_interval_schedule(GetParam(), rank_count, radix);
      const PlanSettings settings{.algorithm = GetParam(), .agreement = Agreement::kNone, .radix = radix};
      EXPECT_LE(count_flat_plan(rank_count, settings, make_shape(Collective::kExclusiveScan)).max_applications,
                radix * std::ssize(digits) - std::ranges::count(digits, 0) - 2);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, IntervalSchedule, ::testing::ValuesIn(kIntervalSchedules));

TEST(IntervalSchedules, MatchThePublishedCounts) {
  struct Row {
    Algorithm algorithm;
    int rank_count;
    int rounds;
    int max_applications;
  };
  using enum Algorithm;
  for (const Row& row :
       {Row{kTwoPhase, 1000, 10, 14}, Row{kTwoPhase, 3000, 12, 12}, Row{kTwoPhase, 4096, 12, 21},
        Row{kShiftDoubling, 1000, 11, 10}, Row{kShiftDoubling, 3000, 13, 12}, Row{kShiftDoubling, 4096, 13, 12},
        Row{kCirculant, 1000, 10, 15}, Row{kCirculant, 3000, 12, 18}, Row{kCirculant, 4096, 12, 21},
        Row{kDoubling, 1000, 10, 17}, Row{kDoubling, 3000, 12, 20}}) {
    const PlanCounts counts = count_one_ported_plan(row.rank_count, row.algorithm, Collective::kExclusiveScan);
    EXPECT_EQ(counts.rounds, row.rounds);
    EXPECT_LE(counts.max_applications, row.max_applications);
  }
  for (const auto& [rank_count, max_applications] : {std::pair{1000, 18}, {3000, 21}, {4096, 24}}) {
    EXPECT_LE(count_one_ported_plan(rank_count, kCirculant, Collective::kExclusiveScanWithTotal).max_applications,
              max_applications);
  }
}

struct OnePortedCase {
  Algorithm algorithm;
  Collective collective;
  int applications_per_round;
};

class RoundOptimalPlan : public ::testing::TestWithParam<OnePortedCase> {};

TEST_P(RoundOptimalPlan, TakesCeilLog2RoundsWithOnePortAtEverySize) {
  for (const int rank_count : list_rank_counts()) {
    SCOPED_TRACE(rank_count);
    const PlanCounts counts =
        count_one_ported_plan(rank_count, GetParam().algorithm, GetParam().collective, rank_count / 3);
    EXPECT_EQ(counts.rounds, compute_ceil_log(2, rank_count));
    EXPECT_LE(counts.ports, 1);
    EXPECT_LE(counts.max_applications, GetParam().applications_per_round * counts.rounds);
  }
}

INSTANTIATE_TEST_SUITE_P(All, RoundOptimalPlan,
                         ::testing::Values(OnePortedCase{Algorithm::kCirculant, Collective::kExclusiveScanWithTotal, 2},
                                           OnePortedCase{Algorithm::kDoubling, Collective::kInclusiveScan, 1},
                                           OnePortedCase{Algorithm::kTree, Collective::kReduce, 1}));

class DefaultAgreement : public ::testing::TestWithParam<Algorithm> {};

TEST_P(DefaultAgreement, ScanWithTotalAndConfirmMeetTheRoundBoundAtEverySize) {
  const CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
  for (const int rank_count : list_rank_counts()) {
    SCOPED_TRACE(rank_count);
    EXPECT_LE(count_flat_plan(rank_count, {GetParam()}, shape).rounds,
              compute_round_bound(shape.collective, rank_count));
  }
}

INSTANTIATE_TEST_SUITE_P(All, DefaultAgreement,
                         ::testing::Values(Algorithm::kAuto, Algorithm::kButterfly, Algorithm::kTree));

TEST(PipelinePatterns, AreExactAtEverySize) {
  for (const int rank_count : list_rank_counts()) {
    SCOPED_TRACE(rank_count);
    const CallShape shape = make_shape(Collective::kExclusiveScanWithTotal);
    const PlanCounts tree =
        count_flat_plan(rank_count, {.algorithm = Algorithm::kTwoTree, .segment_bytes = 128}, shape);
    EXPECT_LE(tree.max_applications, 4);
    EXPECT_LE(tree.max_received_vectors, 4);
    EXPECT_LE(
        count_flat_plan(rank_count, {.algorithm = Algorithm::kLinear, .segment_bytes = 128}, shape).max_applications,
        1);
  }
}

}  // namespace
}  // namespace rankscan::plan
